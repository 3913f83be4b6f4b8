# A plain check lacked many of the pairs that it claimed

**Found by** a model-run test of the checker.

**How it showed.** Of 78 pairs among 13 kinds, 32 were in no rung. A plain check missed 13 of 19 new planted bugs. One, a sweep that takes a refused read for a finished vote, breaks agreement. Five were out of reach with any flags. And `--seal --each` said "Proved safe", though it never swept a half-done vote.

**Cause.** Later kinds of fault got rungs that were picked by hand, and the test of pairs excused them. The model had one span, and no identities, floors or conflicts. `--each` deleted the budget that a sweep spends, and dropped the goal that would have shown it.

**Fix.** The ladder [works out](../../internal/model/ladder/kinds.go) which pairs its other rungs lack, and samples those. `--two-spans`, `--owners`, `--floor` and `--conflict` bring the five within reach. Those five and the refused read are now planted bugs, each found by a complete search. With `--each`, a sweep spends its node's retries.

Sampling alone was too weak for the refused read: 10,000 runs found it beside a parked replica, but not beside a disk error or a reboot. So a seal with a disk error is proved. The four new settings were once sampled with every other kind. That found nothing, and took 21 more rungs, so they are left out of the pairs.

Seven of the 13 are not planted, since no run is known in which they break a promise. One of them breaks a lemma.

**Test.** `TestAPlainCheckHoldsEveryPairOfKinds`, `TestAHalfDoneVoteIsSweptThoughEachProposerHasItsOwnRetries`, `TestEveryBugIsFoundInItsRung`.

**Cost.** The ladder has some 350 rungs, where it had 271. On five busy cores it took 22 minutes, of which the new rungs took two. So a plain check now has a budget of an hour, in place of 20 minutes.
