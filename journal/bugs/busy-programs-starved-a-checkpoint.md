# Busy programs starved a checkpoint, and commits waited for it

**Found by** a run on separate machines, with 32 busy loops beside a node of four cores that every majority needed.

**How it showed.** Eleven seconds after the loops began, the node made no flush for 3.5 s, and its whole set stopped. Its checkpoints were writing 2 MB a second.

**Cause.** A checkpoint that is behind does not sleep, but it offered its core after each fifth of a millisecond of work. A busy program takes that for a whole time slice.
So the checkpoint got a small part of its fair share, and went on so even when 48 MiB more had been written and commits waited for it.

**Fix.** Once the next checkpoint is due, the one in progress no longer yields. A store on one core beside eight loops was offered 30,000 decisions a second for 30 s:

| | before | after |
|---|---|---|
| the longest commit, s | 9.4, 10.3, 9.6 | 0.17, 0.18, 0.17 |
| thousand decisions | 491, 485, 577 | 739, 634, 727 |

Two more things can hold a checkpoint up: merges that are far behind, and an erasure that wipes a log. Both only sleep, and more seldom the later they are, so they were left alone. The run on separate machines was not repeated.

**Test.** `TestACheckpointYieldsOnlyUntilTheNextIsDue`.

**Cost.** None was seen. Flat out, five nodes decided 139, 164 and 164 thousand a second, against 138, 171 and 160. The p99 was 43, 34 and 36 ms, against 48, 37 and 36.
