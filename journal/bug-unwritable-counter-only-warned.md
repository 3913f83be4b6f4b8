# A lasting counter that could not be written gave only a warning

**Found by** the author of [the fix for replaced disks](bug-replaced-disks-came-back.md), by reading.

**How it showed.** Such a node voted on a new disk. After a reboot, the old one passed for sound.

**Cause.** Nothing had recorded the new voter.

**Fix.** A store that is behind does not open unless a counter can be written. At first the refusal came after the rollback counter had moved, and a tester showed that the real disk was then refused too.
Next it came before the doubt was stored, and the same tester had a reboot erase that: a rival won 20 of 20 slots. It now comes between the two.

**Tests.** `TestADiskThatReplacesAnotherDoesNotOpenUntilALastingCounterCanBeWritten`, `TestAStartThatIsRefusedForWantOfALastingCounterLeavesTheRealDiskCurrent`, `TestADiskThatWasRefusedForWantOfALastingCounterIsStillBehindAfterAReboot`.

**Cost.** Such a node no longer recovers by itself from an empty, copied or damaged disk. It exits, and says what to set. So does a node without a seat whose disk has ever been behind, as a further tester showed.

## What remains

A node that has never had a counter, and gets its empty disk at a reboot, opens like a new one: `TestKnownIssueAReplacedDiskPassesWhereNoLastingCounterCanBeWritten`.
To refuse that too would refuse every first start on such a machine, and was not done. A counter that fails between the start and the first vote still only warns.
