# An empty cursor passed for the beginning of a feed from now

**Found by** a model-run test of the clients.

**How it showed.** With one endpoint down, the proxy and `watch --from-now --progress` first gave `"cursor":""`. A decision made after that line was skipped, in
6 tries of 24.

**Cause.** The Go client reported each failed endpoint as progress, also before it had a cursor.

**Fix.** From now, it reports a wait only once every endpoint has failed. That line keeps its empty cursor, since the interface requires the field.

**Tests.** `TestAFeedFromNowBeginsWithACursorThoughAnEndpointFails`.

**Cost.** None.
