# Pushing to the limits

Five one-core nodes with mutual TLS got an open load from four Go clients, whose calls wait 10 s. Another identity made 300 proposals a second throughout.
A surge is 3 s at ten times the capacity, between loads of half of it. Each row is one run on twelve cores of a machine whose other twenty were full. No node failed or passed 530 MiB.

| scene | capacity, a second | what happened | the other identity |
|---|--:|---|---|
| a surge of `once` | 5,300 to 6,400 | [Results piled up](bugs/results-piled-up-in-a-surge.md). Mended: normal after 11 s. | none late |
| a surge of appends, each to a new chain | 4,600 to 5,200 | [The overload stayed](bugs/appends-to-many-chains-stayed-overloaded.md). Mended: normal after 11 to 12 s. | none late |
| a surge of appends to one chain | 15,000 | normal after 12 s | none late |
| a surge of claims of two names | 5,600 | normal after 11 s | none late |
| 100,000 open runs, and a freeze of three nodes for 3 s | | no run lost its lease, and no end was late | late only in the freeze |
| a surge of reads among 740,000 slots, after a restart with the files out of the cache | | normal after 4 s | none late |
| one hot group | | The load was the limit, as it searched for names. The nodes were under 55% busy, so this shows little. | none late |

A surge leaves more than the nodes can serve in 10 s, so it lasts until its last call's timeout, and all four were normal within 2 s of that. Until then about half of the new calls were in time, or more.
The last three rows shared their cores with work of idle priority. The chains numbered about 100,000, and not a million. We did not try a cgroup's memory limit, since we had no cgroup of our own.

**Three nodes near their capacity.** At 15,000 slots a second, with two nodes cut off after earlier faults, the medians of the next four seconds were 33, 175, 126 and 65 ms in one run, and 15 to 26 in another. No call was late.
We changed nothing for it. A line may hold 150 ms of calls and a window 200 ms, so callers who wait only 250 ms can still be refused too late.

## What remains

Of some 490 overloaded seeds of the simulator, three failed after the rooms were built, all with `once` on its slowest nodes. Two led to fixes, of [beats](bugs/beats-of-waiting-calls-buried-the-nodes.md) and of [withdrawals](bugs/calls-of-many-steps-stayed-overloaded.md).

**The third is open.** 200 clients called `once` at nodes that serve 52 runs a second, and a majority froze for 8 s. The backlog was gone 8 s after the thaw. But 14 s after it the nodes still refused 20 calls a second, some calls took over 2 s, and so did two plain proposals.
The load was low by then. We did not find the cause. A window that stays at its least size, behind a line that sheds after 300 ms, would fit. The same seed passed with a few lines of tracing added.

**This changed the new test.** The seeds that must pass freeze such nodes under such a crowd for only 4 s. The freeze of 8 s is played by `TestKnownIssueACrowdOfOnceIsSlowToRecoverFromALongFreeze`, in which one seed of eight showed it.
