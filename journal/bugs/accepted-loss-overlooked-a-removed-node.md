# `accept-loss` overlooked a removed node that still ran

**Found by** a reader of the loss's code. It was a known issue.

**How it showed.** A node was removed while a member was down, and the group's other disks were lost before that member had caught up. The removed node still ran, and had the last copies.
`accept-loss` said that it would do without nobody, and rivals won those slots.

**Cause.** A removal [must end with a minority down](a-removal-took-the-last-copy.md). The map then no longer has the node's address, and the loss neither asked nor named it.

**Fix.** A removed node dials every member for as long as it runs, and tells its address. A loss waits until its store has been open for three seconds, so such a node has dialled by then.

- Without TLS the loss copies it, like any node that its map lacks.
- With TLS it gets no link, or whoever held its key could plant decisions. The loss waits, and the `503` names it. The operator stops it, may [give its files to a member](../../docs/members.md#limits),
  and repeats the command. To stop it is not enough, since that is also the first step in copying its files. A revoked certificate holds nothing up.
- The command names every removed node before it asks for confirmation, as it does a member that is down.

**Tests.** `TestALossKeepsWhatARemovedNodeHasThatStillRuns`, `TestWithTLSALossWaitsForTheOperatorIfARemovedNodeStillRuns` and `TestALossWaitsForARemovedNodeWhoseDiskHangsUntilItIsStopped`.

**Cost.** A removed node that is left running keeps a link to each member, or with TLS is refused by each four times a second. It holds a loss up until it has been copied or stopped.

## What remains

- A removed node that is stopped or cut off looks like one that is gone for good, which is why most are removed. No protocol can mend that, short of a loss that never ends.
  The loss does without it, on the operator's word and by name: `TestKnownIssueALossDoesWithoutARemovedNodeThatIsStopped`.
- One that runs 0.1.0 dials only now and then, and otherwise counts as stopped: `TestKnownIssueALossDoesWithoutARemovedNodeThatRunsTheFirstRelease`. A tester of the fix found that the command promised otherwise.
  The members would have to dial it, but the disks that knew its address may be the lost ones, and the map keeps only its name. A map that kept addresses would be a new format, and was not built.
  Nor would a link be enough: if an old cluster file has led to one, that release does not answer for a seat that it has left, and the loss waits until it is stopped.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
