# Coming back from an outage

**A start reads its newest tables ahead, puts compactions off for 10 s, and fills its filter before it opens its port.** The rules for
[the crowd](#the-crowd) that meets a returning node, the port that stayed closed among them, went with the old server and
admission (`b6b06d7`, `880aa56`); [storms of handshakes](handshake-storms.md) has what took their place. Figures from
[the crowd](#the-crowd) on are of those rules, and say nothing of the present ones.

## A cold start on a slow disk

After all five machines lost power, with disks capped at 200 operations a second,
[callers waited about 10 s](fault-testing.md), even when the nodes voted at once. The promise is seven. We suspected
cold reads, the scrub that starts after 3 s, compaction, and repair.

Five machines of two cores under that cap ran `verdict chaos --endpoints ... --rate 3000`, and lost power together. A
probe made ten proposals a second, and asked again until each was answered. On the nodes we sampled `/proc/diskstats`
and the goroutines each second.

**It was cold reads.** For six seconds after the store had opened, the disk did exactly 200 reads a second, of about 8
KiB. The goroutines that waited for them were looking up slots, for a vote or for a page of a copy, with their group
locked and their peer's other messages behind them. A reboot empties the system's cache, and Pebble fetches one block at
a time and tells the kernel not to read ahead. Neither the scrub nor a compaction was in the samples that we read. A
compaction was to blame [another time](#the-slow-start).

The same disk gives over 100 MiB a second in large reads. So a start now reads the newest 512 MiB of tables, a mebibyte
at a time, beside its other work (`store/database.go`). After a plain restart they are in the cache already.

Seconds from the start of the processes, one run each:

| build | slots | marks | enough stores are open | all that waited is answered |
|---|---|---|---|---|
| b3207e3 | 1.1 million | kept | 2.8 (one node's) | 9.2 |
| with [sketches](copying-what-was-missed.md) | 1.2 million | kept | 7.3 (one node's) | 8.1 |
| and reading ahead; only four nodes came back | 1.6 million | kept | 4.0 | 5.7 |
| 44c24b6 | 5.2 million | lost | 5.0 | 13.6 |
| ca61579: sketches and reading ahead | 5.3 million | lost | 4.8 | 6.8 |

In the last run the disk was done after 7 s, and then read next to nothing. Before, it was still at 20 to 60 reads a
second half a minute later. None of that run's 592,888 decisions was lost.

The second row is a cost of sketches that we had feared: loading them takes about a thousand small reads. Reading ahead
hides it.

**Not measured:** a store well beyond 512 MiB, whose oldest tables stay cold, and a disk that is short of bytes rather
than of operations. Reads of old slots there cost what the disk charges.

## The filter comes first

With [the collapse](admission.md#the-collapse-on-two-cores) gone, rebooted nodes of two cores with six million slots still missed 3,376 owed answers in two
returns, nearly all of them HTTP/1.1 callers that waited for a handshake. A profile of the second second showed 12% in filling the Bloom
filter, and 26% in the look-ups that Pebble serves until it is full. Filling is under a second of work, but with that share it took four.

So **the port opens when the filter is full,** or when the 2 s that a start already allows its store are over (`2a66000`). The replicas
vote and catch up meanwhile. Two runs of the same returns missed none, and 302 and 864 requests took over 2 s, where 9,406 had. A small store
waits for nothing. A caller that comes in that second finds the port closed and asks another node.

Making the filling quicker failed: reading 32 words ahead of their atomic writes took 217 ms for six million, against 128.

## Two audits that missed the time

Two [audits](auditing.md#the-round-on-12a4785) missed promise 4 when nodes started or a majority returned. Once a store
took 6.6 s to open after a loss of power, which cost 91,812 answers. Once a node shed load until 7 s after its start.
The rules for those seconds were windows of 2.5, 3.5 and 4 s, each fitted to a trial.

The trials here use the audit's recorder and judge, from two machines of six cores, against five of two cores with TLS
and 1.5 million slots stored. A throwaway build logged each step of a start with the disk's count of operations, and the
node's queues four times a second. It could also change a rule while it ran, so that variants took turns every 12 s.
That mattered: the machines' speed drifted by more than most effects, and one build at one rate was clean once and
collapsed ten minutes later. **Only figures that were taken in turn can be compared.** The peak is 3,000 decisions a
second.

## The slow start

We suspected the log's replay and the flush that follows it. Seconds for each step of `Open`, after a kill that emptied
the system's cache, at 200 operations a second:

| | Pebble opens | the logs are read | they are replayed | the groups are loaded | flush, new log and mark | in all |
|---|---|---|---|---|---|---|
| as a rule | 0.2 | 0.6 to 1.4 | under 0.1 | 0.1 to 0.6 | 0.2 at most | 1.0 to 2.0 |
| with a compaction due | **1.1 to 2.4** | 0.4 to 0.7 | under 0.1 | 0.2 to **1.9** | 0.3 at most | 1.9 to 5.1 |

**It was a compaction.** One that the loss of power has cut short is due again, and Pebble starts it while it is still
opening. Each of its own syncs, and then each of our reads, waited among some 400 of the compaction's operations. After
2 s the node took its disk for hung and opened its port. It held each call for 1.5 s, so thousands connected, and the
opening lost the processor too. A start writes about 25 times and reads 250 to 350 times; the logs are slow to read only
because the tables are [read ahead](#a-cold-start-on-a-slow-disk) beside them.

What is kept (`d8dfcd0`, `cbfe339`):

- **No compaction in the first 10 s** (`store/database.go`), unless level 0 is twice as deep as usual or the store is
  new.
- **The port stays closed until the node can be of use** (`node/startup.go`): its store is open, or a read through the
  other nodes has been answered. Failing both, it opens after 4 s.
- A node whose store is still opening drops the others' probes, and they waited a second before they asked again. Those
  that cannot vote now ask after 0.2 s.
- Rebooted nodes wait a second for the fifth. For one that is known to be down, that second now runs while the store
  opens. Nor do they wait for one that has lost its disk (`3629457`), which the audit found them chasing as it filled.

Four rebooted nodes, at 3,600 a second, with a compaction due, in turn:

| | the last store is open | first decision | last refusal |
|---|---|---|---|
| before | 5.1 | 6.8 | 8.0 |
| after, twice | 1.8, 1.8 | 2.0, 2.1 | 2.8, 2.9 |

The price: a store that has not compacted is larger, so a second start within those 10 s took 1.9 s, where it had taken
1.2.

Not done: reading only the live part of each log would save about 35 operations by our estimate, and weaken the search
for a gap. Loading the groups without touching every table needs a new format.

## The crowd

An HTTP call holds a connection, so a pool needs as many as its rate times the wait. When a majority returns, the node
that made it is cold, and every call waits for that node. A survivor's pools had about 250 connections, and half a
second's wait made them dial 1,900. If handshakes then lengthen the wait, there is no way back until the load falls. So
what is scarce is *short waits*, and the cure is to bound the calls in flight before the wait has grown, not after.

Two survive, and a third starts after 5 s of outage, having missed 6 s. At 4,500 a second, three returns each, in turn:

| what bounds the calls | last refusal, s | longest wait at a survivor, s |
|---|---|---|
| nothing but the usual admission | 6.8+, 6.8+, 5.8 | 4.3, 4.5, 3.9 |
| the same, but no call waits at a node that is known to be down (`db9bab3`; so do all below) | 2.4, 5.7, 6.8+ | 1.5, 3.8, 4.0 |
| the old window: for 2.5 s the Go client is refused while 128 calls of any kind are in flight | 1.3, 2.1, 6.8+ | 0.9, 1.6, 4.3 |
| the Go client may have 64 in flight while handshakes queue | 2.2, 4.4, 3.5 | 2.0, 2.9, 2.6 |
| that, and copying pauses while they queue | 3.1, 6.8+, 6.6 | 2.2, 3.5, 4.1 |
| nothing, but the port opens 0.8 s later | 2.8, 4.2, 4.2 | 2.0, 2.8, 2.9 |

A plus is a trial that ended before the refusals did. Each dead node had cost a waiting call up to 0.4 s, which is why
the first two rows differ.

Reacting to handshakes comes too late, and a window ends in a cliff: the backlog is let go at once, and the pools dial
after all. Admission already knew how to end an overload gently, by an eighth each tenth of a second, more slowly under
strain, and altogether once nothing is shed. So an outage or a restart now **puts the door into that state**
(`Door.EaseIn`), at 64 calls for the Go client and 192 for the rest. Three restart alone, at 3,800 a second, twice each
in turn, as one recorder saw it:

| | last refusal, s | last request that took over 0.5 s began at | such requests |
|---|---|---|---|
| the old window | 3.2, 2.3 | 3.9, 4.7 | 3,221, 1,037 |
| **easing in** | 1.6, 1.6 | 1.7, 1.7 | 91, 154 |
| easing in only the Go client | 1.6, 1.6 | 1.7, 1.8 | 84, 369 |
| easing in, but taking every connection | 7.8+, 7.6+ | 7.3, 7.1 | 15,668, 12,184 |

The third row is as good here, but in two returns it left survivors with waits of 1.7 and 2.5 s, where easing in all
left 1.3 in one. The last shows that a restarted node must still close the connections that it has no time for. That is
the one window left. It is the 4 s that a woken node has too, counted from the start of the process: from the opening of
the port, as before, it outlasted the promise after a slow start.

Since a later port had helped, a restarted node now gives its copying a head start, until it has caught up or for a
second (`da33add`). All this applies only with TLS. It replaced the window, two clocks in the node, and a flag on every
request.

That first version had a flaw, found by reading. On six or more nodes some of a node's groups can lose their majority
while others keep it. Each futile call then narrowed the door again, for the healthy groups too: 13,162 decisions of a
possible 31,000. The door is now left alone while any group decides (`780c474`).

## Where it stood

`6a7f34e` against `780c474`, in turn, each with its own Go client. The later commit also has a
[cheaper start](batching.md#earlier-room-to-spare), new admission and a new client, so the gain is not this entry's alone. Seconds from
the return until the last refusal, broken connection or late answer; a late answer counts from 2 s before it came. The
limit is 5. Each figure is one return, by the worse recorder.

| | the peak, before | after | 3,600 a second, before | after |
|---|---|---|---|---|
| three restart alone, and two must copy 11 s | 2.9 | 1.9 | 3.4 | 2.2, 2.4 |
| a third returns to two survivors after 8 s | 2.0 | 1.5 | 2.4 | 4.0, 2.5 |
| the other two rejoin | 0.5 | 1.5 | 1.3 | 1.3, 1.3 |
| four reboot at 200 operations a second, with 3.8 million slots | **5.4, 5.3** | 3.7, 2.8, 3.1, 2.9 | | |
| the same with 1.5 million and a compaction due | | 2.6, 4.1 | | 2.5, 3.1 |
| two wake from a freeze of 12 s (9 s at 3,600) | 4.2 | 4.2 | 5.0 | 4.4, 4.6 |
| three wake from one of 6 s | **5.3** | 4.0 | **5.1** | 4.8, **5.4** |

With four rebooted and the fifth empty, at 3,600 a second, it was 7.1 s before easing in and `3629457`, and 3.9 s after.

At the peak no request was late. The aim of 3 s is met for restarts on quick disks, and only about half of the time on
slow ones. **At 3,600 a second neither run was clean:**

- In one return a survivor whose host throttled it stalled for a fifth of a second. Its pools dialled 2,000 times, and
  381 requests took up to 2.8 s.
- As an outage begins, calls wait for half a second before the node gives up on them, and pools dial for that too. Six
  refusals then took 2.04 s.
- When three woke, 103 requests at the other two took up to 2.7 s, and once 478 were shed after the 5 s. The recorders
  ran out of sockets in that scene, even at the peak, so it is not a fair trial either way.

A woken node takes its 4 s by design, since [a crowd sent away faster](handshake-storms.md#wrong-guesses-about-the-crowd) swamps the
others. Easing in has a price: a store that opens after 3.5 s may still be shedding at 5. Twice, at 3,800 and 4,500 a
second, killing two nodes a second after the load began set off a collapse that lasted over a minute, in every variant,
with the recorders saturated too. The returns within those minutes are left out above, and the collapse was not traced
([one like it was, later](handshake-storms.md#the-collapse)). Not tried: keeping more connections in use during an
outage, so that the first stall finds some spare.

## Wrong guesses

- *The scrub, a compaction or repair is to blame for a cold start.* Those were three of our four suspects.
  The samples showed the fourth.
- *The flush of the replayed log is what makes a start slow.* It took 0.3 s at most, with up to 10 s of writes to
  replay.
- *Copying should give way to calls.* It was a third of a returning node's work, so we held voters to 3,000 records a
  second while calls queued. A return that had been clean then refused for 7 s, though that was one run of each. A
  replica that has not caught up needs two phases for its own slots, so slow copying is dear. The opposite, a head
  start, was right. That variant was not committed.
- *Reading ahead should wait until the logs are read.* Loading the groups then fetched single blocks, and took a second
  in place of 0.3.
- *Handshakes are most of the cost.* They were 8% of a returning node's profile, and look-ups on the disk 34%. A cheaper
  one had [been looked for](handshake-storms.md#can-a-handshake-be-made-several-times-cheaper) already, and tickets that
  survive a restart would not help the audit's clients, which keep none.

One run at 4,800 a second was judged to have changed decisions. Calls that were still pending had reached the next run's
restored disks. Cut at the run's end, both its records broke no rule of safety, and the auditor's own check of one
agreed.

## The commits behind the published figures

On Pebble, before tables were shipped:

- **A refill.** With cores to spare, an earlier build copied five million records in 10 to 13 s under load
  (`go test ./test -run - -bench CatchUp -timeout 30m`). At the peak over TLS, `ca07c5e` [filled an empty disk](auditing.md#the-seventh-audit) with 5.5 million in 34 s
  on four cores, and with 6.4 million in 77 s on two. So allow minutes there, and wait for `/readyz`.
- **After a loss of power** a store of a few million records [opened in two to five seconds](coming-back.md), on an earlier build
  and a disk of 200 operations a second.
