# A salvage lost a decision whose vote was damaged

**Found by** a model-run review of the store.

**How it showed.** One byte of a logged vote was spoilt. The later commit with its decision was whole, and a recovery still found nothing of the slot.

**Cause.** To save bytes, a decision was logged as a mark that only referred to its vote.

**Fix** (`store/frame`). A decision is logged with its name and value, unless it has over 4 KiB and its commit over 1 MiB.

**What was tried.** `TestAnOverloadOfLargeValuesDoesNotFeedItself` offers values of 64 KiB at four times what the disks take. It demands 560 answers, each within a second, since balancers then send again.

| large decisions are whole | answers | longest |
|---|--:|--:|
| never, as before | 612 to 616 | 0.60 s |
| always | 435 to 450 | 1.20 s |
| in the first 1 MiB of each commit | 496 to 512 | 0.71 s |
| in its first 256 KiB | 565 to 571 | 0.64 s |
| in commits of up to 2 MiB | 583 to 593 | 0.64 s |
| in commits of up to 1 MiB | 598 to 613 | 0.62 s |

**A second attempt.** Such a decision rested on its vote until the next checkpoint, which after a burst could be hours away. A checkpoint now begins within 2 s of it (`checkpointOldMarks`).
Under a lasting overload checkpoints come that often anyway. `TestALargeDecisionRestsOnItsVoteForOnlyTwoSeconds` shows it.

**A third attempt** (`wal/parity.go`). A node that crashed in those seconds still lost such a decision to one spoilt byte. A commit with marks now ends in parity: the XOR of all the log before it, in pieces of 32 KiB.
A salvage mends one damaged stretch of up to 16 KiB from that, and the commits' own checksums show when it has found the place. Any other reader passes over the parity.

| parity | answers | longest |
|---|--:|--:|
| 64 KiB, five runs | 576 to 583 | 0.62 s |
| **32 KiB,** twelve runs | 586 to 603 | 0.63 s |

Writing no marks at all was weighed again. The disk of that test takes 280 values a second, so with each value twice it cannot give 560 answers in 2 s, whatever is admitted.

**What remains.** Longer damage, or damage in two places, can still destroy the only copy of such a value on a disk, and the plan then counts the decision. Whole decisions would only shorten that time, since every vote is the only copy until its decision is logged.

**Test.** `TestASalvageFindsADecisionWhoseVoteIsDamaged`, `TestASalvageMendsTheDamagedVoteOfALargeDecision`, `TestAnyDamagedStretchOfHalfTheParitysLengthIsMended`. The tests of marks now use large values in large commits.

**Cost.** Up to twice the bytes in the log, and so more checkpoints. No more flushes.
