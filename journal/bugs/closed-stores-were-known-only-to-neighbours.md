# Closed stores were known only to neighbours

**Found by** reading [an earlier fix](stopped-groups-took-the-places.md).

**How it showed.** Three stores of a group were closed. A node that shared no group with them took 8,000 calls a second for it, and refused 195 of 400 calls for a sound group. With full disks it refused 134. Both counts are now 0.

**Cause.** A node told only its neighbours that it could not vote. To any other node the group seemed sound, so its calls took every place until their deadlines.

**Fix.** It tells every node that it is connected to, which includes all that pass it calls.

**Test.** `TestAGroupWhoseDisksCannotVoteCostsOthersNoAnswerAtANodeThatSharesNoGroupWithIt`.

**Cost.** A node that is drained or cannot vote sends four small messages a second on each of its links, so none of them closes as idle meanwhile.
