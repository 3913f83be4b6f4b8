# Packets on small machines

> **Superseded in part.** The budget of writes has since come to shrink
> [while calls queue](fifty-machines.md#ten-times-the-machines-gave-less-than-three-times-the-decisions) and
> [as cores run short](room-to-spare.md#writes-grow-dear-as-cores-run-short). Plain HTTP has
> [since held the peak](../docs/comparison.md#on-five-one-core-machines) on better machines of this size.

## The problem

On loopback the peak was comfortable. On five one-core virtual machines, with the load on a sixth, every build
collapsed: 5 to 668 of the 3,000 decisions a second, and up to 750 ballots for each one. etcd held the same load on the
same machines, at a p99 of 57 to 68 ms. (Their network runs through tunnels that use the machine's own core, and they
differ in speed by a third.)

At half the peak the core was already full, and the node's own code was the smallest part of it:

| at 1,500 decisions a second | |
|---|---|
| the node's process | 28% of the core, half of it in system calls |
| the tunnel | 22% |
| the hypervisor | 12 to 22% |
| TCP segments a second, each way | 17,000; etcd had 11,000 at twice the load |

A packet cost about 60 µs, more than the decision in it. etcd batches by accident of having one loop. Verdict answered
each packet at once with up to four others, and so never built up a batch until it was too late.

Then two things turned slow into stopped. A call that was merely slow was also sent to the next replica (*hedged*),
which began a rival round; and each waiting HTTP request holds a connection, so the clients opened 2,500 new ones a
second.

## What was tried

Proposal p99 in ms at peak through the Go client, 6 to 8 s a run, builds in turn where a row has several runs.

| step | p99 |
|---|---|
| home ballot, unary gRPC | 567 |
| the client's stream | 72 |
| a budget of 3,000 writes a second, flush and sends as separate steps | 79, 45 |
| the same, with held messages waiting for a prompt flush, to leave with its replies | **26, 23** |
| the same with a budget of 1,500 | 37, 25 |
| raw socket calls, budget 2,000 | 28, 25 |
| the same with `GOGC=800` | 27, 21 |
| the same with two threads (`GOMAXPROCS=2`) | **18, 20** |

The rows from the third on also hedge only against a node that has gone silent, or after seven usual waits (`f84d059`).

- **The budget** (`internal/service/node/turn/outbox.go`) is not a timer that waits to fill. Output leaves at once until
  the node has written more than its cores can afford; only then do the outputs of several events share their packets
  and their flush.
- **Raw socket calls** (`internal/service/socket`) took the process from 31% of the core to 25%, by leaving the
  runtime's monitor thread asleep. They did not move the tail by themselves.
- **A second thread on one core** helped, probably because a goroutine that compacts or collects otherwise keeps the
  only thread for 10 ms, whereas the kernel lets a waking thread in at once.

## Plain HTTP is still out of reach there

| attempt | at 3,000 decisions a second |
|---|---|
| budgets of 1,500 and 3,000 writes a second | 140 to 2,710 decided; p99 over 1.5 s |
| a budget of 1,000, raw calls, two threads | holds the load in one run; p99 104 ms |
| on slower machines, with the lean HTTP path and shedding, four threads | 370 to 2,100 decided |
| the same with two threads | 1,040 to 2,630 decided |

A node must take 2,000 requests a second as packets of their own, which no budget can merge, and that leaves the slowest
machine no slack. One hiccup, or just the cold start, makes callers open new connections, 1,000 to 2,400 a second, and
the handshakes then keep it behind. On the slower machines the Go client had a p99 of 31 to 42 ms, and etcd 157 to 198.

## What it cost elsewhere, and wrong guesses

- *"1,500 writes a core will never bind on a big machine."* A node at peak makes about 15,000, so it bound on eight
  cores, and a held message waits for a timer that Go rounds up to a millisecond. The p99 went from 3.4, 2.4, 2.2 ms to
  4.9, 4.9, 4.8 (`8269ac2`). Every core after the first now adds 6,000 (`95a3617`).
- *"The flush is what is expensive there."* It took 130 µs. It was the packets.
- *"It is the collector."* Eight times less of it changed nothing that two runs could show.
- A budget that follows the measured cost of a write was considered and not built: on one core the tunnel pre-empts the
  writer inside the call, so the samples are mostly noise.
