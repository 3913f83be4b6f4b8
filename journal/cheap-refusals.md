# Cheap refusals

Nodes that are offered three and ten times their capacity should still decide 90% and 60% of it, and be back to normal within a second.
[The windows](an-overload-ends-with-its-cause.md#the-result) had left HTTP/2 at 57 to 92% and 44 to 68%, and normal after 1.8 to 3.1 s.

## The floor

If a refusal costs r of a decision, then at k times the capacity a share (1 − kr) / (1 − r) is left. The goals need r to be 1/22. Five nodes on one core
spend about 45 µs on a decision, so a refusal may take 2 µs. Of those, TLS and the kernel take a little under 1 for the 200 bytes in and the 220 out.

A surge of 3 s also fills the lines. The work on the calls that are in them at its end, about 7% of the total by our estimate, is counted after it.

We did not build a limit on streams that keeps the surplus at the client. A client serves that queue in order, so the node would get only calls that are about to time out,
for 2 s after the surge too. Switching the pings off has much the same effect: 16,000 and 196,000 calls a second then timed out, and no second of the four after the surge was normal.

## The generator was part of what we measured

`verdict bench` starts a goroutine for each request. At ten times the capacity it was 2 s late, and left 119,000 requests unsent. So HTTP/2 and gRPC were measured with a generator that has none,
and was at most 40 ms late with five connections. The Go client and batches had four benchmarks side by side. Branch `trial/surge-measure` has that generator and the scripts.

## What each change gained by itself

Five nodes share one core, with mutual TLS. Figures without a remark are from a busy machine, whose capacity drifted by 15%, so counts say more than shares do.

| change | without it | with it |
|---|---|---|
| a decoder of headers without maps (`h2/hpack.go`): µs for a request's headers | 1.05 to 1.11 | 0.54 to 0.60 |
| that, and a buffer above TLS: the reader's µs for each request at ten times the capacity | about 4 | about 2.5 |
| a backlog is refused as soon as the line refuses calls, and kept to 100 ms in place of 300: thousands a second that time out at ten times, quiet machine | 186; 91; and 0 in a run that had measured half the capacity | 41; 15; 44 |
| nobody is shunned for the stalls of an overload: slots that left the runs, of about 90,000 | 4,800; 5,300 | 2,700; 2,600 |

The last was a fault. A surge makes probes late, so links counted as faltering. While it lasted, the queueing kept anybody from being shunned. As soon as it ended, a node was shunned for 4 s,
and a fifth of the slots took two phases. We found it by logging why each call passed its home over. About 1,000 slots leave the runs in the calm phases anyway.

## What failed, and wrong guesses

- *Refusals are what a surge costs.* At three times the capacity they take about a tenth of the core. At 1.2 times, with hardly any refusal, the nodes decided only 79% in one run.
  The rest is spread thin: slots that take two phases in the first quarter second, looks at waiting calls (5% in place of 2), and the store's comparisons and checkpoints.
- *Fresh requests and whole batches should be refused by their headers too, whenever the lines are long* (`trial/surge-door`). On a quiet machine 65, 71 and 81% were decided with that, and 72, 73 and 64% without.
  Nine refusals in ten were of the backlog anyway.
- *The lines could then replace the pings.* The reader paces itself, so the lines never see most of the excess. The shares fell to 51% and 40%.
- *A node that has a line should bear with a suspected home for 250 ms.* As many slots left the runs as before.
- *Another node's call should never be refused as it arrives,* since work has been spent on it. Nothing changed.
- *The Go client's newest calls need a window of their own after a surge.* Their median wait in the second second fell from 30 to 15 ms, and the client was normal after 1.4 s either way.
- *The Huffman code is undone faster without branches.* It took 0.63 to 0.80 µs.

## Admission no longer scans

Its timer read a word for each place in every 4 ms, and each waiting call in every 20 ms. A timing wheel now hands it only the calls that are due (`node/agenda.go`). No gain in speed showed.
We did not merge the destinations' lines into one. Calls are already let in by age and weight across all of them, and one list would have to be walked past the calls of a stopped group.
A heap by deadline would let callers with short timeouts pass all others.

The rule that makes way for a crowd of handshakes stays, since [it ended the late answers in `far-outage`](bugs/crowd-after-an-outage.md#every-run). A tenant's limiters were not touched.

## The result

The nodes of 0.3.0 and today's ran in turn three times on 32 cores, five scenes side by side, with mutual TLS and always under today's callers. In the surges five nodes share one core. The capacity is that of 2,048 callers.
The load is 30% of it, then 3 s of the surge, then 30% again, and callers wait 2 s. Five runs of the six waited 27 to 102 core-seconds for their host's processors.

| | 0.3.0 | now | goal |
|---|---|---|---|
| HTTP/2: capacity, thousand a second | 7.1; 10.4; 9.7 | 20.7; 22.9; 18.0 | |
| decided at three times that, % | 20; 35; 53 | 73; 81; 71 | 90 |
| at ten times | 40; 45; 20 | 51; 64; 64 | 60 |
| calls are served again after three times, s | over 4; over 4; 3.0 | 0.5; 0.5; 1.1 | |
| after ten times | over 4 | 2.3; 2.8; 2.4 | |
| normal after either, s | over 4 | 2.8 to over 4 | 1 |
| gRPC: capacity | 7.2; 10.1; 11.2 | 17.5; 25.0; 17.9 | |
| decided at three times | 17; 38; 31 | 89; 62; 67 | 90 |
| at ten times | 39; 50; 26 | 66; 67; 74 | 60 |
| calls are served again after either, s | over 4 | 0.4 to 1.2 | |
| normal after either | over 4 | 1.2 to over 4 | 1 |
| Go client: capacity | 9.2; 13.7; 14.1 | 26.5; 28.6; 25.1 | |
| decided at three times | 54; 68; 79 | 113; 108; 92 | 90 |
| at ten times, with the benchmarks up to 0.6 s late | 112; 85; 68 | 100; 109; 121 | 60 |
| normal after three times; after ten, s | 2.6 to over 4; 2.6 to 3.3 | 3.6 to over 4; 1.7 to 2.1 | 1 |
| a freeze of 20 s, 400 Go clients, two cores for all nodes: late for promise 4 | 0; 0; 0 | 0; 0; 0 | 0 |
| its p99 when healthy, and 7 s after the thaw, ms | 25 and 47; 21 and 24; 22 and 38 | 8 and 19; 7 and 9; 13 and 22 | twice |
| `frozen-set`: the sound set's p99 before the freeze | 13; 9; 11 | 7; 5; 8 | |
| its worst second during the freeze | 21; 25; 14 | 8; 5; 9 | twice |
| in the second of the thaw | 79; 58; 104 | 29; 24; 230 | twice |

*Served again* means that 99 calls in 100 get their decision, and *normal* that they get it within 100 ms, in every later tenth of a second. A healthy p99 is the median of three seconds.
HTTP batches were measured before the last steps: 76 to 103% at three times and 44 to 57% at ten, with one worse run. Their caller keeps four under way and the backlog to itself.

**What is missed, and why.**

- HTTP/2 and gRPC stay below 90% at three times. Refusals take a tenth of the core, and the rest is as listed above.
- At ten times, a refusal of 2.5 µs beside a decision of 45 allows either 60% or keeping up with the refusals, and not both. The nodes decide their 60%, and refuse the rest for 2 s more. Allowing 64 refusals for each request served did not help.
- These nodes' p99 is 24 to 183 ms before any surge, so one stall ends *normal*. On a calmer machine HTTP/2 was normal 0.6 or 0.7 s after three times, in four runs of four.
- The Go client refuses nothing, so its backlog fills the nodes until it has timed out. In two runs its median was still 0.7 and 1.2 s in the third second after three times the capacity. We have not found why.
- The sound set's p99 still rises at the thaw, when the callers' one process sends its whole backlog.
- A freeze of 8 s with callers in HTTP/1.1 that do not bound their pool was not measured again. Nothing here changes what its handshakes cost.
