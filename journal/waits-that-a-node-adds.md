# The waits that a node adds by itself

**At 30,000 decisions a second the p99 fell from 7.4 ms to 3.8, and under a crowd at the target's rate by 15 to 22%. Twice PostgreSQL's rate, and 200 µs a decision, are still missed.**

Unless a section says otherwise, five nodes had a core each and mutual TLS, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Builds ran in turn, and none had the release's profile. No answer was wrong.

## The tail at 30,000 had not regressed

[One series](the-spread-of-the-peak.md#where-it-stands) gave `d4fac3ff` a p99 of 3.2 to 3.6 ms, and a later one gave its successors 6.8 to 10. In turn on one machine, the earlier build is no better. So the machines differed.

| `compare --test latency --rate 30000 --warm 1s --length 4s`: p99, ms | `d4fac3ff` | `ebbe6cec` | PostgreSQL |
|---|---|---|---|
| a machine of its own | 29, 8.3, 13 | 10, 5.1, 8.6 | 11, 7.3, 5.9 |
| twelve cores of a busy one, with a shared disk | 28, 6.2, 9.9 | 22, 12, 8.1 | 32, 11, 12 |

## How the waits were found

A trial build logged each collection, checkpoint, merge, slow flush and new huge page, and the load logged each proposal. We then counted how many of the slowest 1% met each kind of event, and how many of all calls did.
To stand for separate machines, that build kept its data in memory, slept for 1 to 2.5 ms in each flush, and kept its batches 2 ms apart. It cannot show what a dear packet costs.

## Votes were still held twice

A batch that began a flush kept its writes back for that flush's votes, but only if the flush was likely to end within the gap. Go's timer is up to 1 ms late, so a flush of 1 ms often did not qualify, and one of 2 ms never did.
Its votes then waited for the next batch. [On fifty machines](where-the-time-goes.md) that took 0.6 ms of a typical call.

Now flushes and writes have a pace each, and the end of a flush writes whatever waits (`mesh/outbox.go`). Other messages wait up to a gap and a half for that. The estimate of a flush's length is gone.

One build changed its rule every 400 ms, under `switch --go-client --connections 400` with four threads a node, on twelve cores of a busy machine. The p99s there were too noisy to use. Each row adds to the one above,
and the counts are medians. This trial lacked the exception for a flush that ends just after another.

| three runs | flushes of 1 ms: p50, ms | frames a second | % of a core | of 2.5 ms: p50 | frames | % |
|---|---|--:|--:|---|--:|--:|
| as it was | 6.7, 5.0, 4.9 | 2,000 | 64 | 8.1, 7.3, 7.4 | 2,200 | 70 |
| **a flush's end writes** | 5.7, 4.5, 4.5 | 2,300 | 63 | 7.3, 6.7, 6.6 | 1,900 | 66 |
| and no loop ticks | 5.3, 3.5, 3.5 | 2,200 | 72 | 6.6, 5.8, 5.7 | 1,900 | 76 |
| and the gap is 1 ms | 5.1, 3.0, 2.9 | 3,600 | 88 | 6.1, 5.3, 5.3 | 3,900 | 86 |
| and there is no gap | 4.3, 2.5, 2.4 | 15,800 | 120 | 5.5, 5.1, 4.9 | 13,500 | 111 |

The rule gains most where cores are full, since the gap is then short beside a flush. These loads have no crowd, so of this entry's changes only this one acts on their nodes.
The old build always ran first, and a machine's first run is slow. In the rows of `compare` the later build also has half an hour of other work.

| | before | after |
|---|---|---|
| `compare --test latency --rate 30000 --warm 5s --length 6s`: p50, ms | 2.4, 2.3, 2.2 | 1.9, 1.6, 1.8 |
| its p99; PostgreSQL had 8.7, 9.1 and 6.4 | 7.4, 9.0, 6.9 | **4.6, 3.7, 3.8** |
| `compare --test peak`, thousand a second; PostgreSQL's five shards had 84, 120 and 135 | 93, 189, 211 | 162, 192, 202 |
| *`bench --deployed --go-client`, beside two other clusters:* `peak --rate 30000`, p99 | 202, 50, 36 | 16, 20, 21 |
| `flat-random`, thousand a second | 83, 158, 155 | 173, 161, 162 |
| `peak-kill`, p99 | 6.0, 3.3, 3.7 | 3.5, 3.4, 3.2 |
| `forty-racers`, p99 | 5.1, 3.2, 3.0 | 2.6, 2.7, 2.9 |
| `regions`, p99 | 41, 36, 36 | 35, 35, 34 |

## A crowd's tail: huge pages and the collector

Under `switch --go-client --connections 3500`, each node asked for about twenty huge pages a second, for as long as the load lasted. Each request took 1 to 4 ms on average.
And 30 to 67% of the slowest proposals met a collection, though only 3 or 4% of all did. One took 50 to 75 ms, and came every nine seconds.

| three clusters at once, flushes of 1 ms, no rounds | p99, ms | µs a decision |
|---|---|---|
| as it was | 15.9, 11.5, 9.2 | 260, 250, 240 |
| no huge pages | 11.2, 10.9, 9.3 | 250, 250, 240 |
| and 256 MiB more room for garbage | 11.0, 10.6, 9.2 | 250, 250, 240 |

Huge pages saved nothing, and are gone. A node with a thousand connections now lets garbage fill three quarters of its memory limit, and so collects a third as often. In this load it holds 290 MiB more, within the same limit.
That gains under 3% here. It is kept because a collection took [five times as long on separate machines](the-target-on-fifty-machines.md), where it would fill more than 1% of the time. That gain is reasoned, and has not been measured.

| all three changes, 30 s | | p50, ms | p99 | µs a decision |
|---|---|---|---|---|
| flushes of 2 ms, batches 2 ms apart, no rounds | before | 7.3, 7.1, 7.1 | 17.2, 11.8, 11.6 | 290, 270, 270 |
| | after | 6.2, 6.2, 6.0 | 10.0, 10.0, 9.5 | 290, 290, 270 |
| data in memory, in rounds | before | 5.6, 5.5, 5.5 | 19.7, 11.6, 10.4 | 240, 220, 220 |
| | after | 4.0, 3.9, 3.7 | 9.0, 9.0, 7.4 | 250, 240, 240 |

So [rounds](a-node-works-in-rounds.md) cost 1.6 ms less at the median than they did, for up to 9% more processor time.

**With a forced gap, rounds at first got slower.** This is `switch --deployed --http frames --connections 3500 --gap 2ms`, on a disk.

| | p50, ms | p99 | µs a decision |
|---|---|---|---|
| before | 9.2, 8.4, 8.7 | 27, 15, 20 | 280, 230, 250 |
| after | 10.4, 10.1, 10.2 | 22, 18, 18 | 260, 240, 250 |

We then found that a loop which was behind the pace of flushes slept until the next writes were due, for up to a gap and a half. It now sleeps for a tick, as it did before.
A series on a machine of its own is void: its host kept the cores waiting for 200 to 1,200 s a run. So these five turns are from twelve cores of a busy one, with 1,500 connections and for 5 s.
The median is back where it was, as far as such runs can show. The other tables were made before this mend.

| | p50, ms | p99 | µs a decision |
|---|---|---|---|
| before | 11.9, 12.1, 15.4, 12.6, 8.8 | 28, 98, 42, 28, 17 | 300, 280, 300, 290, 250 |
| after | 14.0, 12.8, 19.7, 12.9, 10.2 | 28, 23, 43, 24, 17 | 270, 270, 290, 270, 240 |
| and mended | 10.7, 12.9, 13.4, 9.5, 9.1 | 79, 32, 26, 18, 15 | 280, 290, 300, 260, 250 |

## A quiet Go client

On fifty machines most of the slowest calls came from senders that were short of processor time. Half of such a sender's time was Go's scheduler and its monitor thread.
Each call left a hedge timer that fired after its answer, and each link had a timer of its own that fired every second. The load's alarm also woke the monitor thread for each request.

| 1,200 clients of five nodes, 6,900 calls a second; each row adds to the one above | the sender's cores | thousand switches of thread in 4 s, on a busy machine |
|---|---|---|
| as it was | 1.4, 1.3, 1.3 | 115, 116 |
| the hedge timer stops with the link's last answer | 1.3, 1.2, 1.3 | 111, 100 |
| one timer for all links | 1.3, 1.2, 1.2 | 109, 97 |
| the alarm makes no ordinary system call | 1.1, 1.0, 1.0 | 77, 78 |

**The largest gain is the load generator's, and not the client's.** The second change should gain more with fifty links than with five, which was not measured. No wait changed on this machine.

## Where a crowd's packets go

`ss` counted these in about 11 s of that load, with batches 2 ms apart.

| thousand segments | with data | only an acknowledgement |
|---|--:|--:|
| clients to nodes | 79 | 79 |
| nodes to clients | 79 | 0.4 |
| between nodes | 104 | 18 |

A call takes three packets. The third is the client's acknowledgement of the answer, which TCP needs long before that link's next call. So no socket option can save it.
Among fifteen nodes in HTTP/2, frames that held only a probe or an echo were 8% of all.

## What was dropped

| | |
|---|---|
| No ticks on a node of four cores until a loop has 6,000 inputs a second (the commit "Let a node of four cores read a target's crowd without ticks") | It takes 0.9 ms off the median, as the table above shows. But we then met a host that kept its guests waiting. There the cores waited 201, 133 and 244 s a run, against 225, 99 and 125. The p99 of `switch` was 42, 14 and 25 ms against 81, 9.5 and 71, and with a node killed 15, 92 and 133 against 15, 12 and 12. Wake-ups seem to bring stolen time on. |
| A gap of 1 ms | It takes 0.5 ms off the median, for 60 to 100% more frames. |
| A ping a minute, in place of six, on a link that answers calls | Not timed. It would save 8% of a crowd's packets by arithmetic, but a client would take a quarter of an hour to learn of a longer route. |
| A commit in fewer system calls | Not built. A write that syncs would save one of five, and the other three are [evidence](spreading-a-checkpoint.md#smaller-gains-and-what-was-not-built). |

## What stands in the way

- **The p99 at the target.** On fifty machines a bare program with the same hops and flushes had 17 ms when they were idle, and 89 beside the load. A node still adds about 2.3 ms of its own to a typical call, for the gap, and 0.9 for the tick. Each can only be traded for packets or wake-ups.
- **Twice PostgreSQL's rate** needs about a quarter off a decision, and the profile flat out has no such part. The flusher takes 20%, other nodes' messages 24%, the clients' streams 15%, checkpoints 14%, merges 9% and digests 6%.
  The largest function, at 8% on a busy machine, is the kernel's clearing of new pages for tables. Prefetching takes 6%, copying 5%, and no other of ours over 1.2%.
- **200 µs a decision.** It takes about 250 on a quiet machine, as it did before. With four threads, a node with Go clients at that rate spends 17% on writes to sockets, 22% in Go's scheduler and its monitor, and 16% in the flusher.
- **One proposal in thirty goes in no run,** even in a healthy cluster. A third of those have large values. We suppose that the rest meet a read of their slot. Neither needs a second phase, so the slower ones on fifty machines were not reproduced.

## Wrong guesses

- *"Huge pages are asked for once."* They were asked for again and again, probably because Go gives parts of them back after each collection.
- *"A lightly loaded node has wake-ups to spare."* Not if its host is full.
- *"Probes are much of the traffic between nodes that pass calls on."* They are a twelfth.
