# When to try again

A call whose replica has failed must turn to another in time, and one whose replica is only slow must not: a second
round undoes the first. The earlier designs learned how long decisions usually take, acted when a call took longer, and
then added excuses for each case in which that was wrong. **Now no timer learns that.** A node is suspected when a probe
is late, messages are repeated when a connection has broken, and a replica begins no ballot while another's round is at
work ([the rules](../docs/architecture.md#answering-in-time), `880aa56`).

All of these timers [share one goroutine](admission.md#the-collapse-on-two-cores). With one each, they took a sixth of an overloaded node.

## What each rule earns

`verdict bench --deployed` with one rule switched off, three runs in turn, on a host that was short of processors:

| | with the rule | without |
|---|---|---|
| **Wait for a rival's round.** `slow-disks` in 8 s: p99, ms | 1,097, 1,010, 1,014 | 5,738, 3,451, 2,974 |
| ballots a slot | 1.01 | 5.3, 4.7, 4.0 |
| late for promise 4 | 0 | 12,315, 5,969, 5,446 |
| **Suspicion.** `peak-cut-off` in 6 s: p99, ms | 1,513, 1,522, 1,522 | 1,525, 1,522, 1,523 |

The second trial was badly chosen. A fifth of stock callers' requests enter at the node that is cut off, and wait there
for the deadline, so the p99 cannot show what suspicion saves the other four fifths. The evidence for it is
`TestAFrozenHomeIsPassedOverAndIsAskedFirstAgainOnceItIsPrompt`, and arithmetic: without it a call waits 500 ms.

## What the rewrite got wrong

- **A dropped round was waited for.** In `surge` a few proposals took a second longer than their neighbours. By
  reading: a read that hears of a vote asks for promises, which preempts the proposer. If it finds no vote it drops its
  round, and the proposer waited for that. The replica now tells the others.
- **Suspicion cost more than it saved on slow disks.** A burst of handshakes makes probes late. The next replica needs
  two phases, which at 450 ms a flush is more than the deadline, and `slow-disks --tls --pin` had 67 late answers. A
  node must now be late by more than a flush takes. The next run was clean.
- **The deadline began after the handshake.** A later run of that scene had 392 answers of up to 2.3 s, in two bursts
  of dials. A handshake's wait now counts towards its first request's deadline.
- **A rejected round slept on.** Its timer had backed off, which a test found by failing once in some dozens of runs.

**What it cost.** An abandoned round is finished after a link's timeout, which is two round trips, where the old rules
took one; three tests' limits rose with that. A node that is cut off refuses only [once its links are down](fault-testing.md#with-tls-and-a-core-for-each-node), after up to 1.5 s, where it had a
[shorter deadline](#a-majority-that-is-known-to-be-missing). And the longer deadline for slow disks is gone, so two
phases at 450 ms a flush are refused.

### The bound on slow disks

The docs' figures for [how slow is still up](../docs/promises.md#how-slow-is-still-up) were of the old rules, so we took them again at
`41792d7`. The first row is `verdict bench far-slow-disks --patience 3s`, and the others are that workload without its `delay`, and
with another `ms`. Each cluster had four cores, and the three ran side by side, three times. No answer was wrong.

| a flush | each way | longest proposal, ms | missed, of 17,214 | with [the old rules](#two-phases-on-slow-disks) |
|---|---|---|---|---|
| 200 ms | 50 ms | 966, 974, 954 | 0 | 1,236 and 1,350 ms |
| 250 ms | | 1,009, 1,012, 1,006 | 0 | 1,219 ms |
| 450 ms | | | **398, 573, 520** | 1 or 2 refused |

So within the bound there is more room than there was, and beyond it far more is refused.

The rest is the record of the earlier rules. The cases that they found are still the tests.

## Earlier: a node that talks but does not hear

A call that is sent to a failed replica must turn to another in time to finish within 1.5 s. Over fast links that leaves
room for almost any mistake. Over links of 20 ms each way it does not, and three small delays added up to refusals under
a majority.

### How we knew

Four runs of 13 minutes at the peak broke no promise, and so told nothing. Two things made the next ones useful, neither
of which is kept. A second judge allowed only 3 s and 1 s, and so showed the near misses. And the episodes were drawn
harder: mostly slow links, and a pause before each, so that an answer was already owed when it struck. Within two
minutes calls took 1.48 s, always just after a one-way cut, and within five one was refused. `verdict chaos deaf` is
that case alone.

| after | one deaf node, 8 to 25 ms | one or two, 25 ms |
|---|---|---|
| a1e03ed | 17 refused, and 1,832 over 1 s | |
| deafness counts as silence, and the timer stops at the forbearance (31288a2) | none, and 21 | 7 refused, and 221 over 1 s |
| a wait for a failed node is not taken for the usual one (7948626) | | none, and 2 |

Each figure is one run of four cuts at the peak, on a busy machine. `deaf` has all eight.

### The three delays

**Any frame counted as a sign of life.** A call leaves a silent replica after one usual wait, and a talking one only
after seven, or 750 ms. A deaf node talks. The link already knew better, since it is dropped when its echoes stop
advancing, but that takes over a second. Now a frame counts only if its echo advances, or none is awaited. A ping from
each overdue call would have done the same with more messages, and was not built.

**The timer overshot.** It doubles, so a call that was not quite due at 721 ms looked again at 1,121.

**The failure lengthened the timers.** We took the rest for duels with the deaf node's ballots. A line of logging for
each slow call and each retry showed something else: the calls that had waited for the deaf node were counted into the
usual wait, which rose from 300 ms to as much as 1,900, and then [excused](admission.md#the-second-slow-is-not-overloaded) every late round.
A read that had met the deaf node's vote, and had to finish its round, was put off twice. As in TCP, such waits are now
left out. They still count when no other kind has ended meanwhile, or a node would never learn that all its links had
grown slow.

### A vote struck out

`far-outage` then refused one request in 900,000, with a bare majority 50 ms apart, and about two calls a second took
over 1 s. Duels were again the guess, and again wrong. The log of each retry showed rounds that nobody had preempted,
all at the restarted node, and each lacking that node's *own* promise or vote. A restarted replica begins a new life
once it has caught up, to [regain its home ballot](one-flush.md), and a new life strikes the old one's votes from the
rounds under way. Among five nobody misses them. Among three the round waited 400 to 800 ms for its timer. It now asks
again as soon as the new epoch is flushed, and in 30 s of that the waits over 1 s fell from 46 to 4.

### A read that was still refused

**At that distance a read can still be refused.** On 12a4785, `far-outage` passed once on a quiet machine and refused
one request on a busy one. Eight returns in a row at 50 ms, with each retry logged, refused 3 of 2.2 million, and all
three went the same way. The restarted node was asked to read a slot whose round had been abandoned in the outage. It
met a vote, and waited about 750 ms for a decision that nobody was working on. Its own round was then rejected, for a
promise made while it was down, and it waited as long again. The second try came too late.

A rejected round waits so that its rival can finish, but here there is no rival. That has since been
[mended in part](#a-round-that-nobody-works-on).

## Earlier: waiting only for what can still come

Four small ways to miss promise 4 were left. Each was a call that waited for the wrong thing. A throwaway build logged
each retry, rejection and hedge, and each call over 0.9 s, with its slot. The trials are of `verdict chaos` at the peak,
on one 8-core virtual machine, with the builds in turn.

### A round that nobody works on

A read that meets a vote waits for that round to end, and a rejected round waits for its rival. Over links of 50 ms each
wait is about 750 ms, and [two of them](#a-read-that-was-still-refused) are a refusal. Four returns of a bare
majority showed such a read again, at 1,363 ms.

Two cures had been suggested. To retry every first rejection at once would also hurry real duels, and to tell the
promise in the reply to a query would change the core. Neither was built, since the replica can already tell. **A
proposer asks every seat, so a round that shows only in other seats' replies is not at work,** or cannot reach this one.
Such a round now gets one more round trip to be heard, and at least 25 ms (now in `host/rival.go`). On a simulated
clock, a read gets past an abandoned vote and an abandoned promise in four round trips
(`TestAReadDoesNotWaitForRoundsThatWereAbandoned`).

The first version made slow disks worse: 91 retries in a minute where there had been 5, each a rival round.

**Wrong guess:** that the Accept had been put aside for a read of the disk, and so gone unnoticed. That can happen and
was mended, and there were still 85. The reply was one to an *earlier* read of the slot, which had ended since. Now "I
have a vote" counts as news only at a replica that has none, and there were 4.

What is left is a replica whose *own* vote is the abandoned one. It cannot tell how old that is, and waits once. In
twelve returns such reads took up to about 1.25 s, and none was refused. Keeping the time of recent votes should cure
it, at a cost to every decision. We took the margin for enough and did not build that, which [was wrong](#three-ways-that-were-left).

### A rival that undoes a round

When flushes suddenly took 450 ms, the slow calls all began in the first moments. The Go client had asked a second
replica, before anything could show that all were slow. That replica's higher ballot
[took the place](admission.md#slow-disks) of the votes that still waited for their flush, so the slot
needed two phases more: up to 1.8 s.

Earlier cures had each tried to guess better when not to hedge. This one makes a hedge harmless: **a new ballot yields
to a vote until that is flushed** (`host/yield.go`). It has no timer and no constant.

| six spells of 300 or 450 ms a flush, on three or five disks | calls over 1.2 s, in each run of 880,000 requests |
|---|---|
| before | 16, 21, 16 |
| with the first two versions of the cure above | 32 and 12, one of them refused |
| both cures | 4, one of them refused; 2 |

Those that are left were a witness's, and came from a Go client that asked a replica other than the home. Such a call
can still need two phases, and at 450 ms a flush that is all of its time.

Also thought of: holding both replies in the core, which would have meant searching every proof again; and having any
proposal that meets a vote wait like a read, which would slow every call whose home is deaf.

The longer deadline for slow disks was 1.9 s, from 200 ms a flush. On a starved machine 3 of 24 short seeds were refused
just after 2 s, and we suppose that this was why. It is now 1.85 s, and holds only from 350 ms, below which two phases
fit into the usual one. Then one seed in 29, on such a machine, still had two refusals after 2.09 s, at nodes that were
cut off. That was not traced. But a node that is cut off flushes no more, so one slow flush would have stood for ever,
also for groups that it is not in. The longer deadline is now only for a replica that votes with a majority.

### A majority that is known to be missing

In a cut into three parts, [the audit](auditing.md) saw a few refusals take 2.01 to 2.05 s. A node that knew of no
majority refused a crowd at once, but let 64 calls wait for a second each, and the handshakes before that can take
another. The second is now a half, for any number of calls. That made a rule for crowds of over 256 needless, along with
the count of replicas that each call awaited.

### A neighbour that has one

A crowd was refused for 1.5 s after *any* time-out, even while a neighbour served all the other calls. The node now
counts time-outs against answers that took a majority, and refuses at once only while the time-outs lead.

The test for that found another wait. A suspected neighbour ranked no better than a node that is down, so a call could
spend up to 400 ms on each of those first.

### Three ways that were left

The first two have since been mended, and the third bounded: see
[Room before the deadline](#earlier-room-before-the-deadline).

- **`far-outage` could still break promise 4.** Of eight runs on d0cc3f8, one refused one read: 1 of 7.2 million
  requests. It came to the restarted node of a bare majority at 50 ms, for a slot that this node had been asked to
  propose just as it was killed, 40 s before. So its own vote was probably the abandoned one, but that build logged no
  retries. By reading, the call also asks a second replica after 750 ms, and if the two then reject each other, each
  takes the other for a rival at work and waits in full. Untried: a vote for a ballot of this seat's own earlier boot is
  known to be abandoned, at no cost. That would not cover a vote for another seat's ballot.
- **Two slow replicas in a row.** A call gives a replica that still talks seven usual waits, up to half of its time. On
  a starved machine whose decisions took 70 to 200 ms, `slow-reads` had 3 of 58,633 requests refused. By reading, the
  two nodes with slow reads came first for those slots, so the call never reached a third. A cap of a third would cure
  that, but starts rivals sooner on slow disks, and has not been measured.
- **Two phases at 450 ms a flush** take up to 1.8 s, and a node whose own disk is quick gives up at 1.5.
- The shorter deadline of a minority was not timed by itself with TLS. Its evidence is the audit's later rounds.

## Earlier: room before the deadline

[Three ways](#three-ways-that-were-left) to miss promise 4 were known, each rare, and each explained
only by reading. A pass says little of so rare a thing, so a throwaway build logged each retry, rejection and hedge, and
each call over 0.6 s. The runs are of `verdict chaos` on six cores, mostly two or three at a time.

### A replica's own vote

The log confirmed the reading. In `far-outage` the slowest reads had met their own replica's vote, and waited about
770 ms for a round that had died in the outage. At 750 ms they had also asked a second replica.

The cure that had been suggested was to know a vote by its ballot's boot id. But the three slowest reads were at the
*survivors*, which had not restarted, so it was not built. Instead **a replica remembers which rounds have asked it in
the last 1.5 s** (`host/rival.go`). A round is at work only if it is among those, its node is up, and no rejection has
named a higher ballot. That covers a restart, an outage and a proposer that has just died. The last condition is for two
replicas that are both stuck behind an abandoned promise, and used to wait for each other.

That left reads of 740 ms, of slots with no vote at all. A restarted replica's new life had
[struck its reply](#a-vote-struck-out), and only proposals asked again at once. Now a read
does too, unless a rival is at work.

| `far-outage`, calls that were owed an answer | runs | over 0.6 s, in a run | longest |
|---|---|---|---|
| before (241a7a3) | 1 | 50 | 998 ms |
| rounds are remembered (adb9f96) | 2, one with the Go client | 11, 2 | 743 ms |
| and reads ask again (4112180) | 24, with 21.7 million requests and no promise broken | 1 in all | 640 ms |

**Wrong guess:** that a note for every vote would cost too much. Three turns of `verdict bench peak --go-client` took
34.6 to 34.9 s of processor time without it, and 34.3 to 34.8 with.

### Two slow replicas in a row

A starved machine had shown this once. Links of 50 ms and reads of 800 ms show it at will (`far-slow-reads`): four calls
gave the first slow replica 750 ms and the second as much, and were refused.

A cap of a third for every replica had been suggested. It would hurry the first hedge too, which is the one that slow
disks and overloads meet, and by reading, an excused wait would overshoot it. It was not built. Only two replicas can be
at fault while an answer is owed, so **a call turns to its third replica by the age of one second** (`node/hedge.go`).
No promise was broken in three runs of that scene, and the calls that met both slow nodes took 1.1 to 1.2 s. A wait that
all calls share is still excused, so slow disks start no more rivals: `slow-disks` had 9 retries and 8 hedges in a run,
against 10 and 3.

### Two phases on slow disks

`slow-disks` hides this, since nearly every call goes to its home and needs one phase. With a node down, a fifth need
two. A busy disk is always flushing, so each phase waits for the flush in progress and then for its own: four in all.

The third is the odd one. The end of a flush releases the promises, and the next flush begins at once, one round trip
before the votes that they bring. So **after a flush of over 250 ms the next waits 10 ms** (`host/flusher.go`). That
helps only between near nodes whose flushes end together, or where one slow disk completes the majority.

One node down and 500 slots a second, with four disks slow for 6 s and then two. The nodes' own figures, for each run:

| a flush | each way | | refused | longest call, ms |
|---|---|---|---|---|
| 450 ms | | before | 52, 59 | 1,850 |
| 450 ms | | with a pause of 14 ms; of 10 | 2; 1 | 1,850 |
| 350 ms | | | 0 | 1,430 |
| 300 ms | | | 0 | 1,478 |
| 250 ms | | | 0 | 1,219 |
| 250 ms | 50 ms | | 3, 0 | 1,501; 1,420 |
| 200 ms | 50 ms | `far-slow-disks` | 0, 0 | 1,236; 1,350 |

Of the first 111, 105 were at the nodes whose own disks were quick, and which give up at 1.5 s. They could have been
given the longer deadline whenever decisions are slow. But decisions are slow after an outage too, when a request may
have spent a second on its handshake, so that was not built.

**Wrong guess:** that four flushes and three round trips are the bound, which would allow 250 ms over the slowest links.
They are, for one round. The three refusals there were for one slot, whose proposals came to four replicas one after
another, and each overtook the round before. [The promise](../docs/promises.md#how-slow-is-still-up) now has its
conditions.

### A loss that was not there

`thousand-rivals` through the Go client had seemed worse than at 6a7f34e, with a p99 of 5.9 to 14 ms against 3.8 to 4.7.
A run of 6 s holds five races, so its p99 is about the slowest of five decisions. Fourteen runs of each in turn, on a
busy machine, had a median of 3.8 ms (2.1 to 26) at 6a7f34e and of 3.9 (2.0 to 15) at 4112180.

**Wrong guess:** that the client's first window, cut from 1,024 calls to 128, held the rivals back. With 1,024 the
median was 6.9 (2.4 to 15).

### Which scenes can run in CI

One spurious failure stops every change, so a pass is not enough. A throwaway judge also printed how near each run came
to a limit. On 0981198, two at a time on six cores of a busy machine, all 46 runs kept every promise. The worst of each:

| | runs | an answer that was owed; refused from 1,500 ms | any answer or refusal; limit 2,000 | last refusal after a return; limit 5,000 |
|---|---|---|---|---|
| `three-return` | 8 | 219 | 280 | 293 |
| `far-outage` | 7 | 576 | 1,156 | 983 |
| `far-slow-reads` | 7 | **1,212** | 1,212 | 317 |
| `deaf` | 8 | **1,398** | 1,502 | 273 |
| `some-groups-down` | 8 | 434 | **1,859** | 455 |
| `slow-disks` | 8 | 235 | **1,890** | |

So only the first two are in the job `scenes`. The last two came that near only in the later runs. We suppose that other
programs had then slowed the machine's disk, so that calls ran to the longer deadline of 1.85 s.

**`some-groups-down --tls` over HTTP does not fit on six cores.** It collapsed in all three runs of 241a7a3 and all
three with the changes above, at least once before its first fault, and five of the six broke a promise about time.
Through the Go client it was clean, once on each.

### What was left then

- **A new proposal overtakes a round at work,** unless that has a vote which waits for its flush. Only callers that pick
  their own replica can do so, as the Go client does when it hedges. The proposal could wait like a read, but so would
  every call whose home is deaf.
- **`verdict chaos` counts no slow disk as part of a majority.** While three are slow it judges only that each request
  is answered or refused in time, and none of the refusals above was a breach to it.

## Wrong guesses

- *A call that takes longer than usual has met a failure.* Far more often it has met a queue.
- *The slow calls are duels with the deaf node's ballots.* They were waits that the failure itself had lengthened.
- *The refusal in `far-outage` is a duel.* It was a restarted node's own vote, struck out. Both times a line of logging
  showed it.

## The commits behind the published figures

Beyond the bound, it is the slots of a failed home that suffer first. With all five up and three to five disks at 450 ms a flush, 100 simulated
runs missed no answer. With one down and four at 450 ms, [one run on real nodes](bugs/one-deadline.md) at 150 slots a second missed none of 8,870. At the
peak such disks [can still cost answers](../docs/known-issues.md). The table is of three runs each at `41792d7`, without TLS, of
`verdict bench far-slow-disks --patience 3s` and [two variants of it](retrying.md#the-bound-on-slow-disks).
