# Slow is not overloaded

> **Superseded in part.** The rule against rival rounds stands, and so does the closing of connections after a restart.
> Admission by pings gave way to [admission by strain](twice-capacity.md), the refusal of the Go client after a start to
> [letting calls in gradually](coming-back.md), and the client's window to [a new one](the-go-clients-backlog.md).

The aim: never say 429 or 503 to load that could be served within 2 s. The [audit](auditing.md) had found two ways to
miss it. With all five disks at 450 ms a flush, 50,156 requests were refused or late. With three of five nodes restarted
alone, 51,078 were.

The trials used the audit's recorder and judge, with TLS, against five two-core virtual machines. A throwaway build
logged every half second what each node did, and could add a delay to each sync. The machines were uneven: three of them
lost 6 to 20% of their time to other guests, more as the day went on, and those three were the ones restarted. So **only
rows of one table that were run in turn can be compared.**

## Slow disks

The log showed processors half idle, pings of 5 ms, and four times the usual ballots. Two things had gone wrong.

- **Rounds undid each other.** A read that meets a vote waits a few usual decision times, and then finishes the round
  itself. Its higher ballot replaces the votes that still wait for the flush. The timers had learned 5 ms, and could not
  learn better until a decision ended.
- **Admission took the wait for a queue,** cut the calls in flight to 256 and then to 64, and so made a slow cluster a
  useless one.

| 450 ms a flush for 8 s, twice, at the peak | owed, and not answered in time |
|---|---|
| before | 328,497 |
| nodes: no rival round until a later proposal has won; shed only if pings are late too | 6,143 |
| the same rule in the Go client (on slower machines) | 5,021 |
| nodes: no rival while *most* later proposals wait. The client looks at its other links | 0 in one; the other began in a collapse, see below |

Nearly all of the 6,143 were slots of the Go client. When a call is late, the client also sends it to a second replica
(a *scout*), and takes the first node for failing if the second answers much sooner. Here both were answered by the same
decision. The scout won that race half of the time, and so a healthy node was blamed. All that node's calls then moved,
and each was a rival.

**Wrong guess: one later win shows that a call is late.** A retry of a decided slot wins at once, and one proposal in
twenty-five is such a retry.

What is kept:

- `node/pace/excuse.go`: a wait is no failure while most proposals begun after it wait too, for up to a second, or while
  it is no longer than others have just been. With no other traffic, the node's own flush time speaks instead.
- `node/admission`: the queue is the calls' extra wait, less what the node's own disk explains, and at most 8 times the
  delay of the quickest ping. A second bound closes by four for each time-out and opens by one for each answer. It
  replaces a mode with three constants, which a single bad tenth of a second could set off. The pings have
  [since been replaced](twice-capacity.md).
- While flushes are slow a call gets 1.9 s, not 1.5.
- The Go client sends no scout while most of a slot's replicas are late, and opens its window when a node says that its
  disk is slow.

`verdict bench slow-disks --patience 3s`, and with `--go-client`, now misses nothing: 1.00 ballots a slot, and a p99 of
920 to 950 ms, which is two flushes.

## Three of five

Here processors are scarce, and the profile is flat: packets cost, not decisions. A node that has just started is
dialled by every request until its first connections are free again. It had 1,500 after 0.7 s, and 3,000 if calls then
waited behind the Go client's backlog. Those handshakes are the overload.

| tried | what happened |
|---|---|
| Refuse HTTP calls for 2.5 s while over 256 of any kind are in flight (`f9469cc`) | The backlog filled that by itself. Every refusal came back twice, and nodes shed until 6 to 8 s after their start. |
| Never shed in the 7 s after an outage (`2dd8996`), since a refusal costs as much as an answer | **Collapse,** four times of four: pings of 2 s, and 576,000 breaches. It lasted until the other two nodes returned. |

The rule for the Go client that follows has [since been replaced](coming-back.md). Then the variants ran in turn, two or
three restarts each, at 2,600 decisions a second (first four rows) and 2,800.

| variant | restarts with no breach | last refusal, in whole seconds after the start |
|---|---|---|
| before all of this | 1 of 2 | 3, 6 |
| the new admission alone | 0 of 2 | 6, 6 |
| for 3.5 s, close connections while 32 handshakes wait | 2 of 2 | 2, 3 |
| that, and refuse the Go client while 150 calls are in flight | 2 of 2 | 1, 1 (over HTTP) |
| 256 handshakes may wait; the client's window starts at 64 | 1 of 3 | 2, 5, 6 |
| the same with 32 | 2 of 2 | 1, 3 |
| the same with 256, and the Go client refused | 2 of 2 | 2, 2 |

So admission was not what mattered, and the new one alone was no better than the old. Closing connections and refusing
the Go client are both kept (`server/port`, `node/outage.go`). The Go client is the right one to refuse: its refusals
share packets, and it queues the calls by itself. That also helps where two nodes survive and a third returns, and the
survivors may close no connection. That had 429s for 6 s and handshakes of 4 s. With both rules, six returns of either
kind broke promise 4 for none of 2.3 million requests, and HTTP was prompt again after 3 s. Two requests waited 2.4 s at
a survivor. In three of the six, HTTP calls beyond 512 were refused as well (`ee2a3ba`). That made no difference, and
was removed.

**Those six flattered.** At 3,000 a second the hold ended in a cliff: a second after the last refusal the Go client
opened its window fully, calls waited, pools dialled, and the nodes shed five seconds after the outage. It now opens
only while that adds little to the wait (`2663616`). Returns that broke promise 4: 3 of 13 before, 0 of 12 after, which
is weak evidence. At 3,300 a second these machines have no processor to spare, and it made no difference: 6 of 10, and 3
of 5.

## What it costs in a real overload

Five nodes on two cores, offered twice their closed-loop rate, in turn, three runs each, a little before `ee2a3ba`. The
HTTP connections were opened beforehand. Thousands of decisions a second:

| | closed loop | at twice that | their p50, ms | p99 in the first 3 s, ms |
|---|---|---|---|---|
| HTTP, before | 20, 22, 24 | 14.0, 13.9, 12.4 | 257-265 | 770-1,400 |
| HTTP, after | 22, 22, 23 | 14.4, 16.3, 12.3 | 138-174 | 910-1,210 |
| Go client, before | 27, 32, 31 | 30, 27, 27 | | |
| Go client, after | 28, 28, 29 | 23, 19, 26 | | |

Both recover within a second, and neither keeps 90% over HTTP. The healthy p99 of `verdict bench peak` did not move:
medians of six were 2.4 ms against 2.6 before, and 2.0 against 2.1 through the Go client. `peak-cut-off` over HTTP
misses 4 to 11 proposals, where it missed about 400: a crowded node no longer refuses what a neighbour is working on.

That table hid two regressions, which slower machines showed.

- *Shedding began at 450 ms of queueing,* to be generous. Callers that give up after a second had then asked elsewhere
  before any was refused. At 22,000 a second with `--timeout 1s`, useful thousands were 6.9 to 8.5, against 10.5 to 13.7
  before. Back at 250 ms (`0937bca`) they are 5.7 to 13.8, with a median of 10.8. Letting a ping count for 16 times its
  delay gave 11.5 to 14.6, but would take three slow disks and a burst of handshakes for a queue sooner.
- *A node that is short of processor time finds its syncs slow too,* and said so to the Go client, which opened its
  window. On one core that left 1,900 to 5,800 useful answers a second. The word now counts only if it comes within 15
  ms (`6612619`): 4,200 to 6,500.

Also tried:

- *Pings alone* (begin at 400 ms) hardly ever shed: waits of 850 ms, and 8,000 time-outs. Much of a saturated node's
  queue is in its flusher, which no ping meets.
- *Opening the client's window when a probe is 16 times quicker than its calls* fell for the same thing: 16,000 to
  20,000 a second against 26,000.
- *An integral controller* for the limit swung for seconds in the simulation. Little's law, with a rise of at most a
  quarter, does not.

## Where it stands

Three trials on `0937bca` at the peak, on the same uneven machines. No answer was wrong, and **none of the trials was
clean.**

| fault | times | owed, and not answered in time | neither answered nor refused in 2 s |
|---|---|---|---|
| every sync suddenly takes 300 or 450 ms, on three or five disks | 9 | 26 | 2 |
| all five killed, and three restarted | 6 | 0 | 0 |
| three killed, and one restarted | 6 | 0 | 577, in two of the six; up to 3.0 s |

The 26 were not traced. A call that misses its home needs two phases, which at 450 ms is all of its time. The 577 came
over HTTP/1 at the survivors, as their majority returned and pools dialled.

The aim was also a simpler design, and that is only half met. Admission has fewer modes, but the timers, the client and
the port each gained rules.

Twice the trial's own loop started a machine out of step, so that disks were wiped in the middle of a record. The judge
rightly found lost and changed decisions, and those records were discarded.
