# Room before the deadline

[Three ways](waiting-for-the-right-things.md#what-is-left) to miss promise 4 were known, each rare, and each explained
only by reading. A pass says little of so rare a thing, so a throwaway build logged each retry, rejection and hedge, and
each call over 0.6 s. The runs are of `verdict chaos` on six cores, mostly two or three at a time.

## A replica's own vote

The log confirmed the reading. In `far-outage` the slowest reads had met their own replica's vote, and waited about
770 ms for a round that had died in the outage. At 750 ms they had also asked a second replica.

The cure that had been suggested was to know a vote by its ballot's boot id. But the three slowest reads were at the
*survivors*, which had not restarted, so it was not built. Instead **a replica remembers which rounds have asked it in
the last 1.5 s** (`host/rival.go`). A round is at work only if it is among those, its node is up, and no rejection has
named a higher ballot. That covers a restart, an outage and a proposer that has just died. The last condition is for two
replicas that are both stuck behind an abandoned promise, and used to wait for each other.

That left reads of 740 ms, of slots with no vote at all. A restarted replica's new life had
[struck its reply](a-node-that-does-not-hear.md#a-vote-struck-out), and only proposals asked again at once. Now a read
does too, unless a rival is at work.

| `far-outage`, calls that were owed an answer | runs | over 0.6 s, in a run | longest |
|---|---|---|---|
| before (241a7a3) | 1 | 50 | 998 ms |
| rounds are remembered (adb9f96) | 2, one with the Go client | 11, 2 | 743 ms |
| and reads ask again (4112180) | 24, with 21.7 million requests and no promise broken | 1 in all | 640 ms |

**Wrong guess:** that a note for every vote would cost too much. Three turns of `verdict bench peak --go-client` took
34.6 to 34.9 s of processor time without it, and 34.3 to 34.8 with.

## Two slow replicas in a row

A starved machine had shown this once. Links of 50 ms and reads of 800 ms show it at will (`far-slow-reads`): four calls
gave the first slow replica 750 ms and the second as much, and were refused.

A cap of a third for every replica had been suggested. It would hurry the first hedge too, which is the one that slow
disks and overloads meet, and by reading, an excused wait would overshoot it. It was not built. Only two replicas can be
at fault while an answer is owed, so **a call turns to its third replica by the age of one second** (`node/hedge.go`).
No promise was broken in three runs of that scene, and the calls that met both slow nodes took 1.1 to 1.2 s. A wait that
all calls share is still excused, so slow disks start no more rivals: `slow-disks` had 9 retries and 8 hedges in a run,
against 10 and 3.

## Two phases on slow disks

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
another, and each overtook the round before. [The promise](../docs/failures.md#how-slow-is-still-up) now has its
conditions.

## A loss that was not there

`thousand-rivals` through the Go client had seemed worse than at 6a7f34e, with a p99 of 5.9 to 14 ms against 3.8 to 4.7.
A run of 6 s holds five races, so its p99 is about the slowest of five decisions. Fourteen runs of each in turn, on a
busy machine, had a median of 3.8 ms (2.1 to 26) at 6a7f34e and of 3.9 (2.0 to 15) at 4112180.

**Wrong guess:** that the client's first window, cut from 1,024 calls to 128, held the rivals back. With 1,024 the
median was 6.9 (2.4 to 15).

## Which scenes can run in CI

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

## What is left

- **A new proposal overtakes a round at work,** unless that has a vote which waits for its flush. Only callers that pick
  their own replica can do so, as the Go client does when it hedges. The proposal could wait like a read, but so would
  every call whose home is deaf.
- **`verdict chaos` counts no slow disk as part of a majority.** While three are slow it judges only that each request
  is answered or refused in time, and none of the refusals above was a breach to it.
