# `watch` replaced a cursor file that was a link

**Found by** a model-run test, from reading.

**How it showed.** The link became a file, and its target kept the old cursor or none. If the link was made anew, as in a container, the next run had lost its place.

**Cause.** The new cursor was renamed over the link.

**Fix.** It is renamed over the link's target.

**Test.** `TestWatchSavesItsCursorWhereALinkLeads`.

**Cost.** None.
