# The baseline

Commit `1b129bd`: classic two-phase Paxos for each slot, `net/http`, unary gRPC in the Go client.
Everything later is measured against it. Catching up was in the core from the start, because adding it later would have
changed every message.

    git worktree add ../baseline 1b129bd && go -C ../baseline build -o verdict ./cmd/verdict
    go run ./cmd/verdict bench peak --binary ../baseline/verdict

Five local nodes and the load on one 8-core virtual machine, the `peak` workload over plain HTTP, three runs of 10 s.
(These runs had one later commit on top, which only moved the ports that a local cluster picks.)

| | decisions a second | wrong | missed | proposal p50 | proposal p99 | read p99 |
|---|---|---|---|---|---|---|
| run 1 | 2,989 | 0 | 0 | 2.83 ms | 8.26 ms | 2.90 ms |
| run 2 | 2,988 | 0 | 0 | 2.67 | 7.49 | 2.83 |
| run 3 | 2,989 | 0 | 0 | 2.12 | 4.93 | 1.82 |

The plan for those ten seconds holds 2,989 a second; a whole run of 30 s gave 3,007, with no wrong answer and no miss.

On five one-core machines it did not hold the peak at all: 34 to 668 decisions a second. See
[batching.md#earlier-a-budget-of-writes](batching.md#earlier-a-budget-of-writes).

## One choice made here: no central loop

The plan had a loop that runs the replicas. Instead each group has a lock, and whichever goroutine has an event runs the
replica itself. A loop adds two hand-overs between goroutines to every hop, and holds a node to one core. This was
reasoned, not measured; the like question for sockets was measured, in [links-between-nodes.md](links-between-nodes.md).

## Wrong guesses

None was recorded while it was built. What it got wrong is the subject of
[the later steps](the-main-job-step-by-step.md).
