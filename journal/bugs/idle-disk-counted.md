# A disk that hung while idle counted as a voter

**Found by** a reader of [an earlier fix](status-counted-hung-disks.md).

**How it showed.** On a quiet cluster a disk had hung for four seconds, all were said to vote, and stopping one node stopped the group.
A disk that filled meanwhile went unnoticed too. And a node whose reads hung passed `/readyz`, so a rolling restart could stop a majority.

**Cause.** A disk was judged only by the calls that requests happened to make. `/readyz` looked at flushes alone.

**Fix.** Once a second a node reads a file of its own past the kernel's cache. If nothing was flushed lately, it also checks for room, and
writes and syncs that file (`store/probe.go`). If that was quick it syncs the log too. An empty commit would have been simpler, but on
a slow disk a call would wait behind it. A probe that has hung or failed for 2 s counts as a hung disk, and `/readyz` now goes by the same rule as the status.

**Tests.** `TestADiskThatHangsWhileIdleCountsAsNoVoter`, `TestAnIdleNodeNoticesEachFaultOfItsDisk`, `TestANodeWhoseReadsHangIsNotReady`.

**Cost.** One read a second, and two syncs a second while idle. A balancer drops a node whose reads hang, though that could pass requests on.
A disk that hung in the last 3 s may still be counted, since until then it cannot be told from a slow one.
