# A run of slots as the unit of work

Runs take a decision from 51 µs to about 37. **The aim was 25, and it was missed.** The design comes first, then [what it gained](#what-it-gained), and then [a second pass](#the-second-pass).

## The problem

Flat out, a decision costs five nodes 51 µs, against a floor of about 10. Each slot has its own message, step, timer, reply, mark and two
log records at each node. This is a profile of 0.3.0 under `verdict bench flat-random --go-client --tls`, with five nodes on three shared cores. Its shares are scaled to 51 µs.

| | % | µs a decision |
|---|--:|--:|
| receiving Accept, Accepted and Mark, with their prefetching and the tables' filters | 33 | 16.8 |
| beginning the round at the home | 8 | 3.9 |
| encoding and applying commits, and releasing their votes | 16 | 8.2 |
| the log's write and sync | 3 | 1.6 |
| checkpoints; digests; scrubbing and comparing | 9; 6; 3 | 9.3 |
| sockets and TLS | 7 | 3.6 |
| the client's stream, the gate, calls, and the runtime | 15 | 7.6 |

The first three rows are the protocol's path: 29 µs, or 5 at a follower and 9 at the home. No function has over 8%. A `Message` takes 440 bytes, a `Write` 352
and a `Record` 168, and each is built, compared and copied several times for every slot. A mark reads its vote back from the store and decodes it, only to encode it again.

With 200 groups, a run of 100 slots has half a slot for each group. So nothing can be shared within a group, and each slot must become cheap by itself.

## The rule

**A run does just what its slots' single messages would.** There are three new messages, and each is a set of today's:

| message | holds | stands for |
|---|---|---|
| run | an id; for each slot its group, the stamp of the home's epoch, its name, the home ballot and the proposal | an Accept for each slot |
| votes | the id, and one bit for each slot | an Accepted for each bit, in the epoch that the slot's stamp names |
| marks | the same | a Mark for each bit |

A run holds the new slots of one home, from all groups that have the same five nodes. Its id is random, and has the time's nanosecond in it, since a machine that is resumed from a snapshot would repeat a count.

A replica keeps a slot *in its run* only in the plainest case. The replica votes, no header or marker waits for a flush, its epoch has the slot's stamp, no seal, floor or newer homes forbid the
ballot, it has no record of the slot, and no request waits for it. It then keeps a few bytes: where the slot is in the run, whether it is a vote or a decision, how much of that is flushed, and at the home the seats
that have voted. It decodes nothing and allocates nothing.

Any other slot is an **exception**. The receiver makes the single message that the slot stands for, and handles it as today. The slot's bit is then missing from the votes, and its reply is a single message too.

One function takes a slot **out of its run**, and leaves precisely the state that single messages would have left: a write in the waiting or flushing batch, the vote that waits for it, and at the home a question with its round.
Whatever would change the slot calls that function first. So do a change of epoch, of header or of markers, for all slots. That keeps every other rule of the core as it is:

| | how it sees a vote that is in a run |
|---|---|
| `record` | It makes the record from the run's bytes. |
| the flush gate | The vote is part of the replica's batch, and `EndFlush` releases its bit. A replica that is stopped before then releases none. |
| fences and epochs | No slot stays in a run across a change of epoch. Bits that come later become single votes of the old epoch, which are struck out or counted as today. |
| the homes' promise, the floor, seals | They are checked when the vote is cast. Raising one takes all slots out, and their votes go to the disk no later than it does. |
| pages, digests, the change log, the feed, exports, checkpoints | They read the store, which holds the same records and changes as after single messages. |
| other ballots, timeouts, cancellations | The slot leaves its run at that replica, and goes on in the same ballot with the votes that it has. Its mark is still a bit, unless the round has asked again. |

Bits were chosen over a list of exceptions. Groups flush apart, and may stop or change epoch apart, so "all but these" would have to wait for every group and know about each. A bit that is set is one message that the core has released.

## Three designs

1. **Runs on the wire only.** The receiver turns each slot into today's message. That saves the codec and some bytes, which are under a tenth of the profile.
2. **A few bytes for each slot in its group's replica,** as above. The store keeps its tables of recent records by group.
3. **One index for the whole node.** A vote stays in the run's bytes until a checkpoint, a mark sets one flag, and no group is visited.

A mock of a follower's bookkeeping compared the last two. It had 200 groups, runs of 100 slots of 130 bytes, five runs to a flush, and no filters, disk or prefetching. Each cell has two runs.

| ns a slot, with so much other memory touched between steps | none | 256 KiB | 1 MiB |
|---|--:|--:|--:|
| 2, by group | 452, 522 | 595, 746 | 930, 1,030 |
| 3, one index | 145, 157 | 165, 169 | 221, 239 |

So the third could save a further 1.5 to 4 µs a decision, less what prefetching gains for the second, and less its own locking, which the mock lacks. Its price is high. A vote would be durable without being in its group's change log.
Pages, summaries, scans, bookmarks, shipments, erasures and checkpoints would each have to find it, and each of those is [trusted code](../docs/architecture.md#what-is-trusted) that the checker does not run. Every single
message would need a lock of the whole node, to ask the index. **The second is chosen,** since it gets most of the gain with one rule that the checker can drive. The store may later apply commits to its groups lazily, behind the same interface.

## The budget

These were the estimates before anything was built.

| ns a slot | follower | home | today, follower |
|---|--:|--:|--:|
| reading the run, or making it | 60 | 150 | |
| the replica's check and vote | 120 | 250 | |
| the recent records and the filters say that the slot is new | 350 | 350 | |
| counting votes, and answering | | 350 | |
| the mark | 60 | | |
| both flushes at the replica | 110 | 110 | |
| encoding and applying both writes | 400 | 400 | |
| **the protocol's path** | **1,100** | **1,600** | 5,000 |

That is 6 µs in place of 29. Fewer bytes and less garbage should save 3 more, which gives 25. Checkpoints and digests are then the largest part.

## The log

A vote is logged from the run's bytes, as today's `OpNew`. A decision is still logged whole, because [a salvage must find it when its vote is damaged](bugs/salvage-of-a-damaged-vote.md), and that was measured to cost 2% at most.
In memory it shares the vote's bytes. So runs need no new format and no migration, and a log does not show whether a slot came in a run.
A format with one record for a run and one for its marks is worth having only with the third design. Its marks would have to repeat the run, or rest on it for two seconds at most, as large decisions do.

## Timers and flow

A run has one timer, at its home, and its slots have none. A follower has one for all its runs. Nothing is sent again while the connections hold. When one breaks, when the group cannot decide, or after `Patience`, the slots that are still open leave the run and are retried as today.
A run has at most 256 slots and 32 KiB, and no large value. Both ends forget it when all its slots are decided, or after the deadline of a call. Marks for a run that a node never got are lost, and copying brings those decisions.

The open runs of a home are its open work, and the time from a run to a node's votes is that node's delay. Flow control can bound the first and measure the second. Votes are not cumulative, so no message depends on an earlier one.

## A cluster with nodes of 0.3.0

A node says in its hello that it reads runs. A home uses a run only if every other holder that is up has said so, and has shown the home's epoch. Otherwise its slots take today's path.
Since a run is only a set of today's messages, the two may be mixed freely, and the protocol's number stays.

## What it gained

All runs are `verdict bench … --deployed`, of 8 or 10 s, on a machine of 32 cores with nothing else on it. Its speed drifted by a quarter within minutes, so compare figures of one turn. In the runs in turn, no answer was wrong and no call was missed.

| the build as it is, in three turns | 0.3.0 | with runs |
|---|---|---|
| `flat-random --go-client`, thousand a second | 93, 104, 99 | 132, 130, 151 |
| the same, with a node dead | 91, 83, 90 | 104, 109, 117 |
| `regions`: p99, ms | 34.7, 35.6, 34.5 | 34.5, 35.1, 34.7 |
| `peak-wipe`: p99, ms | 23, 23, 23 | 9.6, 9.6, 8.1 |

Release 0.3.0 lacks other changes too, so the gain in `peak-wipe` need not be that of runs. Each step was also measured by itself:

| `flat-random --go-client`, thousand a second | turn 1 | turn 2 | turn 3 |
|---|--:|--:|--:|
| 0.3.0 | 81 | 91 | 101 |
| the build before runs | 87 | 92 | 103 |
| runs in the core and on the wire; the store still gets decoded writes | 93 | 122 | 118 |
| and the log takes the run's bytes, and a decision shares its vote's memory | 114 | 141 | 137 |
| and the filters' answers travel in hints | 110 | 141 | 142 |

The last step gained nothing that these runs can show. Three smaller ones were compared side by side, with four clusters at once on eight cores each, twelve times. The load generator may have limited those clusters too.

| | gain | |
|---|--:|---|
| a run counts as its slots in the outbox's measure of dense traffic | −0.6% | kept, so that the gap between batches stays as it was |
| checkpoints of half as many slots again, in the same memory | 0.7% | removed |
| narrower prefetching for runs, and one call for a filter's three fingerprints | 0.6% | removed |

The next figures are from before those two were removed.

| | 0.3.0 | with runs |
|---|---|---|
| `flat-random --go-client`, thousand a second | 78, 102, 100 | 112, 134, 150 |
| `flat-mixed --go-client` | 45, 62, 66 | 64, 78, 86 |
| `forty-racers --go-client`: p99, ms | 2.7, 2.2, 2.3 | 2.7, 2.2, 2.0 |
| the same: processor, ms a decision | 5.6, 5.0, 5.2 | 5.8, 5.1, 5.0 |

And these are from before single votes were counted in a run.

| | 0.3.0 | with runs |
|---|---|---|
| `flat-random --http frames`, thousand a second | 86, 70, 91 | 101, 102, 118 |
| `flat-random --go-client --cores 4 --connections 4 --clients 8192` | 208, 204, 237 | 245, 263, 320 |
| `peak`: p99, ms | 3.7, 3.5, 3.5 | 3.3, 3.8, 3.4 |
| `switch --go-client --connections 400`: p99, ms | 75, 14, 20 | 16, 15, 7 |

At the rates of `peak` and `switch` the processor time did not change. Probably a run there has only a slot or two, and a node fills its core with smaller batches.

### What is left

This is a profile of `flat-random` with runs, at about 37 µs a decision.

| | % | µs |
|---|--:|--:|
| checkpoints, of which the manifest with its sketches | 13; 5 | 4.9 |
| digests | 10 | 3.8 |
| receiving runs, votes and marks, of which the filters | 17; 5 | 6.2 |
| proposing at the home | 5 | 2.0 |
| commits, of which the log's write and sync | 15; 5 | 5.6 |
| collecting and releasing flushes | 5 | 1.8 |
| sockets and TLS | 10 | 3.6 |
| the client's stream, the gate, calls, copying, and the runtime | 25 | 9.1 |

The protocol's path takes about 14 µs, where the budget said 6, and everything else costs what it did. So even the budget would have given 29, and the third design cannot reach 25 by itself. Half the cost needs
cheaper digests and checkpoints, and a cheaper call, as well.

## The second pass

The aim was to halve the protocol's path again: proposing, receiving runs, votes and marks, and collecting and releasing flushes. **That was missed by far.** Flat out the path fell by an eighth,
from 7.6 µs to 6.7 on a quiet machine, not counting the store's look-up. Mixed traffic gained more, since most of what it sent in single messages now goes in runs.

### What was built

- **Reads of undecided slots go in runs.** Such a slot of a run stands for a Query, and its bit for a NoVote. A follower keeps nothing for it. Reads and proposals share a run, so there is no second kind of message, builder or timer.
- **New slots wait for the outbox.** While it holds output, a request for a slot without a record waits in the host, and all that wait are handed over just before the writes. Their messages would have waited as long.
  A run that stays open was the first plan. It needs a builder that several goroutines share under their groups' locks, and a guess at its size. Requests that wait need neither, and no change in the core.
- **Rivals and reads wait behind a run.** They used to take the slot out of it. Now the host parks them until the decision, or until the slot's first look. To delay a request is always safe.
- **A burst's proposals go before its reads.** See the wrong guesses.
- A request in a run has its ticket in the run, and enters its group's table only if it leaves. Nothing is prefetched under a group's lock, and nothing at all for single messages.

### What each change gained

These clusters ran side by side on four shared cores, each for the same number of slots, with `--go-client --tls`. The figures are µs a decision over five nodes, from `perf`, scaled to the nodes' own count of processor time.
Two runs of one build differ by about 0.3 on the path, and by 1 in all.

| `flat-random` | the path | in all |
|---|--:|--:|
| before | 7.1 | 40.4 |
| tickets in the run; one count of ballots for a run; a group's hot fields together; its list of slots prefetched | 6.2 | 38.8 |
| and a replica's hot fields in five cache lines, not eight; a flush's slots prefetched | 5.9 | 38.6 |
| tried and removed: as much of the list prefetched as it was long, and no copy of an entry just after a store to it | +0.1 | |

| `flat-mixed`, each line by itself | before | after |
|---|--:|--:|
| all of the above, reads in runs, and no prefetching for single messages | 86.7 | 85.7 |
| a read of a known decision is answered first, with two look-ups fewer | 80.2, 78.2 | 79.5, 78.5 |
| proposals before reads | 76.5, 84.8 | 69.8, 79.3 |

Waiting behind a run, and the follower's one timer, were not timed by themselves. The next figures are from a quiet machine of 32 cores, with four clusters at once and `--deployed`, in three turns.
They compare the build before with one that has everything but the last two lines above and that timer.

| | before | after |
|---|---|---|
| `flat-random --go-client`, µs a decision | 48.1 (a noisy turn), 33.9, 34.4 | 37.7, 32.3, 33.8 |
| the same with a node dead, thousand a second | 98, 98, 100 | 104, 102, 100 |
| `flat-mixed --go-client`, µs | 109 (noisy), 70.3, 72.4 | 74.7, 65.7, 69.3 |
| `switch --http frames --connections 2000 --gap 2ms`, µs | 321, 320, 316 | 312, 298, 309 |
| `forty-racers --go-client`: p99, ms; processor, ms a decision | 6.0, 3.5, 3.8; 5.5, 5.6, 5.6 | 4.4, 4.6, 4.2; 5.5, 5.4, 5.4 |
| `peak --go-client`: p99, ms | 13.7, 7.1, 8.8 | 6.7, 6.6, 9.4 |
| `regions --go-client`: p99, ms | 38.3, 36.4, 37.0 | 35.7, 36.0, 37.2 |

In `switch` the whole gain is in single messages, which fell from 14 µs to 8. **Waiting for the outbox gains 2% at most.** Side by side at 8,000 a second, receiving runs took 17.6 µs with it and 23.1 without, of 261 and 267 in all. In a second, overloaded turn it gained nothing in all.
A run has 2.1 slots at 7,000 a second, because a node sends twice in each gap:
when it starts a flush, and when that ends. To wait for the second alone would save an estimated 2%, but the home's own vote would miss its flush. The path is now 40 µs of those 305. The rest is sockets, HTTP/2, the flush and Go's scheduler.

### Why the path did not halve

A decision visits a group about fifteen times: for the proposal, four Accepts, two or three votes, four marks, and its share of the flushes. Each visit takes 100 to 250 ns, with a lock, and no line of code stands out.
With 20 groups in place of 200, whose memory stays in the cache, collecting and releasing fell from 1.6 µs to 0.8, and receiving rose from 2.7 to 3.1, since the lists are searched. So cold groups explain little. Only
the third design would remove the visits, and it would save at most 4 µs of 32.

A follower still allocates three times for a run, and nothing for a slot. To use a run's memory again would save about 0.3 µs. It was not built: a name that has left its run still points into it, and would change its meaning.

### Four cores against one

The aim was 3.2 times, from 2.35. **It was missed: five nodes decide 350,000 a second on four cores each, and 165,000 on one, which is 2.1 times.** No goroutine of a node is full, and the load generator still is.
All figures are of `flat-random --go-client --deployed` for 5 s, with `--cores 4 --connections 4` and 7,900 or 8,192 clients, on the quiet machine, in three turns. That leaves the generator twelve cores.

The flusher was the suspect, since one goroutine does all commits. Timers in it gave these shares of its time, in per cent:

| | flushes a second | idle | collecting | encoding | writing and syncing | applying | releasing | sending |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| one core | 370 | 21 | 1 | 4 | 63 | 7 | 3 | 2 |
| four cores | 390 | 11 | 4 | 11 | 44 | 17 | 8 | 3 |
| four cores, with the data in memory | 950 | 31 | 8 | 14 | 8 | 23 | 12 | 5 |

A longer flush only makes the next batch larger, so the flusher limits a node once its work on the processor fills it. That took 44% at 280,000 a second, which puts the limit near 600,000.

| thousand a second | without | with | |
|---|---|---|---|
| the data in memory, so that a sync costs nothing | 295, 268, 277 | 334, 303, 289 | |
| another goroutine sends what a flush releases | 295, 268, 277 | 303, 281, 269 | removed |
| what is about to be locked is prefetched for writing | 295, 268, 277 | 296, 326, 286 | kept |
| both of those, with the data in memory | 334, 303, 289 | 313, 315, 326 | |
| the generator counts its requests without a queue at one lock | 264, 259, 276 | 340, 354, 351 | kept |
| the same, for three nodes, which leave the generator twenty cores | 198, 201, 223 | 343, 336, 354 | |

**The largest gain is the generator's, and none of the node's.** Thousands of its goroutines queued at the lock of its score, so it made less load with more cores. To compare with an earlier release, give that to the new generator with `--binary`.
Three nodes and five now reach the same rate, with a quarter of their cores idle, so the generator is probably still the limit. What the node has to answer for is that a decision takes 40 µs on four cores and 26 on one.
Receiving runs, the store's look-up and Go's scheduler all take nearly twice as long, probably because a group's memory moves between the cores of four links' readers and the flusher. At that cost twenty full cores would make 3.0 times.

A longer gap between batches gains nothing flat out. With four clusters at once, no forced gap gave 77, 102 and 111 thousand a second, 2 ms gave 80, 103 and 112, and 3 ms gave 71, 96 and 101. Those clusters waited for their one disk.

## Against PostgreSQL

The driver in `bench/` ran each contender for 4 s, in three turns, on a machine with nothing else on it. Verdict is `c39a6536`. **Twice the best PostgreSQL is missed:** the turns gave 1.5, 1.7 and 1.0 times.

| | 0.3.0 | with runs | PostgreSQL, five shards | one primary | Valkey, five shards |
|---|---|---|---|---|---|
| peak, thousand a second | 81, 92, 89 | 122, 179, 106 | 83, 107, 105 | 61, 88, 77 | 110, 114, 114 |
| p99 at 3,000 a second, ms | 4.5, 2.1, 2.6 | 2.3, 1.7, 2.2 | 6.8, 6.1, 6.5 | 3.2, 2.9, 4.1 | 31, 35, 34 |
| p99 at 30,000, ms | 8.7, 13, 11 | 4.8, 8.2, 8.7 | 7.7, 7.6, 10 | 6.9, 5.4, 10 | 39, 40, 38 |

Verdict's peak varies far more than the others', and we do not know why. Eight more runs of it alone gave 141 to 197 thousand, with a median of 156. In turn with those, `4183bea8` gave 127 to 194, with a median of 178.
So [stand-ins](stand-ins.md), or something that came with them, may cost an eighth. [They did](the-spread-of-the-peak.md), and that entry also removes the wait for the outbox.

## How it is checked

- `TestARunDoesJustWhatItsSingleMessagesWould` plays 150 random histories on three groups of three or five nodes. Each replica has a twin that gets only single messages, and after every event the two must have sent, answered, learned and written the same.
- `verdict check --runs` gives the first seat up to three slots. The lemmas read a run as its single messages. The model has one group, so runs across groups rest on the test above and on the simulator.
- The planted bugs named `run-*` are each found on the plain ladder. Twelve were written with the rule, and four with its reads. Seven are a second reader's, and needed three more rungs.

The complete searches are in `internal/model/ladder/runs.go`. These are the largest, all with `--runs --reticent`:

| replicas | proposers | slots | faults | restrictions | states |
|--:|--:|--:|---|---|--:|
| 3 | 1 | 3 | a crash | no joins | 195,580 |
| 3 | 2 | 2 | | no joins | 29,608 |
| 3 | 1 | 1 | a move, with a read | | 149,473 |
| 5 | 1 | 3 | | no joins | 1,044 |
| 5 | 2 | 1 | two crashes | | 26,375 |
| 5 | 2 | 1 | a lost disk | no joins, prompt flushes, by cases | 1,653 |

Three slots with two proposers at three replicas were proved, in 993,856 states, before single votes were counted in a run. Since then that search has only been run for 270 s, without ending.
Two slots with two proposers and a crash did not end in 300 s. The simulator broke no promise in 600 seeds.

### A second reading

A second reader found no wrong answer, and two faults. A follower refused a proposal if only the slot's run had its record in memory, since it took the slot out after it had checked that. And marks with bits for no slot ended a run early.

That reader wrote nine more planted bugs, knowing only the first twelve's one-line descriptions. **The rungs for runs found four,** one of them only by a lemma. Three new rungs find that one by a promise, and three more: a vote under a floor, a vote while catching up, and a
vote for an earlier ballot. The other two have only unit tests. No run of the protocol seems to reach the check for a fenced vote in `countsInRun`, since a voter adopts the home's epoch first. And a mark that is matched by name does harm only if
a node drops one slot of a run, as it does on a stalled disk. The model never does that.

A third reader planted six bugs in reads in runs. **The rungs for runs found three.** No rung had two reads, or a read of a retired slot, and three new ones find the rest.
The rung with a floor had also made a plain check fail as vacuous, since it required a decision in a run, which a floor forbids.

`peak-wipe` once missed its deadlines on an overloaded machine, where calls took half a second before any fault. On a quiet one it kept every promise in twelve runs, with a longest wait of 511 ms.

## Wrong guesses

- *"A slot that leaves its run is rare, so it may be dear."* One read at one follower made that replica send a single vote. The vote took the slot out at the home, whose single mark took it out everywhere, and the run then needed a message to end it.
  `flat-mixed` gained nothing, and `forty-racers` took 7 to 18% more processor. The home now counts a single vote where the slot is, and marks by a bit.
- *"A run can time a phase as a slot does."* A run whose slots left it never ended its timing. New ballots then seemed to cost half a second, and nobody passed over a lossy node. `TestALossyMinorityCostsTheMajorityNoAnswer` showed that.
- *"Every output batch ends with no lock held, so any may resume the new slots that wait for the outbox."* The batch that wakes a waiting read on another node ends inside its group, and the node then hung for good.
  No test or seed showed that. Two of fifteen real nodes hung under a load with waiting reads, and a dump of goroutines gave the cause. Only a burst, a flush and the outbox's timer now resume that work.
- *"Random histories cover the rule."* They missed a single vote of an earlier ballot or incarnation that meets a slot in its run. That has a test of its own.
- *"A read of an undecided slot meets nothing."* Callers read a slot just before they propose for it. The read was then in a run, so the proposal could not be, and a tenth of the slots of `flat-mixed` went in single messages.
  That took back all that reads in runs had gained. A count of the single messages by their causes showed it, where the profile did not.
- *"A stall that a profile shows can be removed."* Three stalls on single instructions were 0.4 µs together. With each removed, the wait moved to the next access to memory.
- *"The flusher is what keeps four cores from being used."* It was the load generator. Three nodes were slower than five, and that showed it.
- *"Any output batch may take the waiting slots along, since a batch ends with no lock held."* One does not: the news of a decision for a waiting read is sent under its group's lock. If slots were due just then, the node
  could lock that group again, and hang for good. A second reader saw that on real processes, after the tests and some 400 simulated seeds had not. So only bursts, flushes and the outbox's timer may take them along.
