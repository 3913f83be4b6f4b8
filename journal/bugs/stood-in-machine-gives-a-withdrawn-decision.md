# A machine that was stood in for gives a withdrawn decision

**Found by** a tester who followed up earlier suspicions. **It is mended for a node that starts, and open for one that never stopped.**

**How it showed.** A slot was decided twice while one machine was away. As `settle` advises, its node was started on an empty disk, on a spare machine, and the slot was settled.
The node on the first machine then started again, not rebooted and cut off, and gave the withdrawn decision to every call.

**Cause.** `settle` needs each node of the slot to store the conflict, and the empty disk did. By its own counters the old machine has forgotten nothing, and such a node
[answers alone for the decisions that it knows](../../docs/failures.md). Also, the empty disk could confirm before it had claimed the seat, and then no peer knew that the old one was fenced.

**Fix.** A replica that has started tells no decision until it has seen the epochs of a majority [of voters](an-empty-disk-vouched-for-a-stood-in-machine.md). And `settle` needs a voter in every seat. The stand-in's claim is then on a majority of the other seats,
so the old disk learns of it before it may answer, and stops voting. No clock is involved.

**Tests.** `TestAMachineThatWasStoodInForGivesNoWithdrawnDecisionWhenItStarts`, `TestASlotIsNotSettledOnTheWordOfADiskThatDoesNotVote`.
`TestANodeAnswersThePeersAndClientsOfEveryRelease` asked a node that had started alone. It now inspects that node, and asks it once it has met the others.

**Cost.** A node that starts in a minority refuses the decisions that it knows, as the contract allows and as a rebooted one did already. Any other does so for one round trip after its links are up, before it is ready, or passes the call on. `settle` waits for a catch-up.

## What remains, and what was tried

A node that runs or is frozen all the while, cut off, still gives the withdrawn decision: `TestKnownIssueAMachineThatWasStoodInForGivesAWithdrawnDecision`.
Take a second run, in which it was only cut off, and no slot was decided twice. It holds the same bytes and hears the same silence in both, so it answers
the same. The manual promises an answer in the second (P31). So no fix can keep that promise, unless `settle` never does without a disk that it cannot reach.

- **To refuse while no majority is in reach** was built: `mayTell` also required `reachesMajority`. The known test then got no withdrawn decision. But every node in a minority
  refused all that it knew, in every partition. That breaks P31, and failed `TestANodeThatWasAwayGetsItsCopiesUnasked`, `TestDamagedFilesAreKeptAsideAndTheirRecordsCopied`
  and `TestANodeAnswersThePeersAndClientsOfEveryRelease`, in which a node that is left alone must tell what it has.
  Nor is it sound: a frozen node takes its links for up until it has missed four beats. Only a majority's word for each read would be, at a round trip for each read and retry. It was left out.
- **To have `settle` wait for the old disk** keeps the slot refused for ever after a lost disk, and changes no answer of the old machine, which gives its decision whether or not the slot is settled.
  Nor does a fence, by a revoked certificate or a `replace`: only the peers heed it, and the machine hears none. The operator's word that it has stopped is what `--yes` gives already.

**Since then.** `settle` [was deleted](../deleting-online-recovery.md). [A recovery](../offline-recovery.md) takes its place, and gives the cluster a new id.
