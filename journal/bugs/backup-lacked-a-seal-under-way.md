# A backup lacked a seal that was being counted

**Found by:** a model-run test that followed earlier leads.

**How it showed.** A client got `410`. A backup that began later exited 0 with `--until-complete`, and dated its seals after that answer. In the
restored cluster the same proposal won.

**Cause.** The backup went by receipts, and a seal gets its receipt only after its count.

**Fix.** The time of the seals stays at the last reading before an unfinished order appeared, and `--until-complete` waits for the orders of its first
reading. Each order is followed by itself, so overlapping orders cannot hold the time for ever. To record the unfinished seal would be wrong: a group
that has not heard of it may still decide. The order's own time is by a node's clock, so it is not used. A starting backup also waited for its first
reading, which a stopped control group held up. It now follows the feed after a second.

**Tests.** `TestABackupIsNotCompleteWithoutASealThatWasUnderWayAtItsStart`, `TestTheTimeOfTheSealsStandsStillWhileOneIsUnderWay`,
`TestDecisionsAreBackedUpWhileTheBooksGiveNoAnswer`.

**Cost.** `--until-complete` lasts as long as such an order does.
