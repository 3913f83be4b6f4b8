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

**What remains.** A node that crashes in those seconds still leaves such decisions, and the plan counts those that it cannot read.
To outlast the loss of a whole vote, the log needs the value's bytes twice. The table shows that a disk at its limit then answers too few, whatever is admitted.
Parity in the mark would mend only damage of its own size, and was not tried.

**Test.** `TestASalvageFindsADecisionWhoseVoteIsDamaged`. The tests of marks now use large values in large commits.

**Cost.** Up to twice the bytes in the log, and so more checkpoints. No more flushes.
