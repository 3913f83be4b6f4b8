# A copy dropped pages, and sent one large record again and again

**Found by** the simulator in CI: seed 515 at `1b6b1bd8`.

**How it showed.** A restored node did not vote within a minute. Its links carried 100 kB/s, and values of 64 KiB stayed undecided, as is a known issue there. The seed had drawn
pages of one record, and a `maxBacklog` of 16 KiB. With its setting and steps fixed and the rest drawn anew, 30 of 298 runs failed.

**Causes.**

1. A page was dropped if the backlog of writes was over `maxBacklog`. Each `Accept` counts there, even at a replica that cannot vote and so has an idle disk.
   Every lost page cost `pullTimeout`, and often a change of source.
2. Each new promise is a change in the log, and a copy that followed the log sent the slot's whole record for every change, but for repeats within a page. The
   sketches spared that only if all that the caller lacked fitted one page. So the link carried the same two records for a minute, while the log grew.
   With the shipped constants the caller must lack five or more of the largest records.

**Fix.** Only a full disk drops a page. No pull goes out during a backlog, so the pages that are under way are bounded. And if the sketches have named all the slots that the caller lacks,
a copy that follows the log passes the others by. That relies on the same summary as a move to the log's head does, which is confirmed unless the caller runs 0.1.0.

The first left 9 failures in 300 runs, and both 1 in 300.

**Tests.** `TestAPageIsTakenDuringABacklogButNoneIsAskedFor`, `TestACopySendsARecordOnceHoweverOftenItWasWritten`.

**Cost.** A stalled disk may hold one more page for each fetch. No format or message has changed.

**Left.** Large records that are written again faster than a link carries them can still keep a copy from its end: see the known issue of links of 2 Mbit/s.
A catch-up that stays with a source whose reads are slow has another cause, and is [a known issue of its own](catch-up-stays-with-a-slow-source.md).
