# Auditing the promises

## The problem

Every test so far was written by someone who knew what the code was meant to do, and shared its blind spots. By then
204 chaos seeds and the complete 5 x 3 search had found no wrong answer. [docs/promises.md](../docs/promises.md) has the outcome;
this is what each way of looking was worth. There were two audits: one on a single machine, whose tools were not kept, and
[a second](#the-second-audit) on separate machines, by someone else again.

## The first audit

| method | effort | found |
|---|---|---|
| Probing the interface from outside | 426 checks | nothing |
| A new recorder and judge, on 3, 4, 5 and 7 nodes at 300 slots a second | 77 episodes of faults | nothing |
| Killing and wiping nodes while a cluster forms | 56 clusters | nothing |
| The same recorder with TLS at 3,000 a second | 18 episodes | late refusals |
| Planting new bugs in the core | 14 | five that no rung caught |
| Reading the core against its own argument | | **two winners for one slot** |
| Taking a test's one failure in hundreds seriously | | a group that stopped with three of five up |

The recorder can fail: on a build that ignores the evidence of an old disk, 20 s gave 246 contradicting answers.

### What was found

**Two winners.** The argument for the fence assumes that a new claim outranks every life that has voted. Asking of each
caller of `claim` whether that holds found two where it did not. See [the fence](fences-instead-of-sealed-epochs.md).

**A voter that gave up its seat.** A replica that takes back a seat starts afresh, if the others are a majority. It asked its links,
which take a second to notice a frozen node. Freezing two nodes just before the change turned a failure that would not recur
into one that came in both of two runs. It now asks the nodes themselves.

**Late refusals.** 37 of 3.2 million requests took 2.0 to 2.16 s, all just after every node had restarted, on a machine with
six times more threads than cores. A node gave up after 1.5 s, counted from the request, and hundreds of handshakes came before that.
A lower limit for all would refuse rounds that slow disks can finish, so it is 1 s only where no majority is known to vote.
The same seed then had none in 3.1 million, at a similar load. That is one run each, on a busy machine.

**Gaps in the ladder.** No rung combined a read error with a copy, a repair with rival votes, or a cancelled round with a
proposer other than the home, and the one with a renewal was too broad to hit. Each now has a rung and a planted bug.
The fifth, in founding, is caught by `lives_test.go` only.

### Wrong guesses

- *The hand-written HTTP path is where the bugs will be.* It leaves whatever is odd to `net/http`, and had none.
- *Once the scenario is known, sampling will find the two winners.* Three million runs did not, nor did 400,000 of a sampler
  written for it, with partitions and a check of every majority. Checking the broken assumption instead, the same sampler hit it once in 72.
- *A bug that keeps `sources` across an epoch needs five replicas and two lost disks.* Those samples missed it, and the
  smallest search with a change of members found it in two seconds.

## The second audit

Its [recorder and judge](../audit) were written from the promises and the API, before its author had read `internal/lab`. They are harsher than
`verdict chaos` in four ways: no node is asked whether it has caught up, no stall of a machine is excused, clients do not shun a failing
node, and there is no cap on connections. The machines had two virtual cores, of which their network took up to half of one; at the peak
they were 60 to 85% busy with no fault at all, and one was clearly slower than the rest.

| run | decisions | wrong answers | owed, and not answered in time | neither answered nor refused in 2 s | not sent |
|---|---|---|---|---|---|
| Whole, on `42ec8cf` | 2,197,904 | 0 | 1,573,827 of 21.7M | 90,340 | 382,331 |
| Whole, with the first fixes | 2,442,641 | 0 | 1,056 of 22.3M | 2,724 | 0 |
| Its cuts and losses of power, with more | 810,955 | 0 | 3,092 of 7.3M | 24 | 0 |
| Whole, on `b02c7ef` | 2,453,495 | 0 | 53,228 of 22.3M | 1,231 | 0 |
| Whole, on `83f35c7` | 2,562,330 | 0 | 0 of 23.3M | 888 | 0 |
| [Repeated](#the-repeat-on-2b9fe4e) by someone else, on `2b9fe4e` | 2,629,447 | 0 | 52,836 of 24.1M | 6 | 0 |

The fixes, and the four short trials between these runs, are in [the crowd after an outage](after-an-outage.md). Two runs of 12 s came first: in one
a mistake in the script had started no node, and the other showed that HTTP/2 serves only gRPC.

The recorder changed twice after the first run, and neither changed the load, the faults or a deadline. It had closed its idle connections
to a node whenever a request timed out, which no sensible client does. And it was spread over two machines, since one had too few
files and ports to send everything. The runs from `b02c7ef` on have one more loss of power than the others, and those from `83f35c7` on a start on a hung disk.

**The run on `83f35c7` is not a cure for the one before.** It was made because the service had changed, in how it starts on a slow disk, and that has no
bearing on what had failed. The destroyed machine is also a new one in each run, and their speeds differ. Most of the 53,228 came when three nodes
restarted alone under the whole load. For two seconds they answered almost nothing, and then swung between shedding and a backlog for eight more.
The same step passed in the whole runs before and after, and three trials. We did not find what tips it; cold caches and the handshakes are suspects.
[docs/promises.md](../docs/promises.md#not-always-kept) lists what is open.

**The run on `b02c7ef` also reported 31 guesses, which were the timeline's fault.** All were answers of two nodes at the edges of a pause of 0.1 s,
and a frozen node answers nothing. The record shows their silences 25 ms earlier and 50 ms later than their own clocks had logged. Since then a
node counts as surely down only from 0.1 s after its own note until 0.1 s before the next, which moves no deadline. Judged so, that record has no guess, and as many late requests as before.

### The repeat on 2b9fe4e

One run on new machines, judged once. The earlier scripts and timeline had not been kept, so the schedule was rebuilt from the logs of the runs before. It has
every fault that they show, but the cuts and all that follows came 20 s later. The recorders' seeds (1 and 2), the bytes damaged and which of two clocks jumped which way
were chosen anew. The probes were not repeated. Promise 4 broke in two spells:

- **50,156 in the 8 s for which all five disks were held to 20 operations a second,** before the harsh loss of power. Most were `429`. This timeline calls that a slow disk,
  which excuses nothing. The earlier one may have called it `stuck`, which excuses everything, so this figure cannot be compared with the 0 above.
- **2,680 at one node that had been frozen for 12 s,** all over HTTP, begun from 5 s before it woke until 2 s after. Nearly all ended as broken connections. The cause is not established.

The six that were neither answered nor refused in time took at most 2.3 s.

### Can it fail?

The build was `vote-before-flush`, and the fault one loss of power to all five. With a flush taking about 45 ms, the audit found **nothing**
in 141,186 decisions. The machines do not stop at the same instant, presumably, and one vote that reaches a disk is enough. With a flush taking
450 ms it found 21 decisions lost, 101 stale "undecided" and six answers that made a second winner. So the gentler losses of power in the schedule
say little about this bug, and the harsh one was added from `b02c7ef` on.

### Altered certificates

`verify` had accepted 4 of 60 certificates with one bit changed. Those four were not kept, so the experiment was repeated: it accepted 26 of
1,000 for the real 3 x 2, and 381 of 20,000 for the tests' small Paxos. A proof means that its boxes hold every state of every run. That was
checked for each accepted one, from the definition and with none of the verifier's code, on the states of 200 random runs, and all held. The
same check does expose rejected ones. So they are proofs as far as sampling can tell: a certificate has slack.
`TestACertificateThatHoldsWithABitChangedStillCoversEveryRun` keeps a small version. The certificates of the other two searches were not examined.

### Tests that their own authors had eased

| the change | as strict as before? | now |
|---|---|---|
| "A minority does not guess" needed a fixed minority, cut off both ways | Fixed is right. Both ways is not: a mute node that said "undecided" went unjudged. | Either way counts. |
| The load of `verdict chaos` kept at most 1,500 connections to a node | No. The rest were neither recorded nor counted. | 15,000 in all. The rest are reported, and are a breach where an answer was owed. |
| Each mix of reductions met 1,000 of 5,000 random programs | No. | All 5,000 again. They pass, in 51 minutes of a busy machine's processor time. |
| Lamport's states were counted without seals | Seals cannot be counted, but went unchecked. | With seals, no state may be missing. |
| After a change of members, loads could differ by two | No. In at least 29 of 300 steps the cluster was less even than a new one. | The planner follows chains of moves, and the test demands a new cluster's balance. |
| The store's damage sweeps take fewer samples under `-short` | Yes. Only the run with the race detector is short. | |
| A pause waits until the process has stopped | Yes. It had been judged as stopped while it still voted. | |

### Reading

The sketches, the discarding of handed-over records, admission and the client's window were read for wrong answers and lost data, and none was found. A
test that failed once showed that a replica was called a full copy before its copy was flushed; that was mended. The reading missed a
fetch that never ended, which a 30-minute `verdict chaos` found.

### Wrong guesses

- *Separate machines will matter for lost writes.* They mattered for processor time. One large machine lends a node idle cores in a storm of handshakes.
- *Slowed disks make any loss of power a test of the flush.* See above.

### A second reader on the audit's own changes

Two of them made it **less strict**. Keeping idle connections after a timeout spares the nodes handshakes, which are the very load that had failed, and it
came in the same commit as the first fixes. So the gain from the first run to the second is partly the recorder's. It drops them again now, but every run above
except the first was made with the gentler one. And with 0.1 s allowed for clocks, a pause under 0.2 s is not judged for guessing.
