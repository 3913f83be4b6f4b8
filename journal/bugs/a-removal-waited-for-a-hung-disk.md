# A removal never ended while a member's disk hung

**Found by** a tester of the fixes.

**How it showed.** One member's flushes hung. The replacement of another node waited for ever, and did not say for whom. The hung node could not be replaced meanwhile, since it answered. Nor could a new node whose disk was full or hung.

**Cause.** [The wait](a-removal-took-the-last-copy.md) excused a hung disk only once 64 MiB had piled up behind it. And only a silent node could be replaced during another change.

**Fix.** A member whose disk is full, hung or closed is [unable to copy](a-removal-believed-an-old-page.md), and can be removed or replaced during another change (`isDown` in `node/members.go`).
The command names the members that it waits for, and a new holder with such a disk.

**Tests.** `TestARemovalEndsWhileAMembersDiskHangs`, `TestAnHeirWhoseDiskHangsIsNamedAndCanBeReplaced`, `TestANewNodeWhoseStoreNeverOpensIsNamedAndCanBeRemoved`.

**Cost.** The progress of a change has a new field, `faulty`, and takes one more question to each new holder.
