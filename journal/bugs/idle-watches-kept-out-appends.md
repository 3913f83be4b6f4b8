# Idle watches kept out a client's appends and claims

**Found by** a model-run test of the clients.

**How it showed.** With 1,800 watches, the packages' appends, claims, campaigns and calls of `once` all failed unsent.

**Cause.** Every `POST` took a turn in the ramp for batches, and a watch held its place for 2 s.

**Fix.** A watch's first request takes its turn with the waits, and later ones take none.

**Test.** `TestIdleWatchesKeepOutNoAppend` in the conformance suite.

**Cost.** None.
