# Testing the running system with faults

The checker covers the pure core. It takes the store's word that a disk is current, and knows nothing of sockets,
timers, the Go client or time. `verdict chaos` is for all that, and was written from the promises and the HTTP contract,
by someone who wrote none of the service. [docs/checker.md](../docs/checker.md#fault-runs) lists what it judges.

## Results

Each local run had an 8-core virtual machine for its nodes, proxies and load; the short ones ran five at a time.

| run | commit | size | outcome |
|---|---|---|---|
| `old-disk`, and 204 seeds of 20 s | b6352d3 | | **seed 130 broken**: a node exited |
| the same | 158ea70, 3b84fed, 4afe1ac | each 9,384 faults, 1.7-1.8 million decisions | no promise broken |
| the same | c23f424, 83f35c7, 2b9fe4e | | no promise broken; nor in the 119 seeds that ran on b02c7ef |
| the same | 0b48197, 12a4785 | each 9,384 faults, 1.7 million decisions | no promise broken |
| the same | 26da93d | | no promise broken |
| the same | 3629457 | stopped after 114 seeds, for a later commit | no promise broken |
| the same | d0cc3f8 | 9,384 faults, 1.7 million decisions | no promise broken |
| `rolled-back-machine`, `blackout`, `split`, `long-cut`, `deaf`, `three-return`, `hung-at-start`, `hung-reads`, `slow-reads`, `bad-blocks`, `slow-disks` | 3629457, d0cc3f8 | once on each | no promise broken |
| `some-groups-down --tls`, over HTTP and through the Go client | d0cc3f8 | once each | no promise broken |
| `far-outage` | 3629457 | twice | no promise broken |
| the same | d0cc3f8 | eight times, 7.2 million requests | **one run broken**: [a read was refused](retrying.md#three-ways-that-were-left) |
| the same | 4112180 | 24 times, 21.7 million requests | no promise broken |

The long runs are `--duration 30m --rate 3000`, odd seeds over plain HTTP and even ones through the Go client. Every one
that was started is listed. Of those judged, none gave a wrong answer or lost a decision; **until 0b48197 most broke a
promise about time.** A seed does not fix the timing, so a clean run on code that another run has broken is luck, and no
cure.

| seed | commit | faults | decisions | broken |
|---|---|---|---|---|
| 1001 | b6352d3 | 1,572 | 5,389,874 | 1,130 refused by a salvaging node; one return over 60 s |
| 1002 | b6352d3 | 111 | 637,258 | ended at 4 min by a return over 60 s; 139 late answers |
| 1002 | 7610540 | 1,304 | 4,935,282 | ended at 27 min by another; 456 refused or late under a majority, 75 late |
| 1002 | 6e6bfc4 | 1,506 | 5,810,806 | 429 refused under a majority; one return of 61 s |
| 1001 | 3b84fed | 1,814 | 5,162,726 | 336 of 6.9 million refused under a majority |
| 1002 | 3b84fed | 1,510 | 5,688,757 | 8 of 8.0 million refused under a majority |
| 1002 | 4afe1ac | 1,499 | 5,705,020 | 63 of 8.2 million refused under a majority, in the same episode |
| 1001 | 4afe1ac | | 5,235,212 | stopped during its read-back, so never judged |
| 1001 | b3207e3 | 1,729 | 5,227,914 | none |
| 1002 | b3207e3 | 1,630 | 5,716,620 | 15 of 8.0 million refused under a majority, while a node was added |
| 1001 | 4d1db29 | 1,101 | 2,330,074 | ended at 14 min by a replica that never caught up |
| 1004 | 4d1db29 | | | ended at 13 min by another |
| 1002 | 4d1db29 | 1,840 | 5,704,290 | 23 of 7.1 million met a node that was still opening its store |
| 1001, 1002 | 90ee995 | | | stopped unjudged at 7 min, for a later commit |
| 1004 | 90ee995 | 2,445 | 5,710,037 | none |
| 1002 | b02c7ef | 2,129 | 5,726,013 | none |
| 1001 | b02c7ef | 2,444 | 4,969,018 | 1,620 of 15.7 million answered or refused late, by a node with a damaged table |
| 1002 | 83f35c7 | 1,886 | 5,735,096 | none |
| 1001 | 83f35c7 | 2,416 | 4,953,499 | 38 of 4.8 million were never sent, as the load had reached its cap of connections to a node that owed them an answer |
| 1001 | a7709cd | | | 11 refused under a majority, when one link stalled for a second; stopped at 29 min for a later commit |
| 1001 | 0b48197 | 2,364 | 5,047,141 | none |
| 1002 | 0b48197 | 1,813 | 5,717,639 | none; the machine was held up for 2.9 s |
| 1001 | 12a4785 | 2,141 | 5,059,138 | none; held up for 2.8 s |
| 1002 | 12a4785 | 1,886 | 5,767,408 | none; held up for 1.4 s |
| 1001, 1002 | 3629457 | | | stopped at 25 min for a later commit; no deadline had been missed, and nothing else was judged |
| 1001 | d0cc3f8 | 2,345 | 5,121,255 | none; 7,269 of 17.2 million requests could not be sent, none of them owed an answer |
| 1002 | d0cc3f8 | 1,957 | 5,703,216 | none; held up for 0.3 s |
| 1001 | fe4c2cb | 2,320 | 5,051,513 | none; 7,299 requests could not be sent, none of them owed an answer; held up for 0.3 s |
| 1002 | fe4c2cb | 1,919 | 5,716,209 | none; held up for 0.3 s |

From 0b48197 on, each was the only run of its seed on its commit. They are no proof of the times: 12a4785 missed
deadlines in [the audit](auditing.md), which has TLS, smaller machines and slow disks, and both it and d0cc3f8 did in
`far-outage`.

Other seeds at the peak were for exploring. Most were stopped as soon as there was a newer commit to try, so only their
deadlines were judged. Those marked hard had their episodes [drawn harder](retrying.md#how-we-knew).

| seeds | commit | minutes | broken |
|---|---|---|---|
| 2001, 2003, 2005, 2006 | ddfa012 | 5 | never judged: stopped for the new budget of connections |
| the same | b87dae8 | 13, to their end | none, in 4,748 faults and 8.6 million decisions |
| 2007 | a8a19a6 | 16 | ended by a new node that would not start |
| 2009, 2011 | drafts of 2dd8996 and d4c644d | 11 | none; nor in 100 short seeds on the second |
| 2013, 2014, hard | a7709cd | 9, 14 | one refused in 2013, just after a one-way cut |
| 2015, 2017, hard | 31288a2 | 5 | one refused in 2017, likewise |
| 2019, 2021, 2023, hard | a draft of 7948626 | 13, 13, 7 | none |
| 2026, hard | 0b48197 with three later fixes | 15, to its end | none, in 613 faults and 2.8 million decisions |
| 2031, 2032 | 6afede9 | 4, to their end | none, in 732 faults and 1.6 million decisions; nor in the short seeds 301 to 330 |

Checking 17 million requests took about 20 s, and reading every decision back from every node four to eight minutes.
The recorder had used 4.9 GB by then.

**Real losses of power.** Five separate machines, with disks capped at 200 operations a second (at first a proposal then
took about 50 ms), and `verdict chaos --endpoints ... --rate 3000 --duration 250s` on a sixth. There were 21 losses, 9
of them of all five at once: each killed the node and dropped what its disk had not synced, and most took its mark too.
In the first pair of runs, two machines' clocks jumped by hours, forth and back. In the others, each of the two builds
had its own five machines of two cores, and the same losses.

| build | decisions told | lost |
|---|---|---|
| 7610540 | 672,498 | none |
| b6352d3, with replies not held for their flush | 705,552 | 4: the test fails, as it should |
| 9df7312, the first with [a log of its own](the-cheapest-flush.md) | 681,322 | none |
| the same, with `vote-before-flush` planted | 684,944 | 6 |
| 3144f1d, whose store and flusher are those of 12a4785 | 675,849 | none |
| the same, with `vote-before-flush` planted | 679,654 | 2 |

Those are thin margins: the planted bug's window is only one flush wide, and the flush has grown cheaper. A next run
should slow the disks further. These runs judge no deadline, but the first one's timeline shows waits of about 10 s for
7 to 22 s after each loss of all five, also when the marks were kept and the nodes voted at once. The cause was
[cold reads against the cap](coming-back.md#a-cold-start-on-a-slow-disk).

### With TLS and a core for each node

Each of the 32 scenes that have faults ran once as `verdict chaos SCENE --tls --pin`, over HTTP/1.1, on eight or twelve cores.
**28 passed and four did not.** None gave a wrong answer or lost a decision. One pass says little of a scene that is near a
deadline: `slow-disks` and `some-groups-down` both passed and failed on the builds just before.

| commit | machine | passed |
|---|---|---|
| `f0d73c3` | its other twenty cores were busy | `far-apart`, `forty-racers-kill`, `peak-bad-link`, `peak-cut-off`, `peak-kill`, `peak-pause`, `peak-shrink`, `peak-slow-disk`, `peak-two-down`, `peak-wipe`, `rolling-restart`, `slow-disks`, `slow-reads`, `some-groups-down`, `three-return` |
| `9979e3d` | three scenes side by side | `bad-blocks`, `blackout`, `deaf`, `far-slow-disks`, `far-slow-reads`, `hung-at-start`, `hung-reads`, `long-cut`, `old-disk`, `regions-cut-off`, `regions-move`, `rolled-back-machine`, `split` |

These failed, and so did three more runs. *Owed* counts the breaches of promise 4, and *late* the requests that a running node neither
answered nor refused within 2 s.

| | commit | owed | late | what was seen |
|---|---|---|---|---|
| `far-outage` | `9979e3d` | **739** | 2,458 | One node of a bare majority left requests unanswered for 3 s. A second run, stopped before its end, had 4,676 late at the restarted node and none owed. |
| `regions-power-loss` | `9979e3d` | **1,486** | 1,486 | Answers after 2 s and more. Not traced. |
| `peak-replace` | `f0d73c3` | **139** | 0 | The fault is the run's: it ends by starting every node, also the one that was replaced, and the judge holds that node's refusals against it. With TLS the others turn its links down on purpose. `8eb3ab2` excused that node; a second reader found this less strict, so it was undone, and the scene still fails with `--tls`. |
| `frozen-majority` | `9979e3d` | 0 | 16,358 | Around the wakings, also at nodes that had not been frozen. |
| the same, `--http 2` | `9cfd231` | 0 | 984 | At the woken nodes, begun in their first 2 s. `d7b39a5` had **136** and 2,534. |
| `--seed 1 --rate 3000` | `8ac1685` | 0 | 3,100 | All in the second after three nodes restarted alone. `c7e8b62` had **172** and 25,078. |
| `--seed 3 --rate 3000` | `f0d73c3` | 0 | 14,326 | At one node at a time, while links were slow or its peers came and went. An earlier build had 42,370 late. |

Two causes were found and removed:

- **Calls waited for a majority that was known to be missing** (`8ac1685`). A replica counted every seat in reach, also one that had said
  that it does not vote, and never gave up what it had begun. Each such call held its HTTP/1.1 connection for 1.5 s, so the next ones dialled.
  Now both are refused. In one run of `bench peak-cut-off --deployed` the p99 of the five seconds after the cut was 1,028 ms, and of the whole
  run 40. The second that is left is what it takes to find a silent link down.
- **Go's HTTP/2 client makes a storm of dials too** (`9cfd231`). It had 3,500 connections waiting at a frozen node, and needs one. They
  stopped the acceptor and left its queue at about 100 a second, so lone HTTP/1.1 callers were late until 7 s after the waking. Such
  dials no longer stop the acceptor, and the queue was empty after 1.6 s.

**What is left** over HTTP/1.1 looks like [the storm](handshake-storms.md#what-remains) again: a core that has just started, or has had a hiccup,
gets dials faster than it can shake hands, and these callers wait for the very connection that they dialled. Over HTTP/2 a woken node
was still reading its old connection after 3 s, and we infer that new requests stand behind abandoned ones there. A `GOAWAY` on that
connection might spare it the work, but sends its clients through the accept queue at the worst moment, and was not tried.

One trial allowed 1,500 handshakes before the pacing in place of 300, and 8,192 streams in place of 16,384. Seed 1 had 3,451 late
against 3,100, and a single freeze of 7 s over HTTP/2 had 6,220 against 1,466. It was dropped.

## What it found

No wrong answer, in any run of a build without a planted bug. Everything it found was about time or staying up.

| breach | cause | fix |
|---|---|---|
| `503` after 2.02-2.3 s, seeds 30 and 33 | The client port was bound before the store was opened, so requests queued through the replay of the log, and only then got their 1.7 s. | Bind afterwards (317ca02); the deadline is 1.5 s. |
| At 3,000 a second, almost nothing decided for 100 s with three voters up | An outage's backlog never drained, through the first Go client. The machine was also very busy, so how much was the client's doing is not known. | The same schedule passed with the streaming client and the home ballot (b144575). |
| 25 of 564,261 plain requests refused 5.0-5.3 s after a bare majority was back | Every call in the backlog hedged to every replica, about three hedges a call. Presumably their ballots then duelled. | The same schedule passed once nodes hedged only against silent ones (d74bb50). |
| A node exited on a full disk, seed 130 | The disk filled between the check for room and the write. | The store reports that as full too, and is opened again. |
| Four nodes needed 77 s to vote after a blackout, with 460,000 records | Every failed dial woke all 50,000 paused calls of the Go client. That took five cores, and starved the proxies in the same process. | A failed dial wakes one call (6e6bfc4). |
| A node with damaged files refused connections for 7 s at 2 million records and 30 s at 5 million, and was not voting after a minute | It salvaged its files before it opened its port, and then copied everything from its peers anyway. | Salvage in the background, and only when three disks are lost (3b84fed). |
| A blackout just after a wiped node had caught up took 78 s, at 4.7 million records | Two nodes copied over a million records each, and the others 30,000: probably a full scan for want of cursors, slowed by the client above. | None but the client's. Such a return still costs what is stored. |
| A node wiped at 5.6 million records took 61 s, with links of 18 ms each way | 16 fetches of 256 records a round trip: 105,000 a second. | 48 fetches (4afe1ac). A million records then took 8 s, not 15, in one run each. |
| `429` within 2 ms under a settled majority, during a change of members | A node that was handing a seat over let the Go client's calls time out, until they filled its admission. See below. | c364069 |
| `429` for as long as links were slow, and a backlog that the Go client cleared late | [Distance was taken for a queue](admission.md#distance-is-not-a-queue). No seed draws links that slow; `far-outage` was written to test a suspicion. | 4253347 |
| A replica never caught up: 33 groups of one node, and one group in a removal | An earlier holder of the replica's own seat answered a probe, having started from an old cluster file or being late. The new choice of sources then fetched from that seat, to which no pull goes, so nothing ever timed out. It came in with the [sketches](copying-what-was-missed.md), and over 300 short seeds passed it. | 90ee995 |
| A node restarted on a slow disk refused connections for 5.6 s | It listened only once its store was open, which was the first fix in this table. On a hung disk that is never. | It waits 2 s, and then passes requests on (83f35c7). `hung-at-start` broke 269 requests before, and none after. |
| A node whose table had been corrupted took over 2 s to refuse, and for 6 s kept missing its peers' heartbeats, until it reported the damage | On a bad checksum Pebble tries every single-bit flip of the block before it returns, and a look-up held its group's lock. `bad-blocks` shows the same in 20 s. | [Reads are made aside](a-disk-that-hangs.md) (a8a19a6). |
| A new node exited, as its cluster file did not name it | `verdict node map`, straight after `verdict node add`, had asked a node that had not heard of the change yet. | A node looks for a newer map before it gives one out (66e2ac1). |
| `503` under a majority, just after a one-way cut over slow links | [A deaf node was not taken for silent](retrying.md#earlier-a-node-that-talks-but-does-not-hear), and the wait for it lengthened every timer. | 31288a2, 7948626 |
| 11 refused at a node that was catching up, seed 1001 | For over a second no echo came back between it and one other node. **Why is not established**; eight returns of wiped nodes with three million records did not show it again. | None of its own. Such a link is now passed over like a deaf node's. |
| One in 900,000 refused by a bare majority 50 ms apart, in `far-outage` | A restarted replica's new life [struck its votes](retrying.md#a-vote-struck-out) from the rounds under way. | 2ed046e made it rarer, and 6afede9 removed [another of its waits](retrying.md#a-round-that-nobody-works-on). adb9f96 removed [the one that was left](retrying.md#a-replicas-own-vote). |

For the replica that never caught up, reading the store's paging three times over found nothing. The run had kept its
data, and replaying the one episode on it with each page logged showed the cause at the first try.

For the 77 s, the first guess was slow copying, since the nodes' logs showed 10,000 records a second. `top` showed the
nodes nearly idle.

### The refusals while members changed

These outlasted two wrong guesses, both about admission, because the record did not tell a `429` from a `503` and we
reasoned where we should have looked. One line of logging in admission showed it in a single run: a leaving node held
1,023 calls, and answered none of them for 1.5 s. Admission was right to shed.

The Go client asks a seat's new holder, which is still copying and refuses. The client took each such node for sick, and
when a node is removed *every* other node is a new holder of something. So all calls went to the one node left, the
leaving one, marked "do not forward". That node had a replica, so it did not forward; and the map no longer named it, so
it did not ask its own replica either. Now neither end of a moving seat goes by that mark.

With four additions and removals in 105 s over slow links, the leaving nodes that we looked at had each held over 1,000
stuck calls before. After, no node held 700. The first of those runs broke no promise, since the client retried in time:
it takes a plain request at the same node in the same second to show it.

### When only some groups are down

No local scene stopped only some of the groups, and a local run judged all nodes as one group, so with three of seven
down it thought that nothing was owed. Two changes made for five nodes had broken just that case, and the first was
found by reading. Each group is now judged by its own five, and `verdict chaos some-groups-down --tls` fails without
either mend:

| owed, and not answered in time, of about 265,000 | `3629457` | mended |
|---|---|---|
| HTTP: each doomed call narrowed the door for all groups (`780c474`) | 2,415 | 0 |
| Go client: doomed calls waited 1.5 s at nodes outside their group, and filled the windows (`06b8a0e`) | 60,410 | 0 |

## Aimed episodes, not scattered faults

The dangerous cases need four or five things in order: two nodes miss some decisions, a third forgets them, the two who
remember go away, and somebody asks about those very slots. Both ways of drawing a schedule were built, within the same
limits: single faults at random (1ae975c), and whole episodes with random parts and timing. Seeds 1 to 16, 20 s each:

| planted bug | scattered: runs that caught it | wrong slots in those | aimed: runs | wrong slots |
|---|---|---|---|---|
| an old disk is trusted | 3 | 1-2 | 6 | 69-281 |
| three rebooted nodes suffice | 0 | | 3 | 30-118 |

The episodes stayed. What they give up is the combination that nobody thought of; two of them (flapping, shifting cuts)
are random inside for that reason, and no episode overlaps another. A third bug, a log that is not synced, was stopped
before its runs ended and is not counted.

Ordinary traffic was not expected to be enough either, as it shuns a failing node and seldom returns to an old slot.
*Witnesses* ask every node ten times a second whatever its state, and at once ask another the same thing. They were
there from the start, so what they add was not measured.

## It can fail

`go test -tags long ./internal/lab/chaos` plants each of these, and fails unless the promise named is found broken.
The counts are from the first run, in slots for safety and in requests for time.

| planted bug | workload | found |
|---|---|---|
| the evidence of an old disk is ignored | `old-disk` | 308 decided twice |
| three rebooted nodes suffice | `rolled-back-machine` | 251 decided twice |
| the log is not synced | `blackout` | 1,360 read-backs wrong |
| "undecided" on one replica's word | `split` | 413 not linearizable |
| an equal value wins under any key | `split` | 864 with two winners |
| a silent connection is never redialled | `long-cut` | 1,490 refused or late under a settled majority |
| a refusal takes 2.5 s | `split` | 1,173 late |

Races a few messages wide, such as a fenced life's last reply being counted, are left to the checker. One episode holds
such replies up in the network, but it has not been shown to catch that bug. The limit is real: the core had a hole
that could give two winners (3adf980), it was found by reading, and some four hundred runs here had passed over it.

Promises that only other tests guard: the form of errors, bad input, repair back to five copies, `vouch` and
`accept-loss`, failed flushes, gRPC, export and import, and credentials. Only [some runs](#with-tls-and-a-core-for-each-node) had TLS on.

## Choices made by argument

**Proxies, not packet filters,** so that it runs anywhere without privileges. A plain proxy is too kind: it resets where
a network is silent, and heals at once. This one holds bytes through a cut, delivers them even after their sender has
died, and only when TCP's doubling timer would have fired. That is what catches the bug that never redials. The proxies
share a process with the load, which is a weakness, as the 77 s show.

**A power loss on one machine.** SIGKILL keeps the page cache, so it cannot show a missing flush. The bad disk holds the
log's unflushed bytes in the node's own memory and slows the last flushes, and they die with the process.

**Porcupine needs help with a crowd.** Forty racers beside one read of "undecided", or forty proposals that stay open,
let its search try every subset of them. Open proposals that cannot be the winner are left out, and the model lets no
decision precede an "undecided". Both can only reject more, so a mistake in them cannot hide a breach. Slots are
independent and a request is 48 bytes, so the whole record stays in memory.

**Deadlines are judged from the faults, not from the nodes.** A node that said "I have no majority" could excuse
anything. The one thing taken from a node is that it has caught up, and that has its own limit of a minute. On a busy
machine a thread that sleeps 50 ms and flushes a byte marks the moments when nothing could run, and only those are
excused.

## Where the judge was wrong

Its first four runs reported a minority that guessed, in two of them, and both reports were false. A node that is
mute can still hear, and rightly learns decisions. And "cut off from a majority at every instant" is not enough: a read
had collected one reply from a node that then froze and another from one that then woke. A minority must now be the same
nodes throughout, with nothing passing either way. Both cases are in `chronicle_test.go`.

At 3,000 a second the first long run used up its own 20,000 file descriptors, because in an outage every plain request
holds a connection until it is refused. So the load got a cap of 15,000 connections, shared out at 1,500 to a node. A
request beyond that is not sent, and is a breach if it was owed an answer.

That share was the cause of the 38 in seed 1001. We replayed its first 200 s with no share, counting the requests in
flight. A frozen node held 2,712. When it was killed they all turned to the others in the same instant, and the next had
1,504 in flight, and answered them within 0.9 s. No node could have kept to the share. The 15,000 are now one budget for
all nodes (c375f82), which also puts twice the backlog on them after an outage. It can still run out: about one request
in a thousand of a plain run is not sent, so far only while no answer was owed.

The load has a bound of its own, 50,000 requests in flight, which the Go client reaches in a long outage. What that
holds back is not in the record.

## Wrong guesses

- *The refusals while members change come from admission.* We guessed that twice. Admission was right to shed, and the
  cause was [a leaving node that asked nobody](#the-refusals-while-members-changed).
- *The 77 s after a blackout were slow copying.* The nodes were nearly idle, and the Go client was starving the proxies.

## The bad disk leaves the binary

Every release had a hidden `serve-on-bad-disk`, which let a file steer the node's disk into losing writes. It is now behind the build tag
`baddisk`. A second `main` would have needed the flags of `serve` in a package of their own, and a mounted bad disk needs root. A run that
fails disks builds the tagged binary itself inside a checkout, and elsewhere says what it needs. It never swaps a binary that was named with
`--binary`. Every run used to take the bad disk, since each ends by mending all disks; those that fail none now run the nodes as they are shipped.
