# A removal did not wait for a member that had rebooted

**Found by** a tester of the fixes.

**How it showed.** A member came back from a reboot on a slow link, 5,000 decisions behind. A removal ended while it had under half of them. The four other disks were then lost, and after `accept-loss` rivals won most of those slots.

**Cause.** [The wait](a-removal-took-the-last-copy.md) counted only replicas that vote. One that has rebooted or been emptied does not until it has caught up.

**Fix.** A removal waits for such a replica too. At first it did so only while that counted a majority of voters, which [was not enough](a-removal-believed-an-old-page.md).

**Test.** `TestARemovalWaitsForAMemberThatIsCatchingUpAfterAReboot`.

**Cost.** A removal ends later by as long as that catch-up takes. To stop the member, or the leaving node, ends the wait.
