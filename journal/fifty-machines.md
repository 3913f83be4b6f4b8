# Fifty machines, and a thousand processes

Everything had been built on five nodes. This is what broke at size. The machines were virtual, with two cores each, and
their network ran through tunnels on those same cores. They differ in speed, so a single run is good to perhaps a fifth.
These visits were before [HTTP/2](serving-http.md) and the present [flow control](../docs/architecture.md#answering-in-time).
[docs/performance.md](../docs/performance.md) has the latest figures.

## Ten times the machines gave less than three times the decisions

Five machines decided 50,000 to 69,000 slots a second. Fifty began at 275,000, and in 15 seconds sank to 37,000, with
22,612 timeouts.

The placement makes ten islands of five ([placement.md](placement.md)). Callers that each wait for an answer all end up
at the slowest one, here 20,480 of them. **Wrong guess:** that an island cannot bear so many. Alone, under the same
20,480, it held a steady 29,000. Two other things were wrong.

**Packets again.** The node's process had a third of each machine, and tunnels and the hypervisor most of the rest. The
[budget of writes](batching.md#earlier-a-budget-of-writes) is fixed, and generous enough not to touch the peak. But a call that
queues for 30 ms loses little by waiting another. So a write now costs the budget a 32nd of the time that calls have
lately spent queueing, if that is more than its usual price (`e763e14`). Queueing is the mean wait less the best mean
wait, so distance does not count, and it is zero with fewer than 64 calls in flight.

| 50 machines, 12 s | decisions a second | p99, ms |
|---|---|---|
| 8,192 callers, before | 281,000 | 185 |
| 8,192 callers, after | 351,000 | 83 |
| 20,480 callers, after | 422,000 | 260 |

**One pace for the whole cluster.** The Go client called an attempt late at three times the median of all its answers,
which nine fast islands set. So every node of the slow island was always late, and calls were moved among them. Each
node is now judged by the pace of its own groups, if that is slower (`a7f106e`). With 40,960 callers the nodes' own
hedges fell from 8,855 to 1,093, and decisions went from 353,000 to 381,000 a second, which is within the noise. So the
collapse was ended by the first change, and this one is kept for its reason more than for its figure.

That left fifty machines at 6.4 times five. We blamed the slowest island's processors, which were full. But they were
full of three kinds of waste.

## The slowest island, three times over

Every island gets a tenth of the slots, so ten times the slowest is the ceiling. The slowest of ten fives, each run
alone, had 0.75 to 0.9 of the median's speed, so the machines allowed 7.5 to 9-fold. All runs here are of 12 s, and
single unless several figures are given.

**1. Shed calls came back dearer.** One five stands in for the slowest island if it is given all 20,480 callers. For
each decision it then shed 0.8 calls, and each of those paused and went to the next replica, which is not the slot's
home and needs a round more. The client's window on a node now narrows when that node sheds, as TCP's does, and a shed
call keeps its place at the head of the queue (`c0b5aa9`).

| two sets of five, 20,480 callers | thousand decisions a second | timeouts | shed for each decision |
|---|---|---|---|
| a fixed window of 1,024 | 48, 43 | 13,195 and 15,583 | 0.82, 0.89 |
| a window that narrows | **74, 67** | none | 0.006, 0.008 |
| the same, and no call moved off a slow node | 76, 63 | none | 0.009, 0.010 |

An island with ten times the callers is now faster than one that is just full, which made 50 and 52. Fifty machines went
from 372 and 366 to 454 and 446.

**2. Calls arrived in a trickle.** Among five nodes, a packet of a hundred answers sets off a hundred calls over five
links. Among fifty they spread over fifty, and the busiest node gets packets a tenth the size. So while calls queue at a
node, the client leaves a gap between its writes to it (`791cd37`).

| gap, as a share of the usual wait | none | 1/16 | 1/8 | 1/4 |
|---|---|---|---|---|
| fifty machines, 20,480 callers | 406 | 451 | 478 | **507** |

Five machines did not notice: 62 with 1/8, against 61. What we shipped is a quarter of the wait less the best wait, so
that distance does not count. A half, up to 16 ms, gained nothing more.

**3. Repair fetched what was on its way.** With that we had 8-fold, and thought it done. On another fifty machines,
faster and less alike, it was 5.4 to 6.5.

- **Wrong guess:** that the machines share hosts, and slow each other when all are busy. Ten separate fives at once made
  82 at the median, and 81 a few at a time.
- **Wrong guess:** that the client moves too many calls off slow nodes, or back too soon. Five variants made 435 to 498,
  and the client as it was 433 to 524.

The counters had it. In the slow islands each node had *copied* 230,000 to 850,000 records while 590,000 were decided;
the same machines as a cluster of five copied 7,000 to 28,000. The slowest machine lags its peers. Over 200 groups that
lag is a small difference in each, but over an island's 20 it is more than a sketch can tell, so repair fell back to the
log and to scans. Its budget of waste has a burst of 200,000, and a twentyfold discount for scans on a node with few
calls. The lagging node had few, since the client avoided it.

A node that takes more than 20,000 messages a second now has a burst of 5,000 and no discount (`0207004`). In turn on
the same machines: 657, **502 without**, 638. That was 8-fold again. Half an hour later the median five had sped up from
81 to 91 and the slowest had not, so the figure that we publish is 7.0.

**What this costs.** Under a flood that lasts, the slowest machine of an island misses some votes, and is not repaired
until the flood ends. After 50 million slots in 103 s, 13 nodes of the 50 lacked up to 3.2% of their records. That is
more than a sketch tells, so they scanned, and the last was whole after 150 s. Holding the majority back for the slowest
would keep five copies, and let one sick machine set the pace of its groups.

**Not built:** homes weighted by speed. The client already moves calls off a node that is twice as slow as the next, and
the third row above shows how little that is worth either way: a machine votes on every slot of its island, and is the
home of only a fifth.

## A repair of 42 minutes

After the fill, one voter of the slowest island lacked 6,545 of its 5 million records, and went on lacking them. Nothing
was lost, and status called it healthy. We saw it only by comparing `verdict_records` within islands.

Background repair may fetch 2,000 records a second that it turns out to have. Under a flood of writes that cannot keep
up, so every cursor falls out of the change log. That is harmless if the digests agree once it is quiet, as they did in
nine islands. In the tenth they did not, and all five nodes began to scan whole groups at 2,000 records a second. When
we then cut a zone off, what that island's node missed waited behind the scan; the other nine were mended in two
seconds.

A scan, unlike a stream of writes, has an end. It now gets twenty times the budget on a node with few calls in flight. A
rolling restart had mended the island before that could be tried there, so it was tried on one machine: a node was
frozen while a store of a million records gained 400,000. Before, it had none of them a minute after it woke, and would
have needed eight more to reach the first. After, it had them all within 25 s. (A first trial showed 5 s. Its random
names happened to put the missing records at the start of the scan.)

It is still a scan of everything to find a thousandth. And a node that restarts with such cursors scans at full speed:
in that rolling restart one copied 7 million records, and the worst p99 after a restart was 34 ms, against 15 in the
next round. We thought that digests of ranges would end both; [sketches](copying-what-was-missed.md) did.

## Judging deadlines on machines that the judge does not run

The first round of faults recorded ten nodes and judged no deadline, since `verdict chaos` knew only of the faults that
it did itself. It could have asked the nodes when they had a majority, but a node that says it has none could excuse
anything. So whoever does the faults now logs them, with the two times between which each took effect (`d910129`).

The local judge says that answers are owed while at most two nodes of the whole cluster are amiss. With a zone of ten
cut off that would owe nothing, though every group has four of its five. What is owed is now worked out for each set of
groups with the same holders. That also showed a gap in the local runs: a single node that was cut off counted as a
minority only if some other node was down.

The stricter judge then reported guesses within 55 ms of a freeze. The rig was wrong: it called a node frozen once the
signal was sent, and on a busy machine some thread was still running in 263 of 500 tries. It now waits for the stop
(`fc7f404`): none of 500.

**Plain HTTP had waited up to 3 s**, and we suspected that nodes went on forwarding to a silent peer. They do not:
through a node that runs, a proposal on the affected groups had a p99 of 15 ms or less. The seconds were the caller's
own patience, spent on the silent node itself. It was three times over probably because our list of endpoints was in
order of zones: with the zones mixed, the longest wait in a trial was 1.02 s, and 127 ms with a patience of 100.

**The trial, with 10 million slots, broke no promise. The run that counted did**, in 14 requests and two exits.

- The exits, and the late request that the report showed with them, came at the edges of logged restarts. Each machine
  had noted its own, and we allowed 50 ms for its clock. Those three were 69 to 102 ms ahead. The log was wrong, so we
  measured the clocks and kept the 50 ms.
- Two requests to one node took 2.5 s, with no fault in force. The node's own record of its waits had gone with its
  restart. So we ran the peak and the restarts again, with bare TCP echoes between all machines, and read that record
  before each restart. No promise was broken, and no node had taken more than a second over any request. But the echoes
  stalled 228 times for over 150 ms, and 13 times for 1 to 1.9 s, in bursts on some of one machine's connections. That
  fits, and is no proof. The judge excuses a stall of its own machine and none of the network, and we left it so.

**Found late:** the full store decided 272,000 a second flat out, against 640,000 when empty.
[The cause](store-speed.md#a-full-store) was the restart before it.

## The second visit

The rounds above left two doubts, the clocks and the network, so we came back with a better rig. The judge's rules and
the faults were the same.

**No clock but the judge's.** Whoever is about to do a fault tells a small recorder on the judge's machine, waits for
its answer, does the fault, and tells it again. The two stamps surely enclose the fault, and for a signal they are some
5 ms apart, where the allowance had been 100. Faults that come from outside the machines are enclosed by two stamps
taken there as well, 1 to 3 s apart. We measured the offsets all the same. They ran from -52 to 253 ms, and one drifted
by 17 ms within a round, so no fixed allowance would have been both tight and true.

**Evidence that excuses nothing.** The judge's machine sent every other one a TCP echo and a UDP echo ten times a
second. Every machine noted its own stalls, steal and retransmissions. The network does stall, also to a machine that
runs no node. Its packets are held and then arrive together, with none lost, for up to 1 s. In the two rounds that had
stalls, the longest HTTP wait came with one: 413 ms beside an echo of 409, and 662 beside one of 712. We match them by
time alone, since the report does not name the node. That makes the two waits of 2.5 s likelier to have been the
network, and still does not prove it.

**The read-back collapsed, on `0b48197`.** Its fault round had been clean. Then we read all 50 million slots back with
20,480 callers, as before, and got 20,000 answers a second in place of 600,000, with calls that ran out of their 60 s.
We stopped it after 271 s. No answer was wrong. Nine islands were half idle, and each node of the tenth was refusing
100,000 look-ups a second. Two changes of that day had met:

- A node refused a look-up when the queue for [its readers](a-disk-that-hangs.md) was 250 ms long, taking that for a bad
  disk. Here it waited for the processor, on all five alike. So the client went on to the other 45 nodes, which forward.
- A forwarded call had been made to look for another replica every 35 ms or so, to get past a deaf one sooner. That had
  replaced its back-off, so it now went round the five dozens of times.

Neither shows among five machines, where there is nobody else to forward. A queue whose reads are quick now has 1.5 s,
and a call backs off once it has asked every replica (`d301909`). The same read-back then took 87 s, straight after a
restart of every node. We made both changes at once, and do not know whether either would do alone. The client still
tries every endpoint when a whole group refuses.

**Three fault rounds, on three commits, broke no promise,** and none was repeated. **The 20 minutes at the peak missed
their aim,** at a p99 of 11.5 ms against 6.4 on an empty store. Our mistake was to take the two 40 minutes apart, on
machines that were slowing down. We did not run it again. A minute of each, back to back, gave 18 and 15.

## The third visit

The client and admission had been rewritten, so everything was run again, once, on `3629457` and `d0cc3f8`. Nothing
broke. [Taken in turns](store-speed.md#timing-a-full-store-against-an-empty-one), a full store's p99 was 1.07 times an empty one's.

| | second visit | third |
|---|---|---|
| thousand decisions a second, on 5 machines and on 50 | 69 and 501 | 71 and 601 |
| the fill | 127 s; 4 nodes lacked records for up to 80 s | 99 s; none lacked any 5 s later |
| bytes a record, on the median node | 104 | 108 |
| longest wait on the affected groups, ms: Go client and HTTP | 67 and 124 | 86 and 95 |
| requests that the plain HTTP load beside the faults missed | 14 | 73 |

The machines were others, and more alike: the slowest five made 64,000 a second, against 51,000. That is enough to
explain the better scaling, so we do not credit the code. The four bytes are those of the filter, which is now stored.
The misses that we saw were refusals by the cut-off zone. They now come at 0.5 s, where they used to race the caller's
patience of 1 s, after which it tries another node. We did not check that this accounts for all.

Among 1,000 processes, one run over plain HTTP had a p99 of 201 ms, with other work on the machine. Straight after, in
turn, `6a7f34e` gave 8.9 and 7.7, and `3629457` gave 7.5 and 8.6.

## Every round of faults

The waits are of proposals on the affected groups.

| commit | judged | longest wait: Go client, ms | HTTP |
|---|---|---|---|
| `b02c7ef` | **14 late requests and two exits.** Two requests took 2.5 s with no fault in force, probably in the network. Those of the rest that we examined were errors of the clocks in our log | 22 | 513 |
| `83f35c7`, the restarts only | no promise broken | 32 | 115 |
| `0b48197` | no promise broken | 35 | 413, as bare echoes stalled too |
| `d301909` | no promise broken | 44 | 662, likewise |
| `12a4785` | no promise broken | 67 | 124 |
| `d0cc3f8` | no promise broken | 86 | 95 |

## A thousand processes on one machine

They formed at the first try, and then could not keep up. With one replica a node there is nothing to batch: a decision
woke threads some 260 times and cost 5 ms of CPU over its five nodes, where fifty loaded machines spend a twentieth of
that. Two fifths of a profile was the kernel switching tasks.

| 250 nodes, 750 slots a second for 5 s | CPU seconds |
|---|---|
| two threads a node | 25.0 |
| one thread | 20.8 |
| two threads, and a decision's mark waits 200 ms for the next vote's flush, not 50 (`304bc46`) | 21.3 |

At 1,000 nodes and the peak, through the Go client, the p99 went from 2,957 ms to 1,083 with the longer wait and a
connection to every node, and to 276 with one thread too. A large local cluster now gives its nodes one thread. Real
machines keep four ([runtime-settings.md](runtime-settings.md)).

**Wrong guess:** that the rest was the same. A second profile had the processors a third idle, and the nodes waiting in
the kernel's throttle for the one disk, which was asked for 15,000 flushes a second. With the data in memory and nothing
else changed, the p99 was 4.8 ms, against 88 a minute earlier. A thousand machines have a thousand disks, so we left it.

These are the last runs at the peak. None had a miss or a wrong answer; with fewer cores to spare, an earlier commit had missed by the thousand.

| commit | data | other work on the machine | p99, ms: Go client | plain HTTP |
|---|---|---|---|---|
| `3629457` | in memory (`--data /dev/shm`) | about 7 cores | 3.7 and 4.6 | 201 |
| | in memory | none | | 7.5 and 8.6 |
| `12a4785` | on its one disk, which is asked for 15,000 flushes a second | 12 cores | 169 | |

The Go client had kept to 256 connections. Among 1,000 nodes that leaves nearly a quarter of the groups with none, by
our count, and all their calls go to the one endpoint that comes first. The default is now 1,000 (`433ebe6`).

**Left as it is:** a node keeps links to 256 strangers at most. Among 1,000 nodes, most plain HTTP requests that go to a
random node therefore open a connection to be forwarded, which takes two more round trips, or three with TLS. Forwarding
through the same seat of every group would need only 199 links, but a second hop.

## The published figures of a thousand nodes

    verdict dev --nodes 1000 --port 20000                      # forms such a cluster
    verdict bench peak --nodes 1000 --duration 15s --go-client # forms it, loads it, and checks every answer
    go -C bench run . footprint                                # gives the plot below

These figures are of an earlier design. On a virtual machine of 32 cores, 1,000 processes of one replica each form their 200 groups in 3 s, with their data in
memory. They took the peak with no miss and no wrong answer, at a p99 of 3.7 and 4.6 ms through the Go client and of 7.5
and 8.6 over HTTP. That takes 15 to 20 of the cores: beside seven cores of other work, HTTP had 201 ms. With all the data
on one disk it is [far slower](fifty-machines.md#a-thousand-processes-on-one-machine).

![What the mean node costs, against the size of the cluster](../docs/footprint.svg)

Each node has one replica and the same load at every size. Idle, it keeps eight connections, sends 18 frames a second
and uses under half a percent of a core, however many others there are. It has 30 to 38 MiB, about 24 of them the
binary. The bump in the plot does not come from the cluster's size. A large local cluster gives each node one thread,
and such a node sometimes starts with 8 MiB more, even among ten. The one thing that grows is the map, which takes 0.2
MiB for 1,000 nodes. Forwarding opens links on demand, and they close after 30 s without use. No node has a
part in every decision: a slot needs only its own group.
