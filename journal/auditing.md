# Auditing the promises

## The problem

Every test so far was written by someone who knew what the code was meant to do, and shared its blind spots. By then 204
chaos seeds and the complete 5 x 3 search had found no wrong answer. [docs/promises.md](../docs/promises.md) has the
outcome; this is what each way of looking was worth. There were seven audits, each by someone else: one on a single
machine, whose tools were not kept, and [a second](#the-second-audit), [a third](#the-third-audit), [a
fourth](#the-fourth-audit), [a fifth](#the-fifth-audit), [a sixth](#the-sixth-audit) and [a seventh](#the-seventh-audit) on separate machines.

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

**A voter that gave up its seat.** A replica that takes back a seat starts afresh, if the others are a majority. It
asked its links, which take a second to notice a frozen node. Freezing two nodes just before the change turned a failure
that would not recur into one that came in both of two runs. It now asks the nodes themselves.

**Late refusals.** 37 of 3.2 million requests took 2.0 to 2.16 s, all just after every node had restarted, on a machine
with six times more threads than cores. A node gave up after 1.5 s, counted from the request, and hundreds of handshakes
came before that. A lower limit for all would refuse rounds that slow disks can finish, so it is 1 s only where no
majority is known to vote. The same seed then had none in 3.1 million, at a similar load. That is one run each, on a
busy machine.

**Gaps in the ladder.** No rung combined a read error with a copy, a repair with rival votes, or a cancelled round with
a proposer other than the home, and the one with a renewal was too broad to hit. Each now has a rung and a planted bug.
The fifth, in founding, is caught by `incarnations_test.go` only.

### Wrong guesses

- *The hand-written HTTP path is where the bugs will be.* It leaves whatever is odd to `net/http`, and had none.
- *Once the scenario is known, sampling will find the two winners.* Three million runs did not, nor did 400,000 of a
  sampler written for it, with partitions and a check of every majority. Checking the broken assumption instead, the
  same sampler hit it once in 72.
- *A bug that keeps `sources` across an epoch needs five replicas and two lost disks.* Those samples missed it, and the
  smallest search with a change of members found it in two seconds.

## The second audit

Its [recorder and judge](../audit) were written from the promises and the API, before its author had read
`internal/lab`. They are harsher than `verdict chaos` in four ways: no node is asked whether it has caught up, no stall
of a machine is excused, clients do not shun a failing node, and there is no cap on connections. The machines had two
virtual cores, of which their network took up to half of one; at the peak they were 60 to 85% busy with no fault at all,
and one was clearly slower than the rest.

| run | decisions | wrong answers | owed, and not answered in time | neither answered nor refused in 2 s | not sent |
|---|---|---|---|---|---|
| Whole, on `42ec8cf` | 2,197,904 | 0 | 1,573,827 of 21.7M | 90,340 | 382,331 |
| Whole, with the first fixes | 2,442,641 | 0 | 1,056 of 22.3M | 2,724 | 0 |
| Its cuts and losses of power, with more | 810,955 | 0 | 3,092 of 7.3M | 24 | 0 |
| Whole, on `b02c7ef` | 2,453,495 | 0 | 53,228 of 22.3M | 1,231 | 0 |
| Whole, on `83f35c7` | 2,562,330 | 0 | 0 of 23.3M | 888 | 0 |
| [Repeated](#the-repeat-on-2b9fe4e) by someone else, on `2b9fe4e` | 2,629,447 | 0 | 52,836 of 24.1M | 6 | 0 |

The fixes, and the four short trials between these runs, are in [the crowd after an outage](handshake-storms.md#first-design-a-queue-newest-first). Two
runs of 12 s came first: in one a mistake in the script had started no node, and the other showed that HTTP/2 serves
only gRPC.

The recorder changed twice after the first run, and neither changed the load, the faults or a deadline. It had closed
its idle connections to a node whenever a request timed out, which no sensible client does. And it was spread over two
machines, since one had too few files and ports to send everything. The runs from `b02c7ef` on have one more loss of
power than the others, and those from `83f35c7` on a start on a hung disk.

**The run on `83f35c7` is not a cure for the one before.** It was made because the service had changed, in how it starts
on a slow disk, and that has no bearing on what had failed. The destroyed machine is also a new one in each run, and
their speeds differ. Most of the 53,228 came when three nodes restarted alone under the whole load. For two seconds they
answered almost nothing, and then swung between shedding and a backlog for eight more. The same step passed in the whole
runs before and after, and three trials. We did not find what tips it; cold caches and the handshakes are suspects.
[docs/promises.md](../docs/promises.md#not-always-kept) lists what is open.

**The run on `b02c7ef` also reported 31 guesses, which were the timeline's fault.** All were answers of two nodes at the
edges of a pause of 0.1 s, and a frozen node answers nothing. The record shows their silences 25 ms earlier and 50 ms
later than their own clocks had logged. Since then a node counts as surely down only from 0.1 s after its own note until
0.1 s before the next, which moves no deadline. Judged so, that record has no guess, and as many late requests as
before.

### The repeat on 2b9fe4e

One run on new machines, judged once. The earlier scripts and timeline had not been kept, so the schedule was rebuilt
from the logs of the runs before. It has every fault that they show, but the cuts and all that follows came 20 s later.
The recorders' seeds (1 and 2), the bytes damaged and which of two clocks jumped which way were chosen anew. The probes
were not repeated. Promise 4 broke in two spells:

- **50,156 in the 8 s for which all five disks were held to 20 operations a second,** before the harsh loss of power.
  Most were `429`. This timeline calls that a slow disk, which excuses nothing. The earlier one may have called it
  `stuck`, which excuses everything, so this figure cannot be compared with the 0 above.
- **2,680 at one node that had been frozen for 12 s,** all over HTTP, begun from 5 s before it woke until 2 s after.
  Nearly all ended as broken connections. The cause is not established.

The six that were neither answered nor refused in time took at most 2.3 s.

### Can it fail?

The build was `vote-before-flush`, and the fault one loss of power to all five. With a flush taking about 45 ms, the
audit found **nothing** in 141,186 decisions. The machines do not stop at the same instant, presumably, and one vote
that reaches a disk is enough. With a flush taking 450 ms it found 21 decisions lost, 101 stale "undecided" and six
answers that made a second winner. So the gentler losses of power in the schedule say little about this bug, and the
harsh one was added from `b02c7ef` on.

### Altered certificates

`verify` had accepted 4 of 60 certificates with one bit changed. Those four were not kept, so the experiment was
repeated: it accepted 26 of 1,000 for the real 3 x 2, and 381 of 20,000 for the tests' small Paxos. A proof means that
its boxes hold every state of every run. That was checked for each accepted one, from the definition and with none of
the verifier's code, on the states of 200 random runs, and all held. The same check does expose rejected ones. So they
are proofs as far as sampling can tell: a certificate has slack.
`TestACertificateThatHoldsWithABitChangedStillCoversEveryRun` keeps a small version. The certificates of the other two
searches were not examined.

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

The sketches, the discarding of handed-over records, admission and the client's window were read for wrong answers and
lost data, and none was found. A test that failed once showed that a replica was called a full copy before its copy was
flushed; that was mended. The reading missed a fetch that never ended, which a 30-minute `verdict chaos` found.

### Wrong guesses

- *Separate machines will matter for lost writes.* They mattered for processor time. One large machine lends a node idle
  cores in a storm of handshakes.
- *Slowed disks make any loss of power a test of the flush.* See above.

### A second reader on the audit's own changes

Two of them made it **less strict**. Keeping idle connections after a timeout spares the nodes handshakes, which are the
very load that had failed, and it came in the same commit as the first fixes. So the gain from the first run to the
second is partly the recorder's. It drops them again now, but every run above except the first was made with the gentler
one. And with 0.1 s allowed for clocks, a pause under 0.2 s is not judged for guessing.

## The third audit

A third person took over the recorder and the judge, and this time wrote none of the fixes. The schedule had twice been
lost with the scripts that held it, so it was rebuilt from the last timeline, fault for fault, and is now [a
file](../audit/schedule). Every round is here, and no commit had two.

| commit | decisions | wrong answers | owed, and not answered in time | neither answered nor refused in 2 s | not sent | busy with no fault |
|---|---|---|---|---|---|---|
| `ddfa012`, the service of `2b9fe4e` | 2,647,097 | 0 | 262 of 24.2M | 0 | 0 | 40 to 45% |
| `a1e03ed` | 2,667,413 | 0 | 0 of 24.4M | 0 | 0 | 53 to 66% |
| `0b48197` | 2,639,367 | 0 | 0 of 24.1M | 0 | 0 | 46 to 66% |
| `12a4785` | 2,618,277 | 0 | 91,812 of 24.1M | 4,187 | 0 | 59 to 80% |
| `26da93d` | 2,635,866 | 0 | 4,675 of 24.2M | 5 | 0 | 68 to 80% |
**The fall from 52,836 to 262 is presumably the machines', since the service was the same.** These had more to spare than the second audit's, and how much
varied by the hour: the last column is of four servers, which were the same four throughout, over the same 30 s of each round. So the clean rounds
do not show that the fixes suffice on slower machines. The [trials on starved ones](admission.md#three-trials-none-clean) say more about that.
In the first round everything from the first cut on came 2 s late, and in the second 8 s. In the last the nodes first started 5 s late, just before the load.

Of the 262, 219 came while all five disks were held to 20 operations a second. Most proposals then took 0.2 to 0.6 s,
but a few slots were refused at 1.5 s at every node, and with them their reads. See [slow is not
overloaded](admission.md#the-second-slow-is-not-overloaded) and [the cheapest flush](the-cheapest-flush.md).

The other 43 were held by one node at the instant that it lost power. Their connections vanished without a reset, and
the recorder waited 10 s on them, by when the node had been back for seven. No server can answer those, so the recorder
was changed: it sends a TCP keep-alive after 4 s of silence, not 15. A frozen node's kernel answers that, so it hides
nothing that a node could have done. A real client suffers the same wait, and [clients.md](../docs/clients.md) now says
when to give up.

### The round on 12a4785

All but eight of its breaches came after the loss of power from which only four machines return, on disks of 200
operations a second. Rebooted nodes need four to vote, so each was needed. Three opened their stores within 1.5 s, as
all four had in the two rounds before, or nearly. The fourth had not after 2.5 s, and so began to pass requests on, as
it should on a hung disk. From 4 s on it had no idle time, with a fifth of it taken by its host, and its store opened
after 6.6 s.

| seconds after the start | 0 to 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|
| requests to those four that were answered within 2 s, at one recorder, without the Go client | 0% | 32% | 74% | 85% | 89% | 85% | 84% | 91% | 100% |

Our guess is that serving a crowd which it could only refuse took the processor from the opening of the store, and that
the 3.5 s in which a restarted node closes surplus connections had then run out before its backlog came. If so, a node
should hold the crowd off until it votes, and not for a fixed time. Why the store was slow in its first 4 s is not
known: for two of them the machine was a third idle, and hardly waited for its disk. The cause turned out to be [a
compaction](coming-back.md#the-slow-start).

### The round on 26da93d

It was made because the cutting off of a revoked node had been mended, which has no bearing on deadlines. So its smaller
count is no cure. 4,033 came as two nodes rejoined the three that had restarted 12 s before: about half were refusals at
one of the two, mostly `429`, and half were slow calls of the Go client. 642 more of those came after the same loss of
power as above. In both rounds a few refusals by the same node took just over 2 s, about 1.5 s into the cut into three
parts. It was [traced later](#what-the-old-logs-still-told).

### Can it still fail?

With [the cheaper flush](the-cheapest-flush.md), the schedule's harsh loss of power **no longer finds
`vote-before-flush`**: one such loss, at 20 operations a second, lost none of 182,253 decisions. Three losses at 10 a
second did: 160 of 243,389 decisions were lost, 826 answers were a stale "undecided", and slots got second winners. The
real `12a4785` lost none of 247,280 under those same three, and was late with ten requests while its disks were held.
Those three are [now part of the round](#losses-of-power-and-a-frozen-majority).

### Clocks

The second audit allowed a flat 0.1 s for the machines' clocks. Measuring their offsets would not do, since two of them
jump during a round. Now a machine tells each recorder what it is about to do, waits for the reply, does it, and hangs
up. The action lies between two readings of the very clock that times the requests. For a start those are a few
milliseconds apart, so the pause of 0.2 s for a snapshot is judged too. Cuts, caps and losses of power are still timed
by whoever makes them, here to a tenth of a second, and were widened by 0.06 s for that rounding and for the clocks,
which at rest were within 0.01 s.

### New probes

Thirteen more stories try what had been marked "not audited": changes of members under load, groups of three, odd HTTP,
the limits, the two flags for reboots (with the kernel's boot id replaced), a failing `fsync` (injected by `strace`) and
the README's first steps.

- **A request could be smuggled.** One with both a `Content-Length` and chunks was served by its chunks, and its
  connection stayed open. What followed the last chunk decided a slot that a proxy going by the length would never have
  seen. `net/http` drops the length silently, and the fuzz target only asks that the two parsers agree. It is now a
  `400`.
- Of 65,536 reads that waited for one slot, only 17,000 to 21,000 were told its decision, and the rest got `429`. The
  docs allowed that. All are told now.
- **A revoked node could still be told a decision.** An old probe failed on a loaded machine, and we blamed it for not
  waiting until the other nodes had logged `reloaded`. With that wait it failed again: an open connection outlived the
  line by up to 250 ms. It is now closed first (`26da93d`).
- Three failures were the probes' own. Two guessed a status that nothing promises (`431` and `413`, where `400` is
  said). One stopped its cluster while an answer was on its way.

### Second readings

| the change | as strict as before? |
|---|---|
| The load of `verdict chaos` shares 15,000 connections among all nodes | Yes, and one node can now meet a larger backlog. What is not sent is judged as before. |
| It tells of missed deadlines while it runs, and can judge a cluster over TLS | Yes. The report's rules are unchanged. |
| The simulated loss of power, the planted `log-not-synced` and the damage sweep follow the new log | Yes. |
| Admission's simulated cluster, and the client's stand-in, answer pings | Yes. No limit in a story changed. |
| The stories of handshakes follow the new order; the lobby's were rewritten | The lobby's no longer showed its pace or its room. They do again. |
| Two more of the port's stories give a range where they had an exact count | A little looser. A new one pins the lobby's room exactly. |
| The planted `slow-refusal` also delays a minority's refusal | Yes. It had ceased to break a promise; its 2.5 s, seed and judge are the same. |
| The client's story of a trickle was split in two, and a stand-in for a neighbour answers pings | Yes. Every assertion is kept. |
| CI runs long tests side by side, and the cross-check in ten processes | Yes. All are still run. |
| This audit's schedule, clocks, keep-alive and two mended probes, read by someone else | Yes. The timeline took a record of four nodes for a group of three; it no longer does. |

Every change to an existing test, workload or job since `ddfa012` was read for an eased limit, timing or seed, and none
was found.

## The fourth audit

A fourth person, who wrote none of the fixes, first traced the last two rounds from their logs, and then ran the round
four times. It is the same but for three more losses of power, on nearly hung disks, before the machine is replaced.

| commit | decisions | wrong answers | owed, and not answered in time | neither answered nor refused in 2 s | not sent | busy with no fault |
|---|---|---|---|---|---|---|
| `3459e92` | 2,862,079 | 0 | 0 of 25.7M | 0 | 0 | 49 to 63% |
| `3629457` | 2,864,853 | 0 | 0 of 25.7M | 0 | 0 | 47 to 57% |
| `d0cc3f8` | 2,861,988 | 0 | 0 of 25.8M | 0 | 0 | 52 to 65% |
| the same, [slowed](#the-round-that-stopped) | 1,671,084 | 0 | **6,980,555** of 12.3M | 501,309 | 8,200 | 59 to 67% |

**These machines had as much to spare as those on which the older code passed too.** So three clean rounds do not show
by themselves that anything was cured. The [trials in turn](coming-back.md#where-it-stood) do, and so does the slack:
in the second and third every majority that returned had stopped refusing after about 2 s, of the 5 allowed.

The programs of the last two were built at `5d353f5`, which differs from `d0cc3f8` in tests and documents alone. So were
those of the trials of it below. The probes were run on `d0cc3f8` alone.

### What the old logs still told

The records had not been kept, only each server's log and its processor time by the second.

- **The "two nodes that rejoined" on `26da93d` were a returning majority.** One of the three before them had an old
  disk, so nothing had been decided for 15 s. The node that shed load was at once taking a backlog, its handshakes, and
  the copying of three others. It had no idle time for nine seconds, while they had 10 to 35% for most of those.
- **The 642 late calls were the Go client's own.** One recorder had 21 and the other 621, from the same cluster. See
  [its backlog](the-go-clients-backlog.md).
- **The refusals after 2.0 s** began a tenth of a second before their node noticed the cut, while it had no idle time.
- **Stolen time was no noise.** It was near 0 whenever a server had much idle time, and 13 to 22% when it had none.

### A clean round that hid a breach

Since a verdict says nothing of slack, we also tallied each record by the second. In the first round, one reboot of all
five went on refusing for 4.3 s, and each node had copied 260,000 to 385,000 records where it usually copies a few
thousand at most.

**Wrong guess:** that the day's changes to the pace of probes had left cursors stale. The log of the fifth node, which
earlier audits had lost with its machine, said otherwise. It had come back *damaged*. The schedule restores its disk
with `cp`, nothing ever flushed one of those tables, and the loss of power 236 s later emptied it. The node noticed, and
started afresh.

So this was four rebooted nodes and an empty one. The four could have vouched for each other at once. But they waited
for the fifth since it answered, and copied it while it was being filled from them. Repeated at 3,600 decisions a
second, that broke promise 4 for 30,000 requests. It was mended in `3629457`. The same accident recurred in the next two
rounds, and the four then decided within about a second. We left it in the schedule.

### The round that stopped

To stand in for slower machines, a last round had a real-time thread take 2 ms in every 10 on each core of the servers.
By a slip, one server had two such threads for four minutes. No rule was broken in its first 608 s, with 5.3 million
answers owed. The slowest return there stopped refusing within 2 s, and the Go client's backlog was gone within 4.

Then all five lost power, and the accident above befell **both** disks that the schedule had restored, one of them 440 s
before. Three rebooted nodes cannot vouch for each other, so they refused, and named `verdict node vouch`. Nobody ran
it, and they went on refusing until the round ended. The timeline knew of no lost disk, so all of that counts as owed.
The replacement could not be decided either, and its node never ran, which is the whole of the next column. The
recorders ran out of ports on the destroyed machine. We do not know why the second table had outlived compaction in this
round alone.

Afterwards we vouched for the three, and a proposal was decided within a second. An export then held every one of the
1,671,084 decisions that a client had been told, unchanged. Against a record cut at the stop it had shown 18 mismatches;
against the whole record, with the calls that ended later, none. They were not read back from every node.

**Wrong guess:** that a table which was never flushed is the schedule's slip, and harmless since it is noticed. We had
seen it three times, and let it pass. But a node that opens a directory, catches up and votes has promised all that is
in it, whoever wrote the files. These machines keep unflushed data for minutes, and Linux as a rule for 30 s, so the
window is short in practice. With three such disks it could lose decisions. We asked that `Open` flush every file that
it finds. The round was not repeated.

Part of that was built afterwards, in `96955f4`, by another hand: `Open` then flushed a store that the mark showed to be
old (`TestAnOldCopyThatNobodyFlushedSurvivesALossOfPowerOnceItIsOpened`). One machine ran a cluster of each build,
restored a directory in each with `cp`, let it catch up, and lost power. The old build's table came back damaged, and
the new build's store whole. On that commit `old-disk` and seeds 1 to 205 were clean. A store with no mark was left out,
since every reboot looks like that. Since `ab4190e` [every store is flushed](flushing-what-was-found.md), whatever its
mark says.

### Losses of power, and a frozen majority

| schedule | build | decisions | outcome |
|---|---|---|---|
| [power](../audit/power) | `cc1e9b4` with `vote-before-flush` | 624,847 | 301 lost, 1,542 stale "undecided", and slots with a second winner |
| the same | `d0cc3f8` | 646,952 | No promise broken. |
| the same | `d0cc3f8` with `vote-before-flush` | 558,947 | 288 lost or changed, 1,467 stale "undecided", and slots with a second winner |
| [frozen](../audit/frozen): three of five for 6 s, three times | `d0cc3f8` | 265,186 | No promise broken. The last refusal came 3 s after they woke. |

All six losses on nearly hung disks found the planted bug, and one of the eighteen on quick disks did. The last trial
was run because others had seen that fault miss the times, with recorders that ran out of sockets.

### Reading, and what the round cannot see

The log and its replay, the replica's memory, the look-ups and the flusher were read for ways to lose a vote, and so was
every change to the store, the host, turns and links since `6a7f34e`. None was found.

- A new waiting read could make two slow reads in a row, and so take 3 s beyond a short wait. Mended in `13db1ce`.
- Rebooted nodes now wait less for a fifth that is down. That shortens the time in which it can outvote a second
  rolled-back machine, and failures.md then said so. That wait [was itself a bug](whom-a-catch-up-waits-for.md).
- **The round could not have found two breaches that others found** in `3629457`, by reading and then with seven nodes:
  groups without a majority held up those that had one, in the node and in the Go client. With five nodes every group
  has the same fate. `verdict chaos some-groups-down` now covers that.
- One trial by the authors had been judged to change decisions. We checked its record with a script of our own. The
  142,318 answers before all five disks were put back for the next trial agree among themselves, and so do the 235,795
  after. Every violation spans that moment.

| the change | as strict as before? |
|---|---|
| The story of a crowd that a neighbour serves was rewritten | No. It had ceased to check that they were served. It does again (`2eb0a48`). |
| Two limits in the Go client's new stories were eased | No. Both are restored (`2343da3`); they had never failed. |
| The client's tests of its window, and the node's of the time after a start, went with those rules | Yes. The new rules have their own. |
| Two stories of members wait until the disk that they keep has the decisions; two others, until a node listens or answers | Yes. The faults and assertions are the same. |
| `verdict chaos` judges each group of a larger cluster by its own five | Yes. No earlier scene or seed takes that path. |
| The one-way cut between two links lasts 3 s before it heals | The old story demanded more than links promise. The assertions are the same; an earlier heal is left to `verdict chaos`. |
| CI runs fewer clusters at once | The seeds, lengths and rules are the same, and each cluster has more of the machine. |

Listing the promises afresh showed four that [promises.md](../audit/promises.md) had left out. Three of
them now have probes: repair, damaged files that are kept, and two machines rolled back whole.

## The fifth audit

A fifth person, who again wrote none of the service, added two schedules and fourteen probes. The round, its load and
the judge's rules are unchanged. `0981198` was audited first, so that breaches could still be mended, and then
`9c82caa`, whose service is that of `fe4c2cb`. Between the two only the shedding of load with TLS changed. Every run is
here, but for two of `241a7a3` [below](#a-trial-that-could-not-fail).

| schedule | service | decisions | wrong answers | owed, and not answered in time | neither answered nor refused in 2 s | busy with no fault |
|---|---|---|---|---|---|---|
| the round, slowed | `0981198` | 2,858,675 | 0 | **184** of 25.7M | 87 | 59 to 68% |
| copied, as first written | `0981198` | 369,669 | 0 | 0 | 0 | |
| long-frozen | `0981198` | 334,916 | 0 | **16,818** of 2.8M | 0 | 40 to 54% |
| the round | `fe4c2cb` | 2,850,540 | 0 | **751** of 25.7M | 22 | 56 to 67% |
| power | `fe4c2cb` | 546,936 | 0 | 0 of 4.3M | 0 | 52 to 69% |
| copied | `fe4c2cb` | 367,889 | 0 | 0 of 3.2M | 0 | 50 to 68% |
| frozen | `fe4c2cb` | 253,813 | 0 | **10,882** of 2.1M | 2,422 | 54 to 68% |
| the same machines | `241a7a3` | 250,645 | 0 | **13,249** of 2.1M | 2,007 | 59 to 69% |
| two that reboot, five times | `241a7a3` | 305,361 | 0 | 0 of 2.8M | 0 | 48 to 65% |
| the same machines | `fe4c2cb` | 305,445 | 0 | 0 of 2.8M | 0 | 54 to 67% |
| long-frozen, on four cores | `fe4c2cb` | 347,564 | 0 | 0 of 2.8M | **207** | 56 to 65% |
| long-frozen | `fe4c2cb` | 282,128 | 0 | **404,997** of 2.8M | 47,047 | 63 to 66% |
| the same machines; callers wait 3 s | `fe4c2cb` | 289,866 | 0 | **21,215** of 2.5M | 7,811 | 61 to 65% |
| the same machines; callers wait 10 s | `0981198` | 258,089 | 0 | **575,459** of 2.8M | 60,503 | 62 to 68% |

Every decision was read back from every node. Every request was sent, but for 7,950 and 9,362 in the two runs of frozen,
whose two recorders ran out of sockets. That schedule was clean in the fourth audit, and fails here with the older
service too. There was no machine time left to play the slowed round on `fe4c2cb`.

### Two that reboot

Both rounds failed at second 757, where b and d reboot after 6 s away and the other three are a bare majority. The
longest waits at those three jumped from about 0.1 s to 1.5 s in the slowed round, and to 0.9 s in the other. One node
gave 103 `429`s, and 749. In both, one of the three had no idle time. In two rounds of the fourth audit the same moment
had cost at most 140 ms, and the one that we looked at had a fifth of each machine to spare.

To learn whether a change had done it, we killed and rebooted those two five times, with each service in turn. Both were
clean. The longest waits after each reboot were 170 to 390 ms for `241a7a3`, and 179 to 400 for `fe4c2cb`.

That acquits nobody. The trial had a seventh of the round's records or fewer, and the node that had failed was on
another machine by then. Also, in the round the command to reboot is run on every server, where it does nothing on the
survivors but costs them some processor time; the trial had no such command. Our guess is that two nodes which copy at
once can take what little a bare majority has to spare.

### A long freeze

A frozen majority collects some 100,000 waiting requests, and one process may have 20,000 sockets. So
[long-frozen](../audit/long-frozen) shares the same load among eight processes on four machines. That also makes
eight Go clients, where the round has two.

`0981198` missed the five seconds by about one. Seven in ten of those requests were connections that the woken nodes
were still sending away. Then `fe4c2cb` missed 24 times as many, on new machines of the same size.

**Wrong guess:** that the change in between had done it. On those same five machines `0981198` was worse still. So it is
the machines: about half busy at rest gave a near miss, and two thirds a collapse of 9 to 17 s.

On four cores the last refusal came within 2 s of each waking. The 207 slow answers all began within a second of one
waking, at one recorder. It began calls up to 1.3 s late in that run, and the other three saw none. We suspect the
recorder, and cannot show it, so they count.

### The slowed round

This time it ran to its end, and lost no disk. It missed the times in three moments.

- 2.5 s after one node woke from 12 s, 81 answers over HTTP and in batches took up to 2.5 s at another. That machine's
  host was taking 35 to 42% of its time, on top of our fifth.
- As two nodes rebooted, [as above](#two-that-reboot).
- With all five disks at 10 operations a second, six requests took 2.01 to 2.06 s.

### A trial that could not fail

[copied](../audit/copied) has three directories copied while they are current, and three moved as to other
machines, each followed by a loss of power to all. It was clean on `0981198`. To see that it can fail we played it on
`241a7a3`, which flushes neither kind. The second half lost three disks there, and the cluster stopped. **The first half
passed.**

The power went 13 s after the start. Compactions resume after 10, and one that was due had rewritten the copied tables,
and flushed them; a run on one machine showed that. With the power cut after 8 s, the first half loses three disks on
`241a7a3` too. Only that form was played on `fe4c2cb`, which set nothing aside.

### More probes

Fourteen probes try what had been marked "not audited", and what a fresh list of the promises added. A hung flush or
read is a system call that `strace` holds for half an hour, so no probe depends on a machine's speed. All but the five
minutes' wait for an idle connection were run 50 times before the audit, half of them on one shared core, with the one
failure below.

- **A node whose log was blocked never exited.** It voted, as promised, but its last empty write to standard error
  waited behind the log. Mended in `3f05b4e`.
- Holding every `pread` froze a node entirely. That was the probe's fault: Go's scheduler reads its share of the
  processor in the same way, from no disk.
- One probe failed once, when a node that had lost its disk could not tell the last decision by itself. As far as we can
  tell only that disk had known that the slot was decided, and the others held votes. Nothing promises more, so the
  probe now asks with a majority. A second reader found that replacement too weak, since a slot that was forgotten
  would also let its old proposal win. So it now counts the node's records, reads each slot, and has a rival lose.
- The probe of groups without a majority fails on `3629457`, which had that bug.

### Second readings

Every change to a test, a workload, a job or the service since `241a7a3` was read. We found no way to lose a vote or to
give a wrong answer.

| the change | as strict as before? |
|---|---|
| Admission's tests have two limits and a closed loop of 1,000 calls again, as at `6a7f34e` | Stricter. The last audit had not noticed that the loop was halved. |
| A new test that kills a start half way was given 20 records in place of 1,200 | No. Few kills could fall between two tables. Restored in `6d34d6b`. |
| Bits are flipped in a certificate that is always the same, as well as in one that is not | Yes. |
| The one-way cut between two links heals at once, and also after 3 s | Stricter. |
| Ballots on slow disks are counted with no other cluster in the process, and once no node is suspected | The limit, load and timing are the same. The test has quieter surroundings. |
| A stand-in numbers its pings; a test of repair waits for its first refill; a planted bug follows its file | Yes. |

### What it published

This was the result for `9c82caa`, as docs/promises.md gave it. The names of tests are those of that time.

- **No audit's record has held a wrong answer or a lost decision.**
- **The times of promise 4 are [not always kept](#what-it-missed).** On two-core machines at the peak over HTTPS, the
  main round refused 751 of 25.7 million requests that were owed an answer. When a frozen majority woke, up to 180,000
  were refused or late. **So this audit is not clean.**

Five machines of two cores served with TLS on. Others offered *the peak*: 3,000 new slots a second, with rivals, retries
and reads. Of the calls, 55% went over HTTP, 25% through the Go client, 15% over gRPC and 5% in batches. Every request
and answer was recorded, and the record was judged against the promises.

- **The round** takes 17 minutes. Nodes are killed, up to all five at a time, and frozen, up to two. Links are cut both
  ways, one way, around a bridge and into three parts. Power is lost nine times, seven of them on all five machines, six
  of those on slowed or nearly hung disks. Disks are emptied, restored, damaged, filled, hung and rolled back with their
  machine. A node starts on a hung disk. Clocks jump a day ahead and half an hour back. One machine is destroyed and
  replaced.
- **Four shorter schedules** each repeat one kind of fault.
- **The probes** are 45 stories told to the built binary from outside. All passed:
  `go test -count=1 -tags long ./test/claims -args -idle`.

| record | decisions | wrong or lost | owed an answer, and late or refused |
|---|---|---|---|
| the round | 2,850,540 | 0 | **751** of 25.7 million |
| twelve losses of power | 546,936 | 0 | 0 of 4.3 million |
| data directories copied or moved, and then a loss of power | 367,889 | 0 | 0 of 3.2 million |
| a majority frozen for 6 s, three times | 253,813 | 0 | **10,882** of 2.1 million |
| a majority frozen for 8, 20 and 30 s | 282,128 | 0 | **404,997** of 2.8 million |

### Its counts

The counts are those of the round. It made 11.0 million calls, and all were sent. With no fault the servers were 56 to
67% busy.

| promise | guarded by | judged | broken |
|---|---|---|---|
| 1. Every answer for a slot is the same, for ever | the [complete searches](../docs/checker.md#what-is-proved); `verdict chaos`; `test/amnesia_test.go`, `test/crash_test.go` | 25,363,857 | 0 |
| Exactly one proposal wins, and wins again on a retry | the same; `test/race_test.go` | 9,809,296 | 0 |
| Nothing confirmed is lost: every node reads it back | the same; the [simulation](../docs/checker.md#simulation) | 14,252,700 | 0 |
| 2. The decided value was proposed for that slot | the searches; `verdict chaos` | 2,850,540 | 0 |
| 3. "Undecided" is never said once anyone was told | the searches with reads; Porcupine in `verdict chaos` | 1,863,570 | 0 |
| 4. A majority that is up for 5 s answers within 2 s | `verdict chaos`; `verdict check --progress`, [complete at small sizes](../docs/checker.md#progress) | 25,686,718 | **751** |
| A minority refuses rather than guesses | `verdict chaos`; `TestTwoNodesOfFiveRefuseUntilAThirdReturns` | 516,340 | 0 |
| A running node answers or refuses within 2 s | the same; `TestInAnOutageACrowdIsRefusedAtOnceAndServedAsSoonAsItEnds` | 24,466,032 | **22** |
| 5. A violation replays deterministically | `TestAPlainCheckFindsEveryBug`, `check/trace` | one planted bug's trace, five times, and once on sound code | 0 |

About two thirds of the answers that were timed are those of the reading back, after the faults. Whenever a majority
returned in the round, its last refusal came within 3.5 s of the 5 allowed.

**The audit can fail.** A build from before [copied files were flushed](flushing-what-was-found.md) lost
three disks in either half of the schedule with copies. And on `d0cc3f8`, a build that confirms a vote before it is
durable lost or changed 288 decisions in the twelve losses of power, and gave slots two winners.

Those who wrote the code ran these. They are no part of the audit, and the first two are in plain text.

| test | commit | faults | outcome |
|---|---|---|---|
| `verdict chaos --duration 30m --rate 3000`, seeds 1001 (HTTP) and 1002 (the Go client) | `fe4c2cb` | 4,239 | No promise broken in 10.8 million decisions. 7,299 requests could not be sent, none of them owed an answer. |
| `verdict chaos`, 204 seeds ([journal](fault-testing.md)) | `fe4c2cb` | 9,384 | No promise broken. |
| [Fifty machines](earlier-designs-on-separate-machines.md#on-fifty-machines) with 72 million slots | `d0cc3f8` | 111 | No promise broken in 4.1 million requests. |

### What it missed

All of this concerns promise 4 alone. Requests were refused or late when they should have been answered, and none got a
wrong answer. Nearly all of it happened on nodes that had run out of processor time. Over HTTPS that comes easily:
callers that are kept waiting each open a connection, and the handshakes take the time that the answers need. So give
nodes more than two cores for such a load, [give up on a node](../docs/clients.md#writing-your-own-client) after 3 s, and use
the Go client where you can.

#### In the round

- **As two nodes rebooted, one of the three others answered `429` to 749 requests** within 0.7 s. It had no idle time
  then. Five such reboots in a shorter trial, with a smaller store, broke nothing. [The cause is not
  established.](#two-that-reboot)
- Two more got `429` at a healthy node, just after another had woken from a freeze.
- 22 requests were answered or refused after 2.0 to 2.1 s: four as a majority came back, and 18 while all five disks
  nearly hung.

Three rounds on `d0cc3f8` and just before it were clean, on servers that were 47 to 65% busy.

#### A majority that wakes from a freeze

No request should be refused from 5 s after three frozen nodes wake. After freezes of 6 s, 10,882 were, until 6.1 s
after the waking, and 2,422 were neither answered nor refused in 2 s. The recorders also had no socket for 7,950
requests. Longer freezes were tried with more recorders, which sent everything. Each row is one run.

| servers | callers wait for a node | missed after 8 s | after 20 s | after 30 s | the last miss began |
|---|---|---|---|---|---|
| two cores, 63 to 66% busy with no fault | 10 s | 75,559 | 179,594 | 149,844 | 14.3 s after the waking |
| the same machines | 3 s | 6,606 | 13,422 | 1,187 | 9.6 s |
| two quicker cores, 40 to 54% busy, on `0981198` | 10 s | 0 | 10,850 | 5,968 | 6.2 s |
| **four cores** | 10 s | 0 | 0 | 0 | |

On the slower machines the Go client's calls were late too, and so were the refusals: with callers that wait 10 s,
47,047 requests were neither answered nor refused in 2 s. `/readyz` failed 20 times when it should not have. The cluster
recovered by itself each time.

**The run on four cores was not wholly clean either.** As the nodes woke from 20 s, 207 answers of the two that had
stayed up took 2.0 to 2.4 s. All were at one of four recorders, which was itself over a second behind just then. Larger
machines were not tried.

#### Slowed machines

The round was also played with a fifth of each server's cores taken away. That was on `0981198`, which differs from this
commit in when a node with TLS sheds load, and it was not repeated. Of 25.7 million answers that were owed, **184 were
missed:**

- 81 took up to 2.5 s, at a healthy node, just after another had woken from a freeze. Its host was taking a further
  third of its time.
- 103 got `429` as two nodes rebooted, at the same moment as in the round.

Six more took just over 2 s while all five disks nearly hung.

#### Found by those who wrote the code

The audit did not repeat these. They were measured on this commit or earlier ones, and nothing since is known to mend
them.

- **Slow disks or links.** Promise 4 names no speed, but it holds only while a majority is [quick
  enough](../docs/promises.md#how-slow-is-still-up): flushes of up to 250 ms, or of 200 ms over round trips of 100. At 450 ms
  with a node down, one or two calls in a run are refused. Over HTTPS, a sudden 450 ms at the peak left 800 to 20,000
  requests late or refused in each of three runs (`verdict chaos slow-disks --tls`, on eight shared cores).
- **Slow two-core machines, at the peak over HTTPS** ([journal](handshake-storms.md#what-the-third-design-kept)). A
  majority that was cut off for 12 s, from its clients too, had not recovered 9 s after the cut healed. `185cede` missed
  the times with only two nodes frozen.
- **A surge over HTTP/1.1 with TLS** ([journal](handshake-storms.md#what-remains)). Four times the peak is all
  that nodes of one core can serve in that protocol, so some runs have late proposals, and on slower cores tens of thousands.
- **Twice capacity, with callers that give up after 1 s.** Over HTTP/1.1 next to nothing is served. Over HTTP/2 nodes with a
  core each keep serving, but five that shared two cores did not, and had not recovered 4 s after the end.
- **Above the peak,** on two-core machines with TLS ([journal](coming-back.md#where-it-stood)). At 3,600
  decisions a second neither of two runs was clean, with some hundreds of requests taking up to 2.8 s. At 3,800 and
  4,500, killing two nodes twice set off a collapse of over a minute. That did not recur in two later trials, and [one
  cause](handshake-storms.md#the-collapse) is mended.

A machine that loses power closes no connection, so a request that it held waits until its client notices. The recorder
does so after 4 s, and does not count that as a breach.

Its limits were these. The record under the peak was of five nodes; groups of three, and six and seven nodes, were judged only at 300
slots a second, on one machine. Machines of the same size differed so much that one commit missed 16,818 answers on one set, and 575,459
on another. Its two exports had 2.6 million lines.

## One recorder and one judge

**The problem.** The audit had a recorder and a judge of its own, so that it could not share a mistake with `verdict chaos`.
That cost 2,080 lines, and each judge had rules that the other lacked. The runs that CI and the simulator make by the thousand
were held to fewer rules than the few on real machines, and those could not judge more than one group.

**The options.** The audit's judge steps through time in ticks of 10 ms over every subset of at most eight nodes, in one group. The
lab's works in spans, for each group, and serves the simulator. Teaching the first about groups meant rewriting it, so the second stayed.
What is lost is the independence: a mistake in the one judge now goes unseen by a second. Its tests are what stands against that.

| where they differed | the lab | the audit | now |
|---|---|---|---|
| begun before the majority had settled, and refused after | allowed | a breach | a breach |
| refused in the last 2 s before the next fault | a breach | not judged | a breach |
| a waiting read's deadline, if it began before the majority had settled | 2 s after the later of the two | its whole wait later | the lab's |
| a node that has run for 5 s breaks a connection | only if it owed an answer | a breach | a breach |
| "undecided" before a read's wait is over | not judged | a breach | a breach |
| the type, media type and caching of an error | not judged | judged | judged |
| the Go client gives up before its context ends | a refusal | a breach of the contract | the audit's |
| a rebooted or emptied node counts | when it says that it is ready | by deadlines of 7 s and a minute; at once with four of five | whichever comes first |
| a disk that was full counts | when it says that it is ready | once it has room | once it has room |
| a slow disk | excused its votes | excused nothing, and was played up to 150 ms | excuses nothing up to 150 ms |
| "undecided" from one node that hears nobody, or from the Go client with no majority anywhere | missed | a breach | a breach |
| linearizability | Porcupine | two rules that amount to it | Porcupine |
| reading back | from a slot's holders, on a cluster of somebody else's | from every node, in batches | from every node, in batches |
| winners ask again at the end | the probes' | all that have a key | both |
| a member that is down at the end, or stops listening unasked | a breach | allowed, or seen only by its requests | a breach |
| a stall of the recording machine | excuses deadlines | excuses nothing | excuses them only if the nodes share that machine, and never in a `--record` |
| the first 5 s of a record, and the reading back | no deadlines | deadlines | deadlines, but not on a cluster that the run starts |
| `/readyz`, an export, a request that could not be sent | not judged, or only if an answer was owed | judged | judged, but not on a cluster that the run starts |

Three things are not as strict as the audit's were. While a seat changes hands, the old and the new node both count as absent, where the audit took
any three of six nodes for a majority. Faults are timed by each machine's clock and widened by 0.1 s, where a server on each recorder timed them. And
a recorder no longer says how late it began a call: waits count from the real start.

**That it catches what either did.** The lab's bad histories stay in `history_test.go`, where one that was allowed is now a breach. The audit's
are in `judge_test.go`, and pass through record files and a fault log. Only its test of a missing read-back did not move, since the recorder now
judges that as it goes: `TestARunningClusterThatLosesItsDisksIsFoundOut`. The audit's planted bugs, which take real losses of power, were not played again.

**What the stricter rules found.** One of the simulator's first 1,500 seeds, number 40. All three nodes rebooted, and comparing their disks took 6.8 s,
so a read was refused just as an answer fell due. That seed shrinks the journal to two entries and a connection's window to 1 KiB, and passes
with the five constants that matter as they are shipped. So the simulator holds nodes to the deadlines for catching up only in runs that change no
constant, and otherwise takes their word, as it did before. After a reboot of all nodes, promise 4 does depend on how fast they can compare.

**What was left alone.** `verdict bench` still checks answers as they arrive, with `ledger.go`. It keeps two hashes for each slot and no requests,
which lets it run to tens of millions of slots and against other systems. It judges no history, so it is not a second judge of them.

## A hostile reading

No run under load had held a wrong answer, and reading had found two. So somebody who had written none of it read the
core, the node, the store, the Go client and the proxy against the claims of the pages, at `04cfc63`. Each finding has a
test that fails without its fix.

| the claim | what happened | now |
|---|---|---|
| `accept-loss` copies every replica in reach to its end | It counted copies that had ended **before** the command. Two disks were emptied and a third damaged, with 400,000 slots on only those three. One node copied the third while that was still empty, and was paused while it salvaged. The operator waited for "salvaged records", as told, and was promised that the node would "do without none". A rival then won a decided slot, on real processes. A survivor that was copied on a wrong `--data` and then stopped was passed over too, and not named. | The command begins a new incarnation, so only later pages count. It names every node out of reach, and the log line waits for the flush. |
| a node that finds its rollback counter never takes an empty directory for a new cluster | Three empty disks without counters outvoted two with them. A node that had just logged "it is empty, and was not before" gave a second `201`, on real processes. | A group forms only if no seat is known to have forgotten. The price is `accept-loss` for a disk that is lost before the group first forms. |
| `ErrDenied`, and the proxy's `403`, mean that nothing has changed | With the proposal at a frozen home and new connections denied, the call tested "was it sent?" before it had counted the attempt in flight. | The outcome is unknown. |
| after an error of `Propose`, `Once` has not run the action | A superseded owner whose context had ended got an error that wrapped `ErrUnavailable`. | It wraps only the context's error. |
| an import that exits 0 has decided every line | With endpoints of two clusters, as during a move, a batch that failed over was confirmed by the old one. | It stops, as an export does. |
| conflicting decisions meet within some ten seconds | By repair's budgets, only if the replicas differ in little else. We did not measure this. | The page says so. |

**Nothing was found** in the store's write cache, filter and pins, in cursors and sketches, in how "unreachable" reaches a
catch-up, in changes of home, in merging and settling conflicts, in forwarding's and the client's ids, in the notice of a
dropped round, or in the completeness of listings and exports. That is a reading, not a proof. The Node and Java packages
were not read.

**Left.** A node that has not been given `accept-loss` goes on advising it while another's is taking effect, though waiting
would do. The Go client's `List` does not check that its endpoint is of the cluster that its other calls reach.

**Wrong guesses.** The first two attempts to show the early copy failed: unpaused, the copy kept up with the salvage, and a
node that starts meanwhile makes all copies begin again. The first fix began anew at every command, so a script that repeated
it starved the copy; two existing tests showed that. As before, the holes were not in the clever parts. Both were evidence
that was true once, or of most, and was taken to be true now, or of all.

## The sixth audit

A sixth person used the one recorder and judge, on stores of five million slots, with every kind of client. `9979e3d` is the commit
audited. Every run is here. **None held a wrong answer, and none was clean.**

| run | servers | commit | requests | decisions | owed, and not answered in time | neither answered nor refused in 2 s | the packages' owed calls, missed |
|---|---|---|---|---|---|---|---|
| 1 | five of two cores | `eae8b1a` | 9,676,592 | 218,627 | **678,767** of 1,049,495 | 2,415,421 | 4,359 of 9,381 |
| 2 | the same | `c581ebf` | 12,416,966 | 328,793 | **8,970,705** of 10,077,432 | 2,900,057 | 50,895 of 88,275 |
| 3 | six of two cores; a lost region, a lost machine | `c581ebf` | 5,355,850 | 211,417 | **3,760,318** of 4,391,853 | 802,982 | 22,219 of 43,770 |
| 4 | five of four cores | `9979e3d` | 4,962,275 | 1,140,213 | **14,525** of 2,894,866 | 16,524 | 0 |
| 5 | those of run 3; the replacement | `9979e3d` | 1,609,693 | 414,484 | **31,631** of 1,322,411 | 12,255 | 317 of 25,543 |
| 6 | those of run 2 | `9979e3d` | 12,091,524 | 376,075 | **8,626,757** of 9,824,905 | 2,877,153 | 48,581 of 87,189 |
| 7 | those of run 5; the lost region | `9979e3d` | 1,200,104 | 343,419 | **8,910** of 1,107,276 | 7,356 | 0 |

`/readyz` was wrongly not `200` 850, 3, 891 and 5 times in runs 2, 5, 6 and 7. Every request was sent. In runs 2 and 4 to 7 every decision was read back from
every node. The 5,040,000 stored slots were read back after runs 2, 3, 4, 6 and 7, with none missing or wrong.

**The load** was `verdict chaos --clients all` at 3,000 slots a second in all, from eight processes, or four for the six nodes. Each process adds its
own probes, so this is more than the peak. [packages.py](../audit/packages.py) added 40 contested slots a second. With no fault the servers of
two cores were 60 to 80% busy, and their hosts took up to 15% more; the fifth audit's were 56 to 67% busy. The network's tunnel used 0.3 of a core
on each under overload. Those of four cores were 40 to 48% busy.

**Can the judge fail?** Into a clean record we put, in turn: another value, a second winner, a winner that loses, a late "undecided", a value that
nobody proposed, an answer after 2.04 s, a `429`, and a garbled answer. We also took a line out of an export. It rejected all nine, each under the right promise, and
passed a harmless addition. The figures come from a build that also prints each breach, and for runs 2 to 7 leaves out the table of waits.

### The schedules

| second | five nodes: runs 2, 4 and 6 |
|---|---|
| 10 | One is frozen for 6 s. |
| 26, 38, 50, 59 | Two are cut off; two are mute; the five are cut into three parts; all heals. |
| 72, 86, 108 | One, three and all five lose power, for 3 to 5 s. |
| 130 | All disks are held to 10 operations a second, and all lose power 7 s later. Four boot at 142, and the fifth at 164. |
| 176, 209 | Three are frozen for 8 s, and three for 20 s. |
| 256 | Two are killed. The other three decide for 10 s, two of those are rolled back whole by 40 s, and all five start. |
| when those are ready | One is killed and one frozen for 8 s, so that both are needed. Then one gets an old disk, and one an empty disk, whose copy is interrupted. |
| when those are ready | Two others are killed for 8 s. |

Runs 2 and 6 ended at the first wait, since no `/readyz` was to be had for 200 s. The six nodes stood in three regions, 30, 60 and 80 ms apart, with
half of the load homed in the callers' region and half in the next. That one was cut off from everybody, lost power, and booted 27 s later. Its prefixes were
moved away meanwhile, and back afterwards. Then a machine was destroyed and replaced, two were killed, and a third was frozen for 6 s.

**Run 1's schedule was wrong.** It had the disks first, and took a third 42 s after two had been rolled back, before they were ready. So 119 groups
stopped for good, as [failures.md](../docs/failures.md#a-group-waits-after-reboots) says that they will, and nothing was owed from then on or read back. The later runs have
the same faults, with the disks last and each waiting for `/readyz`. Nobody else has checked that change.

Run 3 was ended by hand after three minutes of collapse, in which `node replace` had given up with a `503`. A second signal then killed its recorders
as they read back. For runs 1 and 3 the record's last line was therefore written by hand. Runs 5 and 7 are run 3's faults in two parts, which is easier on the
service than one, and `node replace` was given 300 s in place of 5.

The six-node runs of `9979e3d` were easier than that of `c581ebf` in two more ways. No node was added under load, and the three
failures came only after the replacement had ended. So failures during a replacement were not audited on that commit.

### The collapse

It began with the first two kills and rollbacks in run 1, the cut into three in run 2, the return of the lost region in run 3, and the majority's loss of
power in run 6. All cores were then full, and the queue of connections too. Nodes had 3,000 to 7,000 goroutines, took each other for down, and refused
nearly everything after 1.5 s; the status showed five to ten decisions a second. No node passed 790 MiB or exited. Run 3 decided again some 25 s after the load had ended.

The audit did not establish the cause, which [was found later](admission.md#the-collapse-on-two-cores). One profile had no peak: 15% in reading from peers, 15% in serving requests, and 13% in the timers of open slots. In one dump
2,014 goroutines waited for a group's lock. Refusing at once when a majority is known to be missing (`8ac1685`) came between `c581ebf` and `9979e3d`. After it
run 6 survived the cuts and run 7 the region's return, but each is one run. The fifth audit's round did not collapse. It had quicker machines, a smaller store
and two recorders, and we did not play `9c82caa` here, so **we cannot say whether this is a regression.**

### What else was measured

- **Catching up.** In run 1 an old disk got about 9,000 records a second, and an empty one 16,000: 1.8 of 5.3 million in two minutes. Two that were rolled back
  voted in 85 and 57 of 200 groups after 42 s. In runs 2 and 6 they took about 50 s. In run 4 they took 6 s, the old disk 17 and the empty one 27.
  Run 5's new node had its 4.7 million after 76 s, and no request was missed meanwhile.
- **Freezes, on four cores.** After 8 s, 361 owed requests were missed, the last ending 8.1 s after the waking. After 20 s it was 14,164 and 10.4 s. All were at woken
  nodes; the Go client, the proxy and the packages missed none. The fifth audit missed none on four cores. A single woken node was late 53 and 138 times.
- **`home set`** took at most 1.3 s with all up. With a region lost it took 20 to 29 s, and ended after the region's return; the command's first two endpoints were the silent ones.
  With no load, those nodes killed and a live endpoint, it took 0.2 s.
- **An export** of 6,205,125 decisions took 268 s on four cores, and was complete and right. Across regions it made about 4,000 a second, and we gave those up, and the one of run 2.
- A `503` advised starting another node while all five were up. That is mended in `b5de5c7`.

**Wrong guesses.** That run 1 was stuck after a loss of power, and then that copying was simply slow. The first was the schedule, and the second a
symptom: the cluster had already collapsed, which only the judged record showed.

### The sixth audit's totals

These were published for runs 4 to 7 together: 2,440,236 slots, 4,392,935 tests of the one winner and 12,128,858 reads, with none wrong. Of 15,149,458 requests that were
owed an answer 8,681,823 were missed, and a running node took over 2 s for 2,913,288 of 12,211,316. All 71 probes and stories of the packages passed at `eae8b1a`.
On four cores a single woken node took up to 5 s. On six nodes, calls were late or refused for 21 s as the lost region returned, and 231 took up to 2.9 s as it went.
With three nodes down, groups that still had a majority missed calls too, until 22 s after the return, just after the load had ended.

## The seventh audit

A seventh person repeated the sixth audit on `ca07c5e`, after [the cause of its collapse](admission.md#the-collapse-on-two-cores) had been removed. Each run was made once, and every run is
here. **None held a wrong answer, none collapsed, and none was clean.**

| run | servers | requests | decisions | owed, and not answered in time | the sixth audit's | neither answered nor refused in 2 s | the packages' owed calls, missed |
|---|---|---|---|---|---|---|---|
| 1 | five of two cores | 6,946,970 | 1,634,975 | **118,867** of 4,824,948 | 8,626,757 of 9,824,905 | 87,163 of 4,257,051 | 0 of 80,834 |
| 2 | six of two cores, in three regions | 3,827,851 | 982,338 | **9,429** of 2,946,415 | 40,541 of 2,429,687, in two runs | 8,373 of 2,241,955 | 10 of 54,340 |
| 3 | five of four cores | 6,188,319 | 1,459,487 | **5,538** of 3,982,376 | 14,525 of 2,894,866 | 8,906 of 3,716,587 | 0 of 69,643 |

Every request was sent, every decision was read back from every node, and each cluster's 5,040,000 stored slots were read back. `/readyz` was wrongly not `200` 381 times
in run 1, from 8 s after the longest freeze. No node exited, and none of those running at the end had passed 520 MiB. An export of 6,707,654 decisions after run 1 took four minutes, and was complete and right.

**The load and the limits** were the sixth audit's. The judge had been changed since, in what it owes while a fifth node holds rebooted ones back. So each record was also judged by
`9979e3d`, built to print each breach. Both gave the same counts.

**The schedules** were rebuilt from [the table above](#the-schedules), with 40 s more of load before the first fault. Run 1 played all of it, which no run on two cores had. Up to 25 s passed
between a `/readyz` and the faults that waited for it. Run 2 had the lost region and the replacement in one record. While the new node copied, two others were killed for 14 s and a third frozen for 6 s, and then the new node was killed
and started again. Three failed in that way once more afterwards. No node was added but by replacing. Until the new node started, a seventh of the requests to single nodes found nobody there, and were not owed an answer.
The stores of runs 1 and 2 were filled by `03d8c39`.

The machines were not the sixth audit's, and we did not play the old commit on them. With no fault, run 1's were 71 to 74% busy and their hosts took 4 to 7% more; run 3's were 40 to 47% busy.
In run 2 the host at times took about 40% of one node.

### What was missed

*Until* counts from the waking or return to the end of the last miss. Batches travel in HTTP/1.1, and count as that.

| after | run | missed | until | who, and how |
|---|---|---|---|---|
| one frozen for 6 s | 1 | 2,282 | 11 s | HTTP/1.1 at that node: 1,726 late, 531 never answered, 25 refused |
| cuts; loss of power to one, three and five | 1, 3 | 0 | | |
| all lose power on hung disks, and four boot | 1 | 216 | 6 s | the proxy: 208 `429`s and 8 `503`s |
| three frozen for 8 s | 1 | 13,627 | 14 s | HTTP/1.1 at those nodes: 5,644 late, 7,983 never answered |
| | 3 | 1 | 19 s | a batch took 2.1 s |
| three frozen for 20 s | 1 | 97,280 | 28 s | HTTP/1.1: 10,787 late, 58,482 never answered, 1,579 cut off. HTTP/2 and gRPC: 18,026 `429`s, 7,183 late. The Go client 1,046, the proxy 177. 6,851 were at a node that had not been frozen |
| | 3 | 5,537 | 10 s | HTTP/1.1 at those nodes: 4,263 late, 1,274 never answered |
| two killed, 27 s after that waking | 1 | 1,328 | | every kind but the Go client, from 4 to 7 s after the kill: 1,185 `429`s, 143 `503`s |
| all five start, two of them rolled back | 1 | 227 | 15 s | HTTP/1.1, up to 4.3 s |
| one killed and one frozen for 8 s | 1 | 3,624 | 11 s | HTTP/1.1 at the frozen one: 1,489 late, 2,135 never answered |
| an old and an empty disk | 1 | 17 | | HTTP/1.1, up to 2.4 s |
| two killed for 8 s | 1 | 266 | 4 s | HTTP/1.1 at a node that had stayed up, up to 2.7 s |
| a region is lost | 2 | 0 | | |
| it returns | 2 | 2,792 | 10 s | HTTP/1.1 at two nodes of the other regions, up to 8.5 s |
| two killed and one frozen, during the replacement | 2 | 1,394 | 13 s | 1,171 in HTTP/1.1 at the frozen one; 201 `429`s, 146 of them at the new node; the Go client 15 and the proxy 7 more |
| the same, after it | 2 | 5,243 | 16 s | 5,050 in HTTP/1.1 at the frozen one, and 193 `429`s elsewhere. The packages' ten took up to 3.1 s |

Run 3 missed nothing after its other faults. So 98% of run 1's misses followed a freeze, and 79% of all spoke HTTP/1.1. **The causes, as far as the record shows:**

- **Connections that wait for a woken node.** Those callers timed out in dialling or waiting while HTTP/2 at the same node was answered, which fits [the crowd of handshakes](admission.md#what-remains).
  After 20 s, the other kinds were served again 11 s after the waking, and HTTP/1.1 only as the next fault began.
- **A bare majority of two-core nodes has nothing to spare.** It sheds calls for a second or three when it takes over the load of two others.
- **The region's return** began with the healing of the cut, before its nodes had booted. We infer that the callers who had waited there were reset together, and dialled the others at once. That was not traced.

### With no fault, and catching up

A proposal's p50 and p99 in ms, over 39 s before the first fault (24 s in run 2, where half of the slots had their home 30 ms away, and callers in HTTP asked every region alike):

| run | Go client | proxy | HTTP/1.1 | batches | HTTP/2 | gRPC | the packages |
|---|---|---|---|---|---|---|---|
| 1 | 11.5, 50 | 12.2, 50 | 17.3, 66 | 17.6, 67 | 19.2, 80 | 19.4, 82 | 19 to 21, 68 to 71 |
| 2 | 47, 99 | 50, 99 | 81, 238 | 82, 241 | 83, 243 | 83, 241 | 68 to 73, 200 to 208 |
| 3 | 7.3, 20 | 8.0, 21 | 10.4, 25 | 10.7, 25 | 10.9, 26 | 11.2, 26 | 11 to 12, 21 to 22 |

On two cores the machines that were rolled back were ready after 15 and 16 s, and the old disk after 25. The empty one had 6.4 million records 77 s after its copy was interrupted, 83 s in all, which
is more than the minute that `verdict chaos` allows on its own small stores. On four cores those took 5, 5 and 34 s, where the sixth audit saw 6, 17 and 27. After a loss of power the nodes were ready in 1 to 5 s.
The replacement took 86 s through its failures, and `home set` 0.3 to 0.8 s, also with the region lost.

**Not repeated:** the probes, the packages' suite, the falsified records and promise 5.
