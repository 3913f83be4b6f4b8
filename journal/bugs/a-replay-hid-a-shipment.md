# A replay hid a shipment from the feed, and an erasure blanked live names

**Found by** a model-run test that followed up leads. The second fault came from reading, and a test of the store then showed it.

**How it showed.** A learner got a table just after it had cut a retired prefix, and was killed. A watch and a backup that resumed from it
lacked thousands of decisions, and exited 0.

**Cause.** Twice a count stood in for a fact.

- A restatement counted as a shipment if the group's count rose. A cut is in no log, so in a replay the count fell, and the change log passed for whole.
- An erasure took a group with a count of 0 for discarded, and blanked all its names within the erasure's bounds. A learner may get records meanwhile,
  and the bounds of a dated span hold live names too.

**Fix.** Every restatement but a discard is a shipment. An erasure blanks only the changes that an empty group had when it was seen to be empty.

**Tests.** `TestABookmarkIsRefusedAfterAKillThatFollowsACutAndAShipment`, `TestAnErasureBlanksNoLiveNameOfAGroupThatWasEmptyWhenItBegan`.

**Cost.** None.
