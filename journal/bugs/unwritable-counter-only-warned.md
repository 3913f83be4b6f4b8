# A lasting counter that could not be written gave only a warning

**Found by** the author of [the fix for replaced disks](replaced-disks-came-back.md), by reading.

**How it showed.** Such a node voted on a new disk. After a reboot, the old one passed for sound.

**Cause.** Nothing had recorded the new voter.

**Fix.** A store that is behind does not open unless a counter can be written. At first the refusal came after the rollback counter had moved, and a tester showed that the real disk was then refused too.
Next it came before the doubt was stored, and the same tester had a reboot erase that: a rival won 20 of 20 slots. It now comes between the two.

**Tests.** `TestADiskThatReplacesAnotherDoesNotOpenUntilALastingCounterCanBeWritten`, `TestAStartThatIsRefusedForWantOfALastingCounterLeavesTheRealDiskCurrent`, `TestADiskThatWasRefusedForWantOfALastingCounterIsStillBehindAfterAReboot`.

**Cost.** Such a node no longer recovers by itself from an empty, copied or damaged disk. It exits, and says what to set. So does a node without a seat whose disk has ever been behind, as a further tester showed.

## The rest: refuse every such start

That fix left two ways in. A node that had never had a counter, and got its empty disk at a reboot, opened like a new one: three such nodes
gave slots a second winner with all five up. And a counter that failed between the start and the first vote only warned. The guess had been that refusing
every first start on such a machine costs too much. It costs one variable, once, and the error names it.

Now any start needs a counter that can be written, and so does the commit that lets a disk vote. The order of the refusal is as above.

| a counter fails while the node votes | chosen? |
|---|---|
| run on, since the file names this disk already and only its count lags | No. That is true of a failed write, but not of a deleted file, and a node cannot know what a failing disk still holds. |
| stop voting, and go on passing requests | No. It needs one more state in the node, for a machine whose own disk has failed. |
| write the file anew, and exit only if no place takes it | Yes. It is what a failed rollback counter does. |

A write to a deleted file succeeds, so the node also looks once a second whether both counters are still there, off the path of commits. That mends a
second mismatch: logind empties a user's part of `/dev/shm` at the last logout, and the next restart counted as a reboot.

**Tests.** `TestADiskDoesNotComeToVoteUnlessTheLastingCounterSaysSo`, `TestARunningStoreFailsOnceItsLastingCounterCannotBeKept`, `TestCountersThatAreDeletedUnderARunningStoreComeBack`.

## In a container

The image declared `/state` as a volume, so a bare `docker run` got an anonymous one: writable, and new at each run. To refuse every overlay or tmpfs would have
stopped `verdict serve` in a development container. To know an anonymous volume by its path depends on the engine. So the image declares no such volume, and says by a
variable that its root does not last. The rule is tested on lists of mounts, and has not been run under a container engine.
