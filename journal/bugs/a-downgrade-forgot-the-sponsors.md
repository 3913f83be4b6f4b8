# A downgrade forgot the sponsors

**Found by** a model-run test of the nodes, a quarter of an hour after [sponsors](../sponsors.md) were added. No release had them.

**How it showed.** Two nodes of a half-upgraded cluster drained themselves beside two dead ones, were snapshotted, restarted and decided 50 slots. Both were then put back to the snapshots and to release 0.4.0, while the third voter was away. All 50 slots got a second winner.

**Cause.** The sponsors are optional fields of the header, which 0.4.0 skips. So the first claim was confirmed by two witnesses, and the snapshot's by any three.

**Fix.** A node names sponsors only from map format 6 on, which 0.4.0 refuses to open and its peers refuse to do without.

**Test.** `TestNoDiskNamesSponsorsBeforeEveryMemberIsUpgraded`.

**Cost.** Until the upgrade is complete, such a drain stops a group as it does in 0.4.0.
