# A removal ended before a member had heard that the heir votes

**Found by** a tester of the fixes.

**How it showed.** In a group of three, or of five with one down, a rebooted member was catching up on a slow link. A removal ended while it had 700 of 5,000 decisions. The other disks were then lost, and after `accept-loss` rivals won the rest.

**Cause.** [The wait](a-removal-overlooked-a-rebooted-member.md) excused a member that counted no majority of voters. It needed the heir for that, and the page that said that the heir votes was queued behind its copy.
And one poll was enough to excuse a member, so a restart or a link that was being dialled ended the wait too.

**Fix.** Nobody counts voters. An heir that votes has all the leaving node's decisions, so a member needs only a working disk and a link to the heir.
A removal ends when each member has copied the heir, or when for five seconds none has been able to. The argument is in `node/removal.go`.

**Tests.** `TestARemovalWaitsForAMemberThatReachesNoMajorityOfVoters`, `TestARemovalOutlastsTheRestartOfAMemberThatLagsOrOfTheLeavingNode`.

**Cost.** With a member down, each step of a removal ends five seconds later.

**What remains.** A member that an heir cannot reach for five seconds [counts as down](a-removal-took-the-last-copy.md), even if others reach it.

**Since then.** A removal [no longer waits for the other members](../moving-a-seat.md#what-replaced-it), since the new holder has every decision.
