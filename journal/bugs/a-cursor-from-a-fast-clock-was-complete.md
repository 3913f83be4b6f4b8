# A cursor from a fast clock passed for complete

**Found by** reading the feed's times, to judge them in the simulator under [wrong clocks](../simulating-wrong-clocks.md).

**How it showed.** A reader of pages stopped with a cursor that nodes with fast clocks had written. Its next page, at a node with the right time, said `complete` at once, without what had been decided since.
A reader that stops at `complete` missed those decisions until it next ran. Clocks that are set back do the same. Streams, and so `verdict watch` and backups, were not affected.

**Cause.** [A page is complete](pages-were-never-complete.md) once the cursor's oldest time has passed the start of the catch-up. That compared two clocks.

**Fix.** The first page of a catch-up erases the cursor's times, so any that it has later are from after that start. The time that is stated is never later than the answering node's own.

**Test.** `TestACursorFromAClockThatWasAheadDoesNotPassForComplete`.

**Cost.** None.
