# An overload ends with its cause

Fifteen machines carried 30,000 decisions a second from 4,000 Go clients, on under half of their cores. Three nodes froze for 4 s, and
25 s later the cluster had not recovered, in two runs of two. Two nodes of that set each repeated 21,000 rounds a second, and dropped
about 100,000 messages. Three earlier attempts ([admission](admission.md), [retrying](retrying.md), [the crowd](the-target-on-fifty-machines.md))
had each mended what one scene showed. This time we first made the collapse cheap to see.

## On one machine

    verdict bench frozen-crowd --deployed --go-client --connections 400 --cores 0.2 --rate 2000 --callers balancer --by-second

Five nodes share one core, which makes every packet and every step dear. 400 Go clients with mutual TLS offer a load that is served with a
p99 of about 25 ms. Three nodes freeze from second 4 to second 8. These are the sums of all five nodes of 0.3.0, in one run:

| second | p99, ms | missed | calls | won | refused | ballots | retries | messages |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 28 | 0 | 4,536 | 2,083 | 0 | 2,044 | 0 | 25,831 |
| 6 | 5,000 | 1,902 | 31,926 | | 30,749 | | | |
| 15 | 5,000 | 1,687 | 12,481 | 1,982 | 7,702 | 3,099 | 2,438 | 70,910 |
| 26 | 5,000 | 1,708 | 9,145 | 1,584 | 5,315 | 2,783 | 1,899 | 64,123 |

With `--cores 0.4 --connections 1000 --rate 4000`, calls were still missed 18 s after the thaw. Neither run dropped many messages, as the machines had.

## In the simulator

    go run ./cmd/simulate --overload --seed 4

Work took no simulated time, so no seed could overload a node. With `--overload` each node has one core, on which each branch of the product and each packet
has a price, about twenty times the real one. A run first measures what its nodes can decide, and offers 30 or 40% of that throughout. Then a
majority freezes, or the load surges to three or five times the capacity. Seven seconds after a freeze, or four after a surge, no call may be missed, and the
p99 must be within twice the healthy one and 100 ms. **0.3.0 fails 24 seeds of 24,** each in about seven seconds of one core.

| seed 4: frozen from second 3 to 11 | missed | decided | calls | refused | ballots | retries | messages | dropped |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0 | 346 | 512 | 0 | 345 | 0 | 4,083 | 0 |
| 7 | 508 | 0 | 3,953 | 3,953 | 0 | 0 | 2 | 18 |
| 19 | 560 | 0 | 2,731 | 2,731 | 1,364 | 1,314 | 10,162 | 7,117 |

This has the machines' whole signature, with the dropped messages. Our first model sent a goroutine to the back of the run queue at every read and write. That is
harsher than Go, so now only one that has had to wait for input queues. Both models collapsed in every seed. We first read the counters through each node's port, and
one seed then gave two histories, because that page also describes the real process.

## The loops

1. **A node takes on more than it can finish.** It always has 1,024 places, and other nodes' calls need none. On a slow core that is seconds of work, all of which is late together.
2. **A late slot is repeated,** every 500 ms and to every seat, though its messages are only waiting in a queue. A decision took 45 messages in place of 13.
3. **A node that is a second behind is taken for dead.** Its connections are closed, all that they held is dropped, and every call is refused. When they open again, every open slot is repeated at once.
4. **A refused call comes back.** During the freeze the crowd made seven calls for each that it makes when healthy, and after it two to five. Reading and refusing those takes the time in which the backlog would be cleared.

Each loop feeds the others, and none of them needs the freeze once it runs.
