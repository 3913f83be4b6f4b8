# Slow is not overloaded

The aim: never say 429 or 503 to load that could be served within 2 s. The [audit](auditing.md) had found two ways to miss it. With all five
disks at 450 ms a flush, 50,156 requests were refused or late. With three of five nodes restarted alone, 51,078 were.

The trials used the audit's recorder and judge, with TLS, against five two-core virtual machines. A throwaway build logged every half second what
each node did, and could add a delay to each sync. The machines were uneven: three of them lost 6 to 20% of their time to other guests, more as the
day went on, and those three were the ones restarted. So **only rows of one table that were run in turn can be compared.**

## Slow disks

The log showed processors half idle, pings of 5 ms, and four times the usual ballots. Two things had gone wrong.

- **Rounds undid each other.** A read that meets a vote waits a few usual decision times, and then finishes the round itself. Its higher ballot
  replaces the votes that still wait for the flush. The timers had learned 5 ms, and could not learn better until a decision ended.
- **Admission took the wait for a queue,** cut the calls in flight to 256 and then to 64, and so made a slow cluster a useless one.

| 450 ms a flush for 8 s, twice, at the peak | owed, and not answered in time |
|---|---|
| before | 328,497 |
| nodes: no rival round until a later proposal has won; shed only if pings are late too | 6,143 |
| the same rule in the Go client (on slower machines) | 5,021 |
| nodes: no rival while *most* later proposals wait. The client looks at its other links | 0 in one; the other began in a collapse, see below |

Nearly all of the 6,143 were slots of the Go client. When a call is late, the client also sends it to a second replica (a *scout*), and
takes the first node for failing if the second answers much sooner. Here both were answered by the same decision. The scout won that race half of
the time, and so a healthy node was blamed. All that node's calls then moved, and each was a rival.

**Wrong guess: one later win shows that a call is late.** A retry of a decided slot wins at once, and one proposal in twenty-five is such a retry.

What is kept:

- `node/pace/excuse.go`: a wait is no failure while most proposals begun after it wait too, for up to a second, or while it is no longer than
  others have just been. With no other traffic, the node's own flush time speaks instead.
- `node/admission`: the queue is the calls' extra wait, less what the node's own disk explains, and at most 16 times the delay of the quickest ping.
  A second bound closes by four for each time-out and opens by one for each answer. It replaces a mode with three constants, which a single bad tenth of a second could set off.
- While flushes are slow a call gets 1.9 s, not 1.5.
- The Go client sends no scout while most of a slot's replicas are late, and opens its window when a node says that its disk is slow.

`verdict bench slow-disks --patience 3s`, and with `--go-client`, now misses nothing: 1.00 ballots a slot, and a p99 of 920 to 950 ms, which is two flushes.

## Three of five

Here processors are scarce, and the profile is flat: packets cost, not decisions. A node that has just started is dialled by every request until
its first connections are free again. It had 1,500 after 0.7 s, and 3,000 if calls then waited behind the Go client's backlog. Those handshakes are the overload.

| tried | what happened |
|---|---|
| Refuse HTTP calls for 2.5 s while over 256 of any kind are in flight (`f9469cc`) | The backlog filled that by itself. Every refusal came back twice, and nodes shed until 6 to 8 s after their start. |
| Never shed in the 7 s after an outage (`2dd8996`), since a refusal costs as much as an answer | **Collapse,** four times of four: pings of 2 s, and 576,000 breaches. It lasted until the other two nodes returned. |

Then the variants ran in turn, two or three restarts each, at 2,600 decisions a second (first four rows) and 2,800.

| variant | restarts with no breach | last refusal, in whole seconds after the start |
|---|---|---|
| before all of this | 1 of 2 | 3, 6 |
| the new admission alone | 0 of 2 | 6, 6 |
| for 3.5 s, close connections while 32 handshakes wait | 2 of 2 | 2, 3 |
| that, and refuse the Go client while 150 calls are in flight | 2 of 2 | 1, 1 (over HTTP) |
| 256 handshakes may wait; the client's window starts at 64 | 1 of 3 | 2, 5, 6 |
| the same with 32 | 2 of 2 | 1, 3 |
| the same with 256, and the Go client refused | 2 of 2 | 2, 2 |

So admission was not what mattered, and the new one alone was no better than the old. Closing connections and refusing the Go client are both kept (`server/port`, `node/crowd.go`). The Go client is
the right one to refuse: its refusals share packets, and it queues the calls by itself. That also helps where two nodes survive and a third returns, and
the survivors may close no connection. That had 429s for 6 s and handshakes of 4 s. With both rules, six returns of either kind broke promise 4 for none of 2.3 million requests,
and HTTP was prompt again after 3 s. Two requests waited 2.4 s at a survivor.
In three of the six, HTTP calls beyond 512 were refused as well (`ee2a3ba`). That made no difference, and was removed.

## What it costs in a real overload

Five nodes on two cores, offered twice their closed-loop rate, in turn, three runs each. Thousands of decisions a second:

| | closed loop | at twice that | their p50, ms | p99 in the first 3 s, ms |
|---|---|---|---|---|
| HTTP, before | 20, 22, 24 | 14.0, 13.9, 12.4 | 257-265 | 770-1,400 |
| HTTP, after | 22, 22, 23 | 14.4, 16.3, 12.3 | 138-174 | 910-1,210 |
| Go client, before | 27, 32, 31 | 30, 27, 27 | | |
| Go client, after | 28, 28, 29 | 23, 19, 26 | | |

Both recover within a second. Shedding begins later, at 450 ms of queueing and not 250. The healthy p99 and that of `peak-pause` did not move beyond their noise.

- *Pings alone* (begin at 400 ms) hardly ever shed: waits of 850 ms, and 8,000 time-outs. Much of a saturated node's queue is in its flusher, which no ping meets.
- *Opening the client's window when a probe is 16 times quicker than its calls* fell for the same thing: 16,000 to 20,000 a second against 26,000. So the node now tells the client when its disk is slow.
- *An integral controller* for the limit swung for seconds in the simulation. Little's law, with a rise of at most a quarter, does not.
