# A loss waits for heirs that have each other's addresses

**Found by** a tester of accepted losses. **It was left open,** and ended later: see the last paragraph.

**How it shows.** Overlapping replacements gave two heirs each the address of the other's old holder, and both old disks were lost before either heir came. The swaps that the `503` advises then went round in a circle.

**Cause.** Only a word in another seat calls an heir to claim its own, and here that seat's node is the one at the heir's own address.

**Not tried.** An heir's own word could count as the call, in `isCalledToClaim`. That is a change to the core, in the rules where
[the last such change](accepted-loss-waited-for-two-nodes-at-one-address.md) first gave two winners.

**Test.** `TestKnownIssueALossWaitsForHeirsThatHaveEachOthersAddresses`. **Cost.** None, since nothing was changed.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
