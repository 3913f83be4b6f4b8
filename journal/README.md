# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. If
you read only three, read [the fence](fences-instead-of-sealed-epochs.md), [one flush](one-flush.md) and
[the audit](auditing.md).

An entry also tells the designs that came before, with the figures and file names of their day.
[docs/](../docs) says what is true now. Every commit that is named is on the main branch, those of the designs that lost too.
The entries use the words of [docs/concepts.md](../docs/concepts.md), and [some more](#words).

## The protocol

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [The baseline](baseline.md) | Classic two-phase Paxos, kept to measure against: a p99 of 5 to 8 ms | none recorded |
| [Fences instead of sealed epochs](fences-instead-of-sealed-epochs.md) | A replica that lost its disk rejoins without pausing its group, for 55 bytes a message | A restarted replica may begin a new incarnation and vote before the others have stored it. **This could give two winners.** |
| [Two machines under one name](two-machines-under-one-name.md) | Two claims of one count fence each other, so a returning machine cannot hide its spare's votes | A greater claim can do no harm. **This could give two winners.** |
| [A parked disk that names its sponsors](sponsors.md) | Two named witnesses are enough after a restart, and needed after a reboot | Any two witnesses will do, if the snapshot has to ask them. |
| [Parking, and lost machines](parking.md) | One bit on the disk and three witnesses: a zone's reboot beside a dead machine stopped 33 groups, and now none | A search that passes has reached the case that it was written for. |
| [Absent seats](absent-seats.md) | A counter for each seat in the epoch let a group reboot beside a long-dead machine. Withdrawn before any release | Any holder of a seat is a witness of a return. **This gave two winners.** |
| [Whom a catch-up waits for](whom-a-catch-up-waits-for.md) | A replica is left out only if all the others have lost their links to it, and the core decides that | A seat that has sent no page for a second is gone. **This gave two winners.** |
| [A slot decided twice](a-slot-decided-twice.md) | A record keeps every decision, and the slot is refused until a recovery | Decided records are equal everywhere, so a merge may keep its own. |
| [Deleting online recovery](deleting-online-recovery.md) | `accept-loss` and `settle` are gone; their data keeps its withdrawals and its floor under ballots | The wait of a starting replica served only `settle`. |
| [Offline recovery](offline-recovery.md) | A stopped cluster gets a new id, and each replica merges all survivors before it takes part | An empty disk may vote once it has merged the survivors. |
| [What can change an answer](what-can-change-an-answer.md) | A survey of every timer, limit and cache outside the core; four holes mended, all in what a node or command is given | The danger lies in the caches. |
| [One flush instead of two](one-flush.md) | One replica for each slot skips Paxos's first phase: a p99 of 3.9 ms, against 4.5 for Fast Paxos | Fast Paxos does better with a node down. |
| [One round trip across regions](regions.md) | A rule puts a prefix's homes in its callers' zone: a p99 of 38 to 40 ms against 159, where the nearest majority is 30 away | A fast round needs a farther quorum, so it must be slower. |
| [Founding a cluster once](founding.md) | A command records the founders' disks outside the nodes, and only those form groups | Two hours after `init` is too short a time to lose every machine in. |
| [Changing the members](changing-members.md) | Each version of the cluster's map is decided like a slot; replacing a node took 10 s under load | Pebble frees disk space as soon as a deletion is flushed. |
| [Moving a seat](moving-a-seat.md) | A learner, a grant and a finish for each seat, decided in one control group | A seat that comes back to its old holder can count as a lost disk. |
| [Healing](healing.md) | A dead node stays a member, and loses its seats; its neighbours notice it | A new node that has not started is down like any other. |
| [Room for a move](room-for-a-move.md) | A learner is enrolled only if its group fits, and dropped when it no longer does | A large chain is copied as tables. |
| [One plan for many changes](one-plan-for-many-changes.md) | Quotas, and whole groups handed to teams of nodes | With quotas no seat moves in vain. |
| [Sealing and retiring](sealing-and-retiring.md) | All replicas share one ballot that proposes only "never decided", so a seal needs no leader and blocks no request | A majority that is sealed makes the count final. |
| [An export that leaves nothing out](a-complete-export.md) | A majority of each group is scanned: a million decisions in 21 s | An export can reuse the way that replicas copy from each other. |

## The disk

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Evidence that a disk is current](evidence-of-a-current-disk.md) | A file of 48 bytes outside the data shows an old disk, and a running sum shows lost commits | An empty directory at another path is a new node. **This gave two winners.** |
| [Copying what was missed](copying-what-was-missed.md) | Replicas compute which records differ, by an invertible Bloom lookup table: 33,000 fetched for 30,000 missed, down from 135,000 | Keeping that table up to date costs nothing. |
| [Comparing replicas under load](comparing-under-load.md) | Replicas compare all but their last few seconds, so repair copies nothing in flight; digests and repair fell from 24 µs a decision to under 4 | The sketch was slow for its cache misses alone. |
| [Comparing ranges of names](comparing-ranges.md) | A replica that has left the change log sends a sketch of each range: 104,470 fetched for 104,000 missed, of 100 million | A scan only begins when something is missing. |
| [Refilling a node by shipped tables](shipping-tables.md) | Sorted tables over one stream with credit: 30 million records in under a minute, down from 276 s | To yield the processor is enough. |
| [When the disk fails, rots or fills](store-failures.md) | After a disk error nothing more is written; one failed read condemns no store; what is readable in damaged files is recovered in the background | A disk that fills in mid-commit is too rare to matter. |
| [A disk that hangs](a-disk-that-hangs.md) | Nothing waits for a read of the disk but its own request: hung reads broke promise 4 for 2,566 requests, and now for none | A disk that is only short of operations hangs no reads. |
| [Flushing what a start finds](flushing-what-was-found.md) | A copied directory is on the disk before the node votes, and a list of the files already flushed keeps a reboot as fast as it was | Flushes side by side would be cheap enough. |
| [What the store costs, empty and full](store-speed.md) | From 24 µs a decision to 12; with 68 million slots the p99 is 1.07 times an empty store's, not 1.8 | Figures that were taken 40 minutes apart compare. |
| [Breaking the formats once](breaking-the-formats-once.md) | Hidden fields get tags; old records keep their bytes, so a conversion is one rename | A conversion has to rewrite the records. |
| [Recent records without Pebble](recent-records.md) | A commit is encoded once and a decision is a mark: from 16 µs a replica to under 6 | A smaller structure will stay in the cache. |
| [Erasing retired records](erasing-retired-records.md) | Read the smaller side, and delete whole tables: 16.5 of 17 million records are gone from every file in 8 s | Deleting is what callers will feel. |
| [Sorted runs](sorted-runs.md) | Files cut by name and sorted by group, each with its filter: a decision among 100 million records costs the store 9 µs, not 97 | The cache misses of a dozen filters will overlap by themselves. |
| [The cheapest flush](the-cheapest-flush.md) | Two logs that are overwritten in turn, in place of Pebble's: a flush is three disk operations, not ten | Zeros ahead of Pebble's log had dealt with this. |

## Speed

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [The main job, step by step](the-main-job-step-by-step.md) | Every step from the baseline, in one table | Asking only a majority gives 15% more. |
| [The rebuilt data path](the-rebuilt-data-path.md) | Half the peak's p99, and 1.9 to 2.7 times the decisions on a core | The parts' budgets will add up to four times. |
| [The comparison, repeated](the-comparison-repeated.md) | 2.1 to 4.2 times the last release's decisions, and 12 to 19 times etcd's as deployed | A fresh machine is a quiet one. |
| [The last comparison with etcd](the-last-comparison-with-etcd.md) | The figures of 0.2.0, which the manual no longer gives | Etcd can carry the peak on one core. |
| [The comparison with PostgreSQL](the-comparison-with-postgresql.md) | Batched PostgreSQL is the reference, in place of etcd | Etcd is the system to beat. |
| [The rebuilt data path, where packets are dear](where-packets-are-dear.md) | Keep holding batches; a quiet connection has no goroutine | Stacks are all that the collector spends on a connection. |
| [Quiet connections](quiet-connections.md) | A loop reads them in place, and one that must wait keeps the goroutine: a quarter less processor time, and 6 to 10 KiB each | A crowd's tail is the nodes'. |
| [A node with a crowd works in rounds](a-node-works-in-rounds.md) | Its loop reads the other nodes too: up to 30% less processor time, for 3 ms at the median | An exact timer saves wake-ups. |
| [The waits that a node adds by itself](waits-that-a-node-adds.md) | The end of a flush sends its votes, which halves the p99 at 30,000 a second; no huge pages; fewer timers in a quiet client | A lightly loaded node has wake-ups to spare. |
| [The target, on fifty machines](the-target-on-fifty-machines.md) | 100,000 a second, crowds of quiet clients, and real losses of power | a p99 of 19.5 ms over few connections, and of 41 or more over 200,000 |
| [Fifteen machines](fifteen-machines.md) | A set recovers 3 to 5 s after a thaw, where 0.3.0 never did | Stand-in homes alone take a slow machine out of the tail. |
| [Where the time goes](where-the-time-goes.md) | The questions that fifty machines are to answer at the target | none recorded |
| [Earlier designs on separate machines](earlier-designs-on-separate-machines.md) | The figures that the manual once had | a p99 of 10.8 ms at 3,000 a second |
| [The other interfaces](the-other-interfaces.md) | All timed against the last release; listings and exports take half to two thirds of the time | HTTP/1.1 is slow because each request makes its own burst. |
| [An overload of large values](an-overload-of-large-values.md) | Turns, places and refusals count a value by what it costs; over nine tenths of capacity is kept | Memory and copies were the cause. |
| [How we measure](measuring.md) | Waits count from when a request was due, not sent; the client's retries can move etcd's figure sixfold | Retrying after 250 ms is fair to both systems. |
| [How the Go client's calls travel](client-stream.md) | Plain frames decide 10 to 24% more than a gRPC stream | The transport holds throughput down. |
| [A map is parsed once](a-map-is-parsed-once.md) | The clients of a process share a parse, found by the digest of its text: a p99 of 9 ms when the map changes, against 130 | none recorded |
| [A call leaves little garbage](a-call-leaves-little-garbage.md) | The Go client uses a plain call's memory again: a p99 of about 2.3 ms at 30,000 a second, against 3.8 | The one gate might have made a plain proposal dearer. |
| [A crowd's rounds begin on time](rounds-on-time.md) | A timerfd in place of Go's timer: a p99 of 5.5 ms against 7.3, for a third more processor time | Marking costs by the object. |
| [Serving HTTP](serving-http.md) | A stock server with HTTP/2 replaces a fast path that had saved 6 to 8%, and cost a remote crash | Limits on counts bound memory. |
| [Notice before a stop](notice-before-a-stop.md) | A node learns from its balancers' checks how long to go on serving: no call fails in a rolling restart | none recorded |
| [HTTP/2 by callback](http2-by-callback.md) | Our own streams on x/net's frames take a decision from 290 to 157 µs | Frames must be held back to bound what a stranger begins. |
| [What a load balancer must do](balancers.md) | It speaks HTTP/2 to the nodes, or passes TLS through | HTTP/2 would make HAProxy's rules about lengths needless. |
| [Links between nodes](links-between-nodes.md) | Writing to the socket directly, with no writer goroutine, makes the median 12 to 23% better on several cores | One core gains most. |
| [A batch at a time](a-batch-at-a-time.md) | Batches span groups; marks, stamps and prefetching, in place of a message for many slots of one group | It is the maps and the allocations. |
| [A run of slots as the unit of work](runs.md) | Three messages that each stand for a set of single ones, and a few bytes for each slot at its replica, give 1.4 times the rate | A slot that leaves its run is rare, so it may be dear. |
| [Using the memory of a run again](reusing-runs.md) | A run counts its holds, and a node makes two fifths less garbage | A name that has left its run must point into it. |
| [Finding a slot in its run](finding-a-slot-in-its-run.md) | One byte of each tag, searched 32 at a time: twice the rate with five groups | State that groups share would save a tenth. |
| [Reusing the store's memory](reusing-the-stores-memory.md) | Half the store's garbage, and cheaper checkpoints | The store is slow to mark. |
| [Speed, in turn with 0.4.0](speed-in-turn-with-0.4.0.md) | A p99 of 1.9 ms at 30,000 a second, and no higher peak | Less garbage would raise the peak. |
| [A zone dies on fifty machines](a-zone-dies-on-fifty-machines.md) | A replica that every majority needs keeps its proposals, and nodes starve only beside an absent voter | A hedge is harmless, and the rules for starved nodes caused both spells. |
| [A slow survivor, on separate machines](a-slow-survivor-on-separate-machines.md) | A slow node that only votes carries its set on 0.5 of a core, but not on 0.35. The p99 on fifty machines is 30 to 34 ms | Voters that are in reach are enough to spare a node. |
| [A cheaper store](a-cheaper-store.md) | Bloom filters, larger checkpoints under load and a dozen small steps take a quarter off the store; a direct log would gain next to nothing | Prefetching six writes ahead hides the wait. |
| [Spreading a checkpoint](spreading-a-checkpoint.md) | A checkpoint, its writeback and the deletion of merged tables go in small steps, which takes a third off the p99 under load | Pacing the manifest will end the tail. |
| [Stand-ins for a slow or absent home](stand-ins.md) | A count for each seat gives each slot its own id of homes, so homes follow the calls with no map; a slow node steps aside by itself | A turn is a promise like any other, so all messages wait for its flush. |
| [A home on every seat](a-home-on-every-seat.md) | Four counts in a ballot, and a depth that is promised like a count | A slot never needs a fourth home, since no group decides without three seats. |
| [A slow node only votes](a-slow-node-only-votes.md) | Beside two dead nodes and a starved one, the p99 fell from seconds to 60 to 367 ms | A node that has been relieved, and looks well, may come back. |
| [Giving way](giving-way.md) | A replica that hears no majority says so at once, a node that keeps pausing stays aside, and nothing is sent again over a live connection | The timed repeat was needed. |
| [The spread of the peak, the tail at 30,000, and four cores](the-spread-of-the-peak.md) | A node that is full of its own work no longer steps aside, which raised the median peak by a quarter | Fewer visits to groups are worth 4%. |
| [The tail at 30,000 a second](batches-that-grow.md) | One batch for all the TLS records that have arrived; a short gap in dense traffic; a ration on a returning node's copying | Batches grow by themselves when a reader is behind. |
| [The last per cents of a decision](the-last-per-cents.md) | Filters and known decisions a run at a time; a profile for releases | Some lock limits four cores. |
| [Batching](batching.md) | One batch for each round trip, and threads that do not preempt each other, in place of a budget of writes | HTTP/2 needs fewer packets than HTTP/1.1. |
| [Go's runtime](runtime-settings.md) | Two threads even on one core, where one had a p99 of 89 ms; four fed a collapse | Spare threads cost nothing. |
| [The tail at the peak](the-tail-at-the-peak.md) | A stale round trip held batches at the start of a load; the p99 of 10 s went from 5.9 to 3.3 ms | Two threads on one core stall each other for a kernel tick. |

## Answering in time while a node fails

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Hiding a failing node](hiding-a-failing-node.md) | The client tries one late call elsewhere before moving all: a frozen node costs a p99 of 3.4 ms, down from 1,004 | The client must detect slow disks. |
| [When to try again](retrying.md) | Only a late probe or a broken connection is a reason; no timer learns how long decisions take | A call that takes longer than usual has met a failure. |

## Overload, and the return from an outage

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Admission](admission.md) | A limit and a queue, in place of four designs that measured the overload; a collapse on two cores was priority inversion in Go's run queue, so clients' input now takes turns; a long line refuses calls as they arrive | One fixed limit suits slow disks and a saturated processor alike. |
| [An overload ends with its cause](an-overload-ends-with-its-cause.md) | The collapse after a freeze shows on one core and in the simulator; each destination has a window that follows the delay of echoes, and clients' repeats have budgets | The crowd of clients was its only cause. |
| [One gate](one-gate.md) | Chains, claims, `once` and elections declare what they need, and one gate charges, admits, checks, counts and logs them | Posing as one slot's request gives a call that slot's guards. |
| [Cheap refusals](cheap-refusals.md) | A refusal in HTTP/2 takes about 2.5 µs and begins sooner; no node is shunned for the stalls of a surge; admission has a timing wheel | Refusals are what a surge costs. |
| [Links that stall](links-that-stall.md) | The receiver tells a stall from a queue, and a link that stalls sends few packets | Only the windows were at fault. |
| [Sparing the other sets](sparing-the-other-sets.md) | A call that the Go client sends through a node without a seat takes no room in that node's window | The senders' cores were the only cause. |
| [Pushing to the limits](pushing-to-the-limits.md) | Each kind of call at ten times the capacity, and what gave way | A line at the node shows every overload. |
| [Ceilings](ceilings.md) | Each known issue about time excuses only its own deadlines, up to a ceiling that comes from measured runs | A busy machine needs half of the deadlines as its margin. |
| [What overloads still cost](what-overloads-still-cost.md) | All goals for overloads in one table, with the cause of each miss | A page that gives up its core would shorten a return. |
| [A cheap call](a-cheap-call.md) | A call lives in a fixed place and is known by a tag, so it has no allocation, timer or map entry; the times of every interface | The counters need a copy for each core. |
| [The Go client's backlog](the-go-clients-backlog.md) | Calls queue in the client, oldest first, behind a window that only distance or slow disks widen | The node can be the only judge of overload. |
| [Storms of handshakes](handshake-storms.md) | HTTP/2 avoids them, where three designs had managed them; for HTTP/1.1 the kernel drops dials while requests queue for a processor at either end | A node that uses 80% of its core is nearly full. |
| [Coming back from an outage](coming-back.md) | Reading the newest tables ahead cut the wait after a loss of power from 13.6 s to 6.8, and a start no longer waits for a compaction | Copying should give way to calls. |
| [Waiting reads](waiting-reads.md) | A slot is polled once for all who wait for it, and many slots only while the node has room | To repeat a poll that was shed is harmless. |
| [One way to the nodes](one-way-to-the-nodes.md) | The Go client's HTTP requests share the routing, windows and hedges of its proposals | A second path repeats every bug of the first. |

## Size

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Placing groups on nodes](placement.md) | Keeping groups on the same few machines beat spreading them: 334,000 decisions a second against 259,000 | Spread groups recover faster. |
| [Regrouping](regrouping.md) | A placement that heals have scattered goes back to ten sets of five by itself, from 135 | Better plans for a node's return are enough. |
| [Fifty machines, and a thousand processes](fifty-machines.md) | What broke at size; at first fifty machines sank to 37,000 decisions a second | Five machines cannot bear 20,480 callers. |

## The checker

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Choosing the search](choosing-the-search.md) | Store sets of each node's states, since trying schedules one by one would take 700 years; later, one entry point, four more networks and one search fewer | Five replicas and three proposers will need 60 million states. |
| [The stateless search](stateless-search.md) | A second search by another method: 6,736 runs stand for about 1e27; later it finished five replicas and three proposers | Detecting races between messages saves the most. |
| [Five by three, unrestricted](five-by-three.md) | A proof with two crashes and no shortcut, in 106 minutes of processor time, and one with a retry | Lifting the restrictions will multiply the boxes by 1.8. |
| [A lost disk at five replicas](proof-by-cases.md) | A proof by case analysis, which also finds a real bug of ours in 77 s | Merging states that behave alike will be the large saving. |
| [Comparing Go values](comparing-go-values.md) | Nodes are never copied, and what cannot be compared is refused; small searches take two to three times as long | A verifier that shares nothing with the search makes "safe" certain. **Broken programs were called safe.** |
| [Finding bugs beyond a complete search](finding-deep-bugs.md) | Random runs that start from rare states found planted bugs 123 times, against 4 | Tuning the sampler's settings will help. |
| [Checking progress](checking-progress.md) | From every state the faults stop, and a simulated clock shows whether answers come in time | It is enough that every request is answered, even by a refusal. |
| [A plain check in minutes](a-check-in-minutes.md) | Every fault meets every kind of request at both sizes, rungs run side by side, and CI keeps the costliest | Keys and SHA-256 are worth a redesign. |
| [A witness for every bound](witnesses-of-bounds.md) | One real run must reach each bound that a report prints, or the check fails | A search that reaches its goals has reached its bounds. **This gave a false proof.** |
| [Proving what a server does](proving-what-a-server-does.md) | Bounds imply runs and renewals; a proof that is too large for them samples them, and says so | A switch that is off needs no mention. |

## Testing and reviewing it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Testing the running system with faults](fault-testing.md) | Aimed episodes caught a planted bug in 6 runs of 16, and scattered faults in 3 | The refusals while members change come from admission. |
| [Simulating whole nodes](simulating-whole-nodes.md) | The shipped nodes run on a seeded scheduler, clock, network and disk, at 0.2 s a seed; 29 of 45 blind bugs were found at first sight | Only the world outside the process has to be simulated. |
| [Simulating wrong clocks](simulating-wrong-clocks.md) | Half of the seeds skew and jump each wall clock; that showed a bug of the feed, and longer overloads | The simulated time had a monotonic reading. |
| [Auditing the promises](auditing.md) | Reading found the two winners that 204 seeds had not | The bugs will be in the hand-written HTTP. |
| [A second reading of the speed changes](a-second-reading-of-the-speed-changes.md) | No reused buffer was still in use; a timer and the line for copying were mended | To keep a closed connection for a second is harmless. A node that was short of memory closed all 3,000. |
| [The full audit on one machine](audit-on-one-machine.md) | No wrong answer in 3.5 million slots, and 39,186 late ones | The scenes cover the ways to a wrong answer. |
| [Auditing founding, recovery and spare machines](audit-of-founding-and-recovery.md) | No wrong answer in 446,807 slots; too few cores to judge times | Three cores will do for a record. |
| [Auditing the new store, copying and moves](audit-of-the-new-store-and-moves.md) | No wrong answer in 1,642,655 slots, with merges and shipped tables under way | Four scenes can share eight busy cores. |
| [Auditing seals, healing, the feed and backups](audit-of-seals-healing-and-the-feed.md) | None of 29,304 late rivals won; a planted bug made the feed say `complete` too soon | Dropping what a dialler sends cuts a link. |
| [The last audit of 0.2.0](audit-of-0.2.0.md) | A seal over lone votes finds the planted bugs that busy scenes hide | More traffic makes a scene stricter. |
| [The audit of 0.3.0](audit-of-0.3.0.md) | No wrong answer; four of 24 scenes of time are late | A scene that passes has played its fault. |
| [The audit of 0.4.0](audit-of-0.4.0.md) | No wrong answer or loss at the peak, or in four upgrades from 0.3.0 under faults; a node that wakes from a freeze is still late | none recorded |
| [Splitting the node and the store](splitting-node-and-store.md) | Five packages and four, with no import upwards | Four packages would do for the node. |
| [Making it readable](making-it-readable.md) | Split by role, and later gathered by concern: from 97 packages to 60. It did not get smaller | Small files and packages are easy to read. |
| [What can be deleted, and Pebble outside the server](what-can-be-deleted.md) | The server's packages build in half the time, and the source is no shorter | A source that grew by a sixth has much to delete. |
| [Tests that can be believed](believable-tests.md) | 14 of 24 deliberate bugs had passed the tests; starving and repeating them found a panic in the store, and a dial that lost a page | Coverage will show what is untested. |
| [A faster gate](faster-ci.md) | Planted bugs are hunted in their rungs, for a tenth of the cost; jobs run in lanes; proofs are reused by the hash of their inputs | The simulator's builds are its cost. |
| [Which tests a stall fails](stalls-in-ci.md) | Tests that judge deadlines get cores of their own; nearly all others ride out 0.4 s | A stall by itself fails a scene. |
| [One way to start a test's nodes](one-launcher.md) | Go's tests share one launcher, and the audit keeps its own | It will save 2,900 lines. |
| [Small mismatches with specifications](small-mismatches.md) | Nine are mended, and three are deliberate | none recorded |

## Operating it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Who may decide](who-may-decide.md) | Every way to propose passes one check of rights, and a win belongs to an identity | TLS handshakes will slow the first second of a run. |
| [Closing the books in the whole cluster](closing-the-books.md) | Orders and receipts are slots of the control group; 690,283 decisions are sealed and counted in 1.35 s | Equal sums from a majority are the final count. |
| [A second reading of sealing](a-second-reading-of-sealing.md) | A recovery gives every group the retirements of all, a full disk can retire, and `20270108` is a date only on request | A marker that travels with its group's disks survives a recovery. **Rivals won 36 of 100 retired slots.** |
| [Backup and restore by tables](backup-by-tables.md) | A majority's records are merged without decoding, and restored with no ballot; buckets, encryption, and several copies of the command | Large requests can all be sent at once. |
| [What the storage said, and what a backup is](what-the-storage-said.md) | Only repeated, positive answers count; names have a salt, and segments name their key and tables | Keeping segment 1 for ever; starting the whole run again |
| [Continuous backup, and a restore that lets nobody in](continuous-backup.md) | Immutable segments 2 s behind, and a founding map that is closed; 3 million slots are restored a minute | A restore can record its progress by whole segments. |
| [The feed of decisions](the-feed.md) | A cursor is one commit number for each node, and pushes bring 200 watchers a decision in 6 to 11 ms at p99 | To read each old vote again and again does no harm. |
| [Sharing a cluster](sharing-a-cluster.md) | A flood over its rate is refused late, and then left unread: another tenant's p99 is 4 to 8 ms, not 70 | A late refusal will do for any flood. |
| [A client knows its cluster and its identity](a-client-knows-its-cluster.md) | The credential or a setting names the cluster, and the election among endpoints is gone | Endpoints that agree are the right ones. |
| [Pacing batches](pacing-batches.md) | Under a rate limit all 1,000 calls of a batch are answered, not 43 | A timeout for each call is enough. |
| [Clients for other languages](client-packages.md) | Three packages on plain HTTP/2 hide a frozen node in about 30 ms | One free hedge a second is too little to matter. |
| [Sending the packages' calls to their slots' nodes](placing-the-packages-calls.md) | At fifty nodes no proposal takes a second hop, where 98% did | A busy Python client gains from the saved hop alone. |
| [The packages in ordinary set-ups](packages-in-ordinary-set-ups.md) | One cluster and identity for life, a node for each address of a name, and a batch whose timeout counts from its last answer | A certificate always names its identity. |
| [What `once` records when a caller knows more](once-ends-and-releases.md) | A result that cannot be recorded ends its run, and an unused claim is released in its own slot | Every claim that ran nothing can be released. |
| [What callers are only warned of](warnings-for-callers.md) | Four warnings became refusals or safe defaults. For the others the product cannot tell, or a refusal would stop sound programs | A pipe hides all of its producer |
| [`Idempotency-Key` middleware](idempotency-middleware.md) | Every way in which a handler can end is stored as a result, so none runs it again | |
| [`once` in the server](once-in-the-server.md) | The nodes run the state machine on the old layout, and a client has one heartbeat that lists its open runs | A connection for each call will do, as it does for chains. |
| [Where a withdrawal of `once` is stored](withdrawals.md) | In a slot of its own, and a claim that wins in spite of it is void | Beside another's run a withdrawal has nothing to do. |
| [One rule for silence](silence.md) | Keepers report lengths of time and watch what they are asked about, and a term's end is stored | A model may date a beat from its request. |
| [Leaders](leaders.md) | An election is a chain, and a campaign beats before it appends, so a holder is told before a rival wins | One heartbeat for each client will do, as it does for `once`. |
| [Owning a command](owning-a-command.md) | `once run` and `leader run` keep their command under a process that adopts its orphans, and a witness shows whom a signal was for | A process group holds all that a command starts. |
| [Claims](claims.md) | Intents on all names at once point to one fate, an attempt that yields goes on with the next, and each name gets its own holder | A short wait for a rival will do. |
| [Chains](chains.md) | A batch is proposed only once the keys before it have records, so a retry costs two reads: 7,700 appends a second from forty callers | A scenario that has a gap makes the search meet it. |
| [Doing something once](doing-something-once.md) | A run's result and its takeover compete for one slot, so a superseded owner can record nothing | none recorded |
| [A pod holds one key](a-pod-holds-one-key.md) | A ReplicaSet for each node: one Secret in a pod, not seven | An `emptyDir` lasts long enough for the lasting counter. |
| [What was mended for 0.2.0](what-was-mended-for-0.2.0.md) | The changelog gives the steps of an upgrade first, and the single fixes are listed here | A line for each fix makes a changelog that one can upgrade by. |
| [A release, and Kubernetes](releasing.md) | The rollback counter lives in the pod's memory, since restoring it with its data decides a slot twice; ordinals are never used again | A backup of a stopped pod would show the harm. |
| [Seeing a thousand nodes without a master](seeing-the-cluster.md) | One node asks all the others, in 55 to 188 ms | A replica that is stuck catching up copies nothing. |

## Bugs

Each bug has [a short entry of its own](bugs/README.md). These cover several:

- [Tests that had been eased, and what became of each](eased-tests.md)
- [Suspicions about 0.2.0 and its fixes, and what became of each](leads.md)
- [What no node can tell](what-no-node-can-tell.md)
- [The warnings for operators that stay](warnings-for-operators.md)
- [Stamps: survivors disprove a disk that was put back](stamps.md)
- [Leads in the core](leads-in-the-core.md)
- [What a half-done step of 0.2.0 leaves in doubt is refused](half-done-steps-are-refused.md)
- [An import decided lines of a file that it then refused](an-import-checks-first.md)
- [An import guessed an owner, and took half an export for all](an-import-guesses-nothing.md)
- [The last late calls on small nodes](late-on-small-nodes.md)
- [Late after a freeze: the recorder or the nodes?](late-after-a-freeze.md)
- [Defragmenters and fast commits do not fool the evidence](defragmenters-and-fast-commits.md)
- [What the fixes for 0.3.0 cost, timed together](cost-of-the-fixes.md)

## Words

| word | means |
|---|---|
| the peak | The planned load: 3,000 new slots a second, with rivals and reads. |
| flat out, a flood | Callers propose as fast as they are answered. |
| a scene | A [workload](../workloads/README.md) with faults. |
| as deployed | With mutual TLS, one core for each node, and stock clients. |
| in turn | The builds that are compared ran alternately on the same machines, whose speed drifts. |
| a call | A request, while a node or the Go client works on it. |
| rivals | Proposals for the same slot. A *rival round* is a second round of Paxos, which undoes the first. In a *duel* that repeats. |
| to hedge | To send a late call to a second replica as well. |
| to shed | To refuse a call as overloaded, with `429`. |
| a crowd | The thousands of requests and connections that pile up during an outage. *Pools* are the clients' pools of connections. |
| owed | Due an answer under promise 4. A *breach* is such a request that got none in time. |
| a page | One message of records, as a replica copies from another. A *pull* asks for one. |
| the scrub | A node's background check of all that it stores. |
| an island | Five machines of a large cluster that share all their groups. |
| steal | Processor time that a virtual machine's host took from it. |

Older entries use some words that the code has [since given up](making-it-readable.md#the-fields-words):

| then | now |
|---|---|
| the mark, the rollback counter; the lasting counter | the volatile commit counter; the persistent one |
| the books, their keeper; a steward | retention, and its coordinator; the coordinator of moves |
| a ticket | a command token |
| a refuge | a fallback directory |
| a tripwire | a truncation mark |
| a bridge | a gap filler |
| shunned; to falter | avoided; to be lossy |
| an heir, a newcomer | a learner before its grant, and a new holder afterwards |
| a stranger | an unauthenticated caller, an unverified connection, or a node of another cluster |
| an operator's word | a `vouch`, or another override |
| stood in for | replaced by another machine under its name |
| a life | an incarnation |
| a turn, of a goroutine | an output batch |
| a sketch | an invertible Bloom lookup table |
| a witness, of an export | an attestation |
| a seal, in a search | an over-approximation |
| an outline | an abstract state |
| the door | admission control. A *line* was the calls of one kind in flight or queued, and *strain* the time that a flush spent computing. |
| the lobby, the turnstile | the queue of new connections, and the limit on handshakes |
| an excuse | a rule that suppressed a timeout |
| the fast path, of HTTP | our own parser of HTTP/1.1, which is gone |
