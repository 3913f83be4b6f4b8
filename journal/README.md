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
| [Parking, and lost machines](parking.md) | One bit on the disk and three witnesses: a zone's reboot beside a dead machine stopped 33 groups, and now none | A search that passes has reached the case that it was written for. |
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
| [The target, on fifty machines](the-target-on-fifty-machines.md) | 100,000 a second, crowds of quiet clients, and real losses of power | a p99 of 19.5 ms over few connections, and of 41 or more over 200,000 |
| [Earlier designs on separate machines](earlier-designs-on-separate-machines.md) | The figures that the manual once had | a p99 of 10.8 ms at 3,000 a second |
| [The other interfaces](the-other-interfaces.md) | All timed against the last release; listings and exports take half to two thirds of the time | HTTP/1.1 is slow because each request makes its own burst. |
| [An overload of large values](an-overload-of-large-values.md) | Turns, places and refusals count a value by what it costs; over nine tenths of capacity is kept | Memory and copies were the cause. |
| [How we measure](measuring.md) | Waits count from when a request was due, not sent; the client's retries can move etcd's figure sixfold | Retrying after 250 ms is fair to both systems. |
| [How the Go client's calls travel](client-stream.md) | Plain frames decide 10 to 24% more than a gRPC stream | The transport holds throughput down. |
| [Serving HTTP](serving-http.md) | A stock server with HTTP/2 replaces a fast path that had saved 6 to 8%, and cost a remote crash | Limits on counts bound memory. |
| [Notice before a stop](notice-before-a-stop.md) | A node learns from its balancers' checks how long to go on serving: no call fails in a rolling restart | none recorded |
| [HTTP/2 by callback](http2-by-callback.md) | Our own streams on x/net's frames take a decision from 290 to 157 µs | Frames must be held back to bound what a stranger begins. |
| [What a load balancer must do](balancers.md) | It speaks HTTP/2 to the nodes, or passes TLS through | HTTP/2 would make HAProxy's rules about lengths needless. |
| [Links between nodes](links-between-nodes.md) | Writing to the socket directly, with no writer goroutine, makes the median 12 to 23% better on several cores | One core gains most. |
| [A batch at a time](a-batch-at-a-time.md) | Batches span groups; marks, stamps and prefetching, in place of a message for many slots of one group | It is the maps and the allocations. |
| [A run of slots as the unit of work](runs.md) | Three messages that each stand for a set of single ones, and a few bytes for each slot at its replica, give 1.4 times the rate | A slot that leaves its run is rare, so it may be dear. |
| [A cheaper store](a-cheaper-store.md) | Bloom filters, larger checkpoints under load and a dozen small steps take a quarter off the store; a direct log would gain next to nothing | Prefetching six writes ahead hides the wait. |
| [Stand-ins for a slow or absent home](stand-ins.md) | A count for each seat gives each slot its own id of homes, so homes follow the calls with no map; a slow node steps aside by itself | A turn is a promise like any other, so all messages wait for its flush. |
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
| [A cheap call](a-cheap-call.md) | A call lives in a fixed place and is known by a tag, so it has no allocation, timer or map entry; the times of every interface | The counters need a copy for each core. |
| [The Go client's backlog](the-go-clients-backlog.md) | Calls queue in the client, oldest first, behind a window that only distance or slow disks widen | The node can be the only judge of overload. |
| [Storms of handshakes](handshake-storms.md) | HTTP/2 avoids them, where three designs had managed them; for HTTP/1.1 the kernel drops dials while requests queue for a processor at either end | A node that uses 80% of its core is nearly full. |
| [Coming back from an outage](coming-back.md) | Reading the newest tables ahead cut the wait after a loss of power from 13.6 s to 6.8, and a start no longer waits for a compaction | Copying should give way to calls. |
| [Waiting reads](waiting-reads.md) | A slot is polled once for all who wait for it, and many slots only while the node has room | To repeat a poll that was shed is harmless. |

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
| [The stateless search](stateless-search.md) | A second search by another method: 6,736 runs stand for about 1e27 | Detecting races between messages saves the most. |
| [A lost disk at five replicas](proof-by-cases.md) | A proof by case analysis, which also finds a real bug of ours in 77 s | Merging states that behave alike will be the large saving. |
| [Comparing Go values](comparing-go-values.md) | Nodes are never copied, and what cannot be compared is refused; small searches take two to three times as long | A verifier that shares nothing with the search makes "safe" certain. **Broken programs were called safe.** |
| [Finding bugs beyond a complete search](finding-deep-bugs.md) | Random runs that start from rare states found planted bugs 123 times, against 4 | Tuning the sampler's settings will help. |
| [Checking progress](checking-progress.md) | From every state the faults stop, and a simulated clock shows whether answers come in time | It is enough that every request is answered, even by a refusal. |
| [A plain check in minutes](a-check-in-minutes.md) | Every fault meets every kind of request at both sizes, rungs run side by side, and CI keeps the costliest | Keys and SHA-256 are worth a redesign. |

## Testing and reviewing it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Testing the running system with faults](fault-testing.md) | Aimed episodes caught a planted bug in 6 runs of 16, and scattered faults in 3 | The refusals while members change come from admission. |
| [Simulating whole nodes](simulating-whole-nodes.md) | The shipped nodes run on a seeded scheduler, clock, network and disk, at 0.2 s a seed; 29 of 45 blind bugs were found at first sight | Only the world outside the process has to be simulated. |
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
| [Tests that can be believed](believable-tests.md) | 14 of 24 deliberate bugs had passed the tests; starving and repeating them found a panic in the store, and a dial that lost a page | Coverage will show what is untested. |
| [A faster gate](faster-ci.md) | Planted bugs are hunted in their rungs, for a tenth of the cost; jobs run in lanes; proofs are reused by the hash of their inputs | The simulator's builds are its cost. |

## Operating it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Who may decide](who-may-decide.md) | Every way to propose passes one check of rights, and a win belongs to an identity | TLS handshakes will slow the first second of a run. |
| [Closing the books in the whole cluster](closing-the-books.md) | Orders and receipts are slots of the control group; 690,283 decisions are sealed and counted in 1.35 s | Equal sums from a majority are the final count. |
| [A second reading of sealing](a-second-reading-of-sealing.md) | A recovery gives every group the retirements of all, a full disk can retire, and `20270108` is a date only on request | A marker that travels with its group's disks survives a recovery. **Rivals won 36 of 100 retired slots.** |
| [Continuous backup, and a restore that lets nobody in](continuous-backup.md) | Immutable segments 2 s behind, and a founding map that is closed; 3 million slots are restored a minute | A restore can record its progress by whole segments. |
| [The feed of decisions](the-feed.md) | A cursor is one commit number for each node, and pushes bring 200 watchers a decision in 6 to 11 ms at p99 | To read each old vote again and again does no harm. |
| [Sharing a cluster](sharing-a-cluster.md) | A flood over its rate is refused late, and then left unread: another tenant's p99 is 4 to 8 ms, not 70 | A late refusal will do for any flood. |
| [A client knows its cluster and its identity](a-client-knows-its-cluster.md) | The credential or a setting names the cluster, and the election among endpoints is gone | Endpoints that agree are the right ones. |
| [Pacing batches](pacing-batches.md) | Under a rate limit all 1,000 calls of a batch are answered, not 43 | A timeout for each call is enough. |
| [Clients for other languages](client-packages.md) | Three packages on plain HTTP/2 hide a frozen node in about 30 ms | One free hedge a second is too little to matter. |
| [The packages in ordinary set-ups](packages-in-ordinary-set-ups.md) | One cluster and identity for life, a node for each address of a name, and a batch whose timeout counts from its last answer | A certificate always names its identity. |
| [What `once` records when a caller knows more](once-ends-and-releases.md) | A result that cannot be recorded ends its run, and an unused claim is released in its own slot | Every claim that ran nothing can be released. |
| [`once` in the server](once-in-the-server.md) | The nodes run the state machine on the old layout, and a client has one heartbeat that lists its open runs | A connection for each call will do, as it does for chains. |
| [Chains](chains.md) | A batch is proposed only once the keys before it have records, so a retry costs two reads: 7,700 appends a second from forty callers | A scenario that has a gap makes the search meet it. |
| [Doing something once](doing-something-once.md) | A run's result and its takeover compete for one slot, so a superseded owner can record nothing | none recorded |
| [A pod holds one key](a-pod-holds-one-key.md) | A ReplicaSet for each node: one Secret in a pod, not seven | An `emptyDir` lasts long enough for the lasting counter. |
| [What was mended for 0.2.0](what-was-mended-for-0.2.0.md) | The changelog gives the steps of an upgrade first, and the single fixes are listed here | A line for each fix makes a changelog that one can upgrade by. |
| [A release, and Kubernetes](releasing.md) | The rollback counter lives in the pod's memory, since restoring it with its data decides a slot twice; ordinals are never used again | A backup of a stopped pod would show the harm. |
| [Seeing a thousand nodes without a master](seeing-the-cluster.md) | One node asks all the others, in 55 to 188 ms | A replica that is stuck catching up copies nothing. |

## Bugs

One short entry for each: how it showed, its cause, the fix, its test, and what the fix cost.

- [A pause of three seconds changed an answer](bug-a-pause-changed-an-answer.md)
- [Full links collapsed the cluster](bug-full-links-collapsed.md)
- [A slow link took its own queue for distance](bug-queue-taken-for-distance.md)
- [A catch-up over a slow link copied everything three or four times](bug-slow-link-copied-again.md)
- [A hand-over stalled groups, and could hide a vote](bug-hand-over-stalled-groups.md)
- [A true word for one disk covered another](bug-vouch-covered-another-disk.md)
- [`accept-loss` waited for ever for a node that had no seat](bug-accepted-loss-waited-for-ever.md)
- [`accept-loss` during a change of members depended on the order of nodes](bug-accepted-loss-depended-on-order.md)
- [`accept-loss` lost what an earlier holder of a seat had](bug-accepted-loss-bypassed-a-holder.md)
- [`accept-loss` passed over a node that was started while it waited](bug-accepted-loss-missed-a-late-node.md)
- [`accept-loss` overlooked the records of a node without a seat](bug-accepted-loss-overlooked-spare-records.md)
- [`accept-loss` overlooked strangers, and the damaged files of a node without a seat](bug-accepted-loss-overlooked-strangers-and-damaged-files.md)
- [`accept-loss` on an old map passed over members that were up](bug-accepted-loss-on-an-old-map.md)
- [`accept-loss` at an old holder waited for ever for its successor](bug-accepted-loss-waited-for-its-own-heir.md)
- [`accept-loss` left a seat with two holders that voted](bug-accepted-loss-left-a-seat-two-holders.md)
- [`accept-loss` left a removed newcomer its vote](bug-accepted-loss-left-a-removed-newcomer-its-vote.md)
- [`accept-loss` and a holder that was taking its seat back waited for each other](bug-accepted-loss-waited-for-a-take-back.md)
- [`accept-loss` on an old map did without a seat's later holder](bug-accepted-loss-missed-a-later-holder.md)
- [`accept-loss` waited for two nodes at one address](bug-accepted-loss-waited-for-two-nodes-at-one-address.md)
- [A loss waits for heirs that have each other's addresses](bug-heirs-at-each-others-addresses.md)
- [A ballot from before `accept-loss` outranked a later winner's](bug-a-ballot-outlived-an-accepted-loss.md)
- [Two losses within four minutes shared their ballots](bug-two-losses-shared-a-generation.md)
- [Two losses within seconds could invert their ballots](bug-losses-ran-ahead-of-the-clock.md)
- [`accept-loss` took a late page for a recent copy](bug-accepted-loss-believed-a-late-page.md)
- [`accept-loss` overlooked a removed node that still ran](bug-accepted-loss-overlooked-a-removed-node.md)
- [A prompt second `accept-loss` left the loss held](bug-a-prompt-second-word-left-a-loss-held.md)
- [A removal could take the last spare copy of a decision with it](bug-a-removal-took-the-last-copy.md)
- [A removal did not wait for a member that had rebooted](bug-a-removal-overlooked-a-rebooted-member.md)
- [A removal ended before a member had heard that the heir votes](bug-a-removal-believed-an-old-page.md)
- [A removal still ended early, in three ways](bug-a-removal-ended-early-in-three-ways.md)
- [A removal took a late report for absence, and a missing replica for a full copy](bug-a-removal-misread-two-reports.md)
- [An heir of 0.1.0 ends a removal early](bug-an-heir-of-0.1.0-ends-a-removal-early.md)
- [A removal waits for an heir that is dead too](bug-a-removal-waits-for-a-dead-heir.md)
- [With TLS a removed node passes nothing on](bug-removed-node-passes-nothing-on-with-tls.md)
- [A removal never ended while a member's disk hung](bug-a-removal-waited-for-a-hung-disk.md)
- [A newcomer counted a hung disk towards its claim](bug-a-claim-counted-a-hung-disk.md)
- [A removal and an add waited for each other](bug-a-removal-and-an-add-waited-for-each-other.md)
- [An add waits for a dead node](bug-add-waits-for-a-dead-node.md)
- [A removal waits for a member that cannot keep up](bug-removal-waits-for-a-slow-member.md)
- [A group that had lost a disk and a removed newcomer gave no advice](bug-no-advice-without-a-removed-newcomer.md)
- [The checker made up stalls during a change of members](bug-calms-during-a-move.md)
- [A timeout asked only the seats that were silent](bug-timeout-asked-only-the-silent.md)
- [`verdict check` exited 0 without searching its bounds](bug-check-exited-0-unsearched.md)
- [The library passed a system whose ending should have failed](bug-endings-were-not-played-in-full.md)
- [`check.Ignore` hid more than its path](bug-ignore-hid-other-fields.md)
- [A revisit and the judge of records passed what they had not read](bug-judges-passed-what-they-had-not-read.md)
- [The checker blamed sound learners](bug-checker-blamed-sound-learners.md)
- [A plain check lacked many of the pairs that it claimed](bug-ladder-lacked-pairs.md)
- [An edited cluster file was believed after the first change of members](bug-edited-cluster-file.md)
- [More than sixteen health checks stalled their connection](bug-health-checks-stalled.md)
- [A turn for parsing was kept, or awaited, too long](bug-turns-for-parsing-were-kept.md)
- [A listing through the proxy failed while one node was frozen](bug-listing-waited-for-a-frozen-node.md)
- [A node in Kubernetes could read every node's key and an administrator's](bug-pods-hold-every-key.md)
- [Two copiers of a pod's keys shared a file](bug-key-copiers-collided.md)
- [The chart asked for an image that cannot run it](bug-chart-asked-for-the-old-image.md)
- [A flood in HTTP/2 was begun before it was slowed](bug-flood-began-unpaced.md)
- [The judge excused breaches](bug-judge-excused-breaches.md)
- [The rig caused some of the misses that it reported](bug-rig-caused-misses.md)
- [Tests that had been eased, and what became of each](eased-tests.md)
- [Suspicions about 0.2.0 and its fixes, and what became of each](leads.md)
- [A stale address made a map that nobody could read](bug-stale-address-spoils-the-map.md)
- [Removing a new node that never came could hang](bug-removal-never-ends.md)
- [Go's `once` recorded a deadline as a failure](bug-once-records-deadline-as-failure.md)
- [Go's `once` recorded a cancellation's cause as a failure](bug-once-records-a-cause-as-failure.md)
- [`once` recorded a success as a failure](bug-once-records-success-as-failure.md)
- [`once` recorded a wrapped interrupt as a failure](bug-once-records-interruption-as-failure.md)
- [`once` recorded a killed program as a failure](bug-once-recorded-a-killed-program-as-a-failure.md)
- [Python's `take_over=True` ran a finished action again](bug-python-take-over-true.md)
- [Node took anything for a key](bug-key-that-is-no-string.md)
- [A closing Python client said that nothing had run](bug-python-close-during-once.md)
- [Closing a Python client in a signal handler hung](bug-python-close-in-signal-handler.md)
- [A group that waited after reboots did not say why](bug-waiting-after-reboots.md)
- [The status counted replicas that could not vote](bug-status-counted-hung-disks.md)
- [A new node's status had `null` for its replicas](bug-status-had-no-list.md)
- [A node with slow flushes never caught up under load](bug-slow-flushes-starved-a-catch-up.md)
- [A node that woke from a freeze passed for a full copy](bug-frozen-node-passed-for-a-full-copy.md)
- [A replica dropped requests that only it could answer](bug-dropped-prepare.md)
- [Calls were given up early, or ended late](bug-one-deadline.md)
- [Groups without a majority held up the others](bug-hung-groups-took-every-place.md)
- [Silent and drained groups took the places of sound ones](bug-stopped-groups-took-the-places.md)
- [Repeats made an idle disk pass for a stalled one](bug-repeats-stalled-an-idle-disk.md)
- [A busy node sat on waits that were decided](bug-busy-node-sat-on-decided-waits.md)
- [A lossy minority held up a quick majority](bug-lossy-minority-held-up-the-majority.md)
- [A failing link on slow disks costs an answer](bug-failing-links-on-slow-disks.md)
- [Calls are slow where they overload slow links](bug-overloaded-slow-links.md)
- [A restart beside slow disks costs an answer](bug-restart-beside-slow-disks.md)
- [A cut during a partial partition costs an answer](bug-cut-during-a-partial-partition.md)
- [A catch-up slept after its disk had hung](bug-catch-up-slept.md)
- [A copy passed for a current disk](bug-a-copy-was-current.md)
- [A backup that was written over a killed node's files passed for current](bug-restored-in-place.md)
- [A directory that was renamed during a downgrade started as behind](bug-renamed-during-a-downgrade.md)
- [A disk that was emptied during a downgrade is behind again](bug-emptied-during-a-downgrade.md)
- [Empty disks founded a cluster that had run](bug-empty-disks-founded-again.md)
- [Replaced disks passed for current when they came back](bug-replaced-disks-came-back.md)
- [A lasting counter that could not be written gave only a warning](bug-unwritable-counter-only-warned.md)
- [One boot without volumes stopped groups for good](bug-boot-without-volumes.md)
- [An old machine took a link that had just broken](bug-old-machine-took-a-broken-link.md)
- [A dead new holder held up the other seats of its group](bug-dead-new-holder-held-up-other-seats.md)
- [A node of 0.2.0 hid its loss from an upgraded node's catch-up](bug-old-release-hid-a-loss-from-a-catch-up.md)
- [Former holders can form the old group again](bug-former-holders-form-the-old-group.md)
- [An emptied former holder undid a finished move](bug-emptied-former-holder-undid-a-move.md)
- [An old holder that was emptied spoiled what had been copied from it](bug-emptied-old-holder-spoiled-an-inheritance.md)
- [A late page of 0.2.0 counted in a catch-up](bug-late-page-of-the-last-release.md)
- [A start on an empty directory erased the lasting counter](bug-empty-start-erased-the-lasting-counter.md)
- [What no node can tell](what-no-node-can-tell.md)
- [Stamps: survivors disprove a disk that was put back](stamps.md)
- [Leads in the core](leads-in-the-core.md)
- [A resumed snapshot of memory passed for a freeze](bug-resume-passed-for-a-freeze.md)
- [A stranger took a node to 3 GiB](bug-stranger-takes-memory.md)
- [Headers that were completed at once outran the watch on memory](bug-parsers-outran-the-watch.md)
- [Requests outlived their connection and their credential](bug-departed-caller.md)
- [Strangers at the peer port kept nodes out, and took the store's files](bug-strangers-at-the-peer-port.md)
- [One request shut everybody out of nginx](bug-one-request-downs-nginx.md)
- [A stranger spent the room that was kept for a tenant's proposals](bug-stranger-spends-room.md)
- [The shipped balancers decided what a node would refuse](bug-balancers-decide-malformed.md)
- [HAProxy decided the empty value for a request that had a body](bug-haproxy-believed-a-length-of-zero.md)
- [`Linearizable` gave a specification false copies](bug-linearizable-copies-sentinels.md)
- [An ending was searched otherwise than it was replayed](bug-ending-shares-messages.md)
- [Two method values had one key](bug-generic-method-values.md)
- [A violation with an empty message had no trace](bug-empty-message-has-no-trace.md)
- [The stateless search overran its budget](bug-stateless-overruns-budget.md)
- [A handler that never returned hung every search](bug-endless-handler.md)
- [What a half-done step of 0.2.0 leaves in doubt is refused](half-done-steps-are-refused.md)
- [An import decided lines of a file that it then refused](an-import-checks-first.md)
- [An import guessed an owner, and took half an export for all](an-import-guesses-nothing.md)
- [An export lacked decisions, and exited 0](bug-two-exports-one-file.md)
- [`--resume` took up an older export](bug-resume-took-up-an-older-export.md)
- [A store without its logs passed for sound](bug-a-lost-log-passed-for-sound.md)
- [Ten seconds of failed reads condemned five sound stores](bug-failed-reads-condemned-stores.md)
- [A salvage passed over seats that its node had yet to learn of](bug-salvage-passed-over-seats.md)
- [An accepted loss waited for ever for an old holder with damaged files](bug-retired-holder-never-salvaged.md)
- [A salvage skipped records that were readable](bug-salvage-skipped-readable-blocks.md)
- [A salvage took a record from inside a client's value](bug-salvage-took-a-forged-record.md)
- [A salvage lost a whole log with its first word](bug-salvage-lost-a-log-with-its-first-word.md)
- [A salvage of large values took 1.5 GiB](bug-salvage-took-gigabytes.md)
- [A node hung when its store failed, or its disk hung](bug-failed-store-hung.md)
- [A node died with the reader of its log](bug-log-reader-killed-nodes.md)
- [One imported time broke every export](bug-imported-time-broke-exports.md)
- [A full disk stayed full of what the node no longer needed](bug-full-disk-never-freed.md)
- [With TLS a removed node never learned that it was](bug-removed-node-is-never-told.md)
- [`verdict node map` gave an old map with exit 0](bug-stale-map-passes-for-current.md)
- [Turning TLS on or off told a winner's retry that it lost](bug-retry-across-tls.md)
- [A key that won without TLS passed for an identity's](bug-plain-key-passed-for-an-identitys.md)
- [An import hid a conflict between a plain key and an identity's](bug-import-hid-a-conflict-of-keys.md)
- [A resumed import hid the conflicts of its first part](bug-resumed-import-hid-conflicts.md)
- [An import never got past a slot whose winner cannot be told](bug-import-stopped-at-an-unknown-winner.md)
- [An import took a time for the mark of a plain key](bug-import-took-a-time-for-a-mark.md)
- [A silent name server kept the links between nodes down](bug-silent-name-server.md)
- [A change of homes was in no audit log](bug-audit-log-misses-a-change.md)
- [A tenant over its rate stalled its neighbour behind a load balancer](bug-flooder-stalls-neighbour.md)
- [A caller without a valid credential set off the storm rule](bug-stranger-makes-a-storm.md)
- [One host's handshakes kept all others out](bug-one-hosts-handshakes.md)
- [A crowd came back at one node, and was late](bug-crowd-after-an-outage.md)
- [A woken node did other work while it owed answers](bug-backlog-shared-the-processor.md)
- [The backlog of a freeze is cleared with little to spare](bug-backlog-has-little-margin.md)
- [A new node is late as it starts under the peak](bug-new-node-is-late.md)
- [The last late calls on small nodes](late-on-small-nodes.md)
- [Late after a freeze: the recorder or the nodes?](late-after-a-freeze.md)
- [A node that was stopped lost the map that it had just learned](bug-stop-lost-the-newest-map.md)
- [Text was taken for base64 in the older batch](bug-text-taken-for-base64.md)
- [Java returned part of a value](bug-part-of-a-value.md)
- [One stale endpoint gave two winners](bug-two-clusters-one-client.md)
- [A slow endpoint left the choice to a stranger](bug-silence-chose-the-stranger.md)
- [A new client waited for ever for a node that had been replaced](bug-client-waited-for-a-replaced-node.md)
- [A left-over cluster's map chose it for a client](bug-left-over-map-chose-the-cluster.md)
- ["No route to host" left the choice to a stranger](bug-no-route-counted-as-a-refusal.md)
- [A frozen pod's hook never ended](bug-chart-was-unpinned.md)
- [One listing from a stranger stopped a Go client](bug-foreign-listing-stopped-a-client.md)
- [An import exited 0, and the cluster had none of it](bug-import-went-nowhere.md)
- [A batch ignored its `Idempotency-Key`](bug-batch-ignored-its-key.md)
- [An imported time that looked like a mark broke every export](bug-imported-mark-broke-exports.md)
- [An import doubled an identity, and a winner's retry lost](bug-import-doubled-an-identity.md)
- [A web server's page passed for a decision](bug-foreign-200.md)
- [The first endpoint that was back chose the cluster](bug-first-endpoint-back-chose.md)
- [A proxy's own `404` said that nothing was proposed](bug-proxy-rejection-hid-a-win.md)
- [The packages stayed with an endpoint that had become a web server](bug-packages-stayed-with-a-web-server.md)
- [A nested `Once` passed for a recorded failure](bug-nested-once-passed-for-a-failure.md)
- [HAProxy refused every slot when one group had stopped](bug-haproxy-refused-sound-groups.md)
- [Behind HAProxy, fifty waits held up every proposal](bug-waits-took-every-stream.md)
- [Behind nginx, two frozen nodes kept out the Go client](bug-nginx-waited-for-two-frozen-nodes.md)
- [Behind nginx, one frozen node stopped all of a package's calls](bug-one-lost-request-stopped-all-calls.md)
- [nginx keeps its connections to a frozen node](bug-nginx-keeps-a-frozen-connection.md)
- [Waits made a storm of handshakes in HAProxy](bug-waits-made-a-storm-of-handshakes.md)
- [`verdict propose` exited 0 without a win](bug-propose-exit-codes.md)
- [Behind a balancer, clients stayed with a node that was cut off](bug-pinned-behind-a-balancer.md)
- [Behind nginx, one bad node used up a package's retries](bug-balancer-spent-the-retries.md)
- [Behind nginx, a package's retries stayed spent](bug-spent-retries-stayed-spent.md)
- [After an outage a package stayed with a node that was still cut off](bug-connection-outlived-an-outage.md)
- [One frozen node cost a package's call three seconds](bug-hedge-came-too-late.md)
- [Behind nginx, a Go client was slow to leave a bad node](bug-go-was-slow-to-leave-a-bad-node.md)
- [nginx prefers the nodes that are cut off](bug-nginx-prefers-cut-off-nodes.md)
- [HAProxy stays behind after a restart of the nodes](bug-haproxy-stays-behind.md)
- [The hedges of a large batch fill a slow uplink](bug-hedges-fill-an-uplink.md)
- [Python's `once` had two spellings for one name](bug-python-once-had-two-spellings.md)
- [Python's `once` recorded a cancellation as a failure](bug-python-once-recorded-a-cancellation.md)
- [A batch stayed with a node that refused its calls](bug-batch-stays.md)
- [Go never repeated a posted call](bug-posted-call-never-retried.md)
- [A Java call outlived its timeout](bug-java-call-never-ends.md)
- [A Java client grew for as long as a node was silent](bug-java-grew-beside-a-silent-node.md)
- [Python resolved no name once the main thread had ended](bug-python-threads-outlive-main.md)
- [A large batch was given up while its answer arrived](bug-large-batch-never-ends.md)
- [The proxy kept the old authority](bug-proxy-keeps-old-authority.md)
- [Clients believed a node whose certificate was revoked](bug-clients-believed-a-revoked-node.md)
- [A replica could give a withdrawn decision after `settle`](bug-withdrawn-decision-after-settle.md)
- [A machine that was stood in for gives a withdrawn decision](bug-stood-in-machine-gives-a-withdrawn-decision.md)
- [An empty disk vouched for a machine that was stood in for](bug-an-empty-disk-vouched-for-a-stood-in-machine.md)
- [`settle` overlooked a member that held the slot by an older map](bug-settle-overlooked-a-former-holder.md)
- [Going back to an earlier rollback counter marked sound disks as behind](bug-a-counter-directory-used-again.md)
- [A counter that had been out of sight marked sound disks as behind](bug-a-counter-out-of-sight.md)
- [An old disk that had run 0.1.0 passed at its upgrade](bug-old-disk-passed-after-a-downgrade.md)
- [Two sets of records could be made to have one digest](bug-colliding-digests.md)
- [Flags were added to a page with no new protocol number (no bug)](bug-page-flags-without-a-protocol-number.md)
- [A disk that hung while idle counted as a voter](bug-idle-disk-counted.md)
- [`wait-to-stop` let a node go that it could not see](bug-wait-to-stop-believed-silence.md)
- [No pod was ready, though sound groups decided](bug-no-pod-ready-beside-sound-groups.md)
- [The status named no cure for groups that stopped in a replacement](bug-status-named-no-cure.md)
- [A learner reported a group that decided as stopped](bug-learner-reported-a-stopped-group.md)
- [The critical alert ended when a group's last replica died](bug-no-alert-for-a-silent-group.md)
- [A node started with an edited founding file](bug-edited-founding-file.md)
- [`--can-stop` said yes by an old map](bug-can-stop-by-an-old-map.md)
- [Each seal or retirement held memory in every replica](bug-orders-held-memory-in-every-replica.md)
- [A node's own drain stopped a group that a restart would not](bug-self-drain-stopped-a-group.md)
- [A drain that had ended made other nodes park](bug-a-finished-drain-made-others-park.md)
- [Closed stores were known only to neighbours](bug-closed-stores-were-known-only-to-neighbours.md)
- [Large values kept lossy nodes from being passed over](bug-large-values-hid-lossy-nodes.md)
- [A burst of batches puts HAProxy behind](bug-batches-put-haproxy-behind.md)
- [A majority of old holders answered nothing](bug-old-holders-were-never-asked.md)
- [Under steady load a copy began again and again](bug-copy-never-ended.md)
- [After each stall of its links a copy began again elsewhere](bug-copy-changed-its-source.md)
- [A copy dropped pages, and sent one large record again and again](bug-copy-repeated-large-records.md)
- [A catch-up stays with a source whose reads are slow](bug-catch-up-stays-with-a-slow-source.md)
- [A removed newcomer was counted by its last page](bug-removed-heir-counted.md)
- [A newcomer that was removed after its claim counted as dead](bug-removed-newcomer-counted-as-dead.md)
- [`--trust-disk` did not cover a seat that was changing hands](bug-trust-missed-a-hand-over.md)
- [A node that loses its disk twice may be put out by its own claim (no bug)](bug-put-out-by-its-own-claim.md)
- [A data race in a command's choice of endpoint](bug-race-in-choosing-an-endpoint.md)
- [One large frame broke a slow link](bug-slow-frame-broke-its-link.md)
- [A damaged length left a link up but deaf](bug-false-length-left-a-link-deaf.md)

Found in release 0.2.0:

- [A count that was wrong or stale permitted a deletion](bug-a-count-permitted-a-deletion.md)
- [A retention rule took a month and an id for a date](bug-a-month-and-an-id-passed-for-a-date.md)
- [With 10,000 groups, each checkpoint made a node close its clients' connections](bug-checkpoint-of-many-groups-cut-clients.md)
- [A listing named a watermark that hid nothing, and a rule blamed a sound majority](bug-two-misleading-words-on-dates.md)
- [A full node that was away during a retirement never erased it](bug-full-node-missed-a-retirement.md)
- [Two hundred retention rules stalled a healthy cluster](bug-many-rules-stalled-the-cluster.md)
- [One half-connected node kept a rule from retiring anything in some groups](bug-half-cut-steward-stopped-retention.md)
- [A retention step that was cut short was never finished](bug-half-done-retention-step.md)
- [`watch` replaced a cursor file that was a link](bug-watch-replaced-a-link.md)
- [`retention set` waited 30 s in a half-upgraded cluster](bug-retention-set-waited-for-an-upgrade.md)
- [`node lost` refused a machine that had just lost its power](bug-lost-refused-a-machine-that-had-just-died.md)
- [A reader that changed nodes for each page was never told `complete`](bug-pages-were-never-complete.md)
- [Outside Linux, `watch` moved its cursor past lines that waited in a pipe](bug-watch-pipes-outside-linux.md)
- [An edited founding file of 0.2.0 was believed on an empty disk](bug-old-founding-file-on-an-empty-disk.md)
- [`--seal-later` could not take back an earlier recovery's seals](bug-seal-later-came-too-late.md)
- [A paused node carried out the orders of callers that had left](bug-order-of-a-caller-that-had-left.md)
- [The seal of a retention step that never retired was in no export or backup](bug-step-that-only-sealed.md)
- [An export missed the seal of a step that had just been cut short](bug-export-missed-a-fresh-step.md)
- [An export that ended inside a date dropped a seal](bug-export-inside-a-date-dropped-a-seal.md)
- [An export went on without a step that some group had not confirmed](bug-export-went-on-without-a-step.md)
- [One replica's retirement hid a step from exports and backups](bug-one-replica-hid-a-step.md)
- [During an upgrade, an export through an old node gained a wider retirement](bug-old-node-exported-a-wider-retirement.md)
- [A watch of a longer prefix was not told of half-retired names](bug-watch-missed-half-retired-names.md)
- [Imports, restores and recoveries dropped what a half-done step of 0.2.0 had kept](bug-tools-took-a-loose-step-for-all-groups.md)
- [A stale disk or a silent group brought retired decisions back](bug-silence-passed-for-a-missed-step.md)
- [Under a longer prefix, half-retired names passed for never decided](bug-half-retired-under-a-longer-prefix.md)
- [A recovery forgot that its cluster had run without TLS](bug-recovery-forgot-plain-text.md)
- [A later seal hid half-retired names](bug-later-seal-hid-half-retired-names.md)
- [The import of one part of a half-done step shut out the others](bug-one-part-shut-out-the-others.md)
- [A seal passed for a loose step, and exports retired names that were kept](bug-a-seal-passed-for-a-loose-step.md)
- [A restore revived slots that were retired under a half-done step](bug-backup-missed-a-retirement-under-a-step.md)
- [The export of one hour could not be resumed after a retirement](bug-resume-failed-after-a-retirement.md)
- [An export was refused for a seal whose names under it were all retired](bug-export-refused-for-retired-names.md)
- [An import that raced the opening left a log without its bridges](bug-import-raced-the-opening.md)
- [A replay hid a shipment from the feed, and an erasure blanked live names](bug-a-replay-hid-a-shipment.md)
- [A rule that was resumed changed its notation](bug-a-resumed-rule-changed-its-notation.md)
- [A slip in an access file granted every slot](bug-access-file-was-half-obeyed.md)
- [Audit lines vanished on a full disk](bug-audit-lines-vanished.md)
- [A backup lacked a seal that was being counted](bug-backup-lacked-a-seal-under-way.md)
- [A backup stated too late a time after its machine was suspended](bug-backup-time-after-a-suspension.md)
- [A running backup vouched for a folder that had lost segments](bug-backup-vouched-for-a-gutted-folder.md)
- [A backup's folder was judged by its segments' numbers](bug-backup-went-by-segment-numbers.md)
- [A blocked standard error stopped a backup and a watch](bug-blocked-log-stopped-commands.md)
- [One request's body got later requests refused](bug-body-spoiled-the-next-request.md)
- [Bursts within the rate limit lost their connection](bug-bursts-were-taken-for-a-flood.md)
- [The chart's sidecars believed a revoked node](bug-chart-gave-sidecars-no-revocations.md)
- [Clients ignored a revocation that was indented](bug-clients-ignored-a-revocation.md)
- [`?dry_run=true` removed a node](bug-commands-ignored-arguments.md)
- [The documented copy spread a cut segment](bug-copy-spread-a-cut-segment.md)
- [A slot decided part of a value behind HAProxy](bug-cut-value-behind-haproxy.md)
- [Behind HAProxy, the waits of departed callers stayed](bug-departed-waits-behind-haproxy.md)
- [Values that were reported as erased stayed on disks](bug-erased-values-stayed-on-disks.md)
- [An export of a cluster that was not upgraded yet disowned every winner](bug-export-disowned-old-winners.md)
- [An export replaced a link, a pipe or a device](bug-export-replaced-a-link.md)
- [An export with gaps replaced a whole one](bug-export-with-gaps-replaced-a-whole-one.md)
- [The feed repeated one page for ever, and a stopped group held back the others](bug-feed-did-not-get-on.md)
- [A hung disk hung watchers and leaked threads, and waiting seals silenced nodes](bug-questions-without-bounds.md)
- [Watchers that caught up remembered names without a budget](bug-watchers-remembered-without-a-budget.md)
- [An open feed went on with a node that was revoked](bug-feed-believed-a-revoked-node.md)
- [A watch from now skipped decisions, or gave all the old ones](bug-from-now.md)
- [A batch of the Go client gave up among retired slots](bug-go-batch-gave-up-among-retired-slots.md)
- [A Go client with few connections stayed with two frozen nodes](bug-go-client-with-few-connections-stays-with-frozen-nodes.md)
- [Waits of the Go client were repeated without a pause](bug-go-waits-that-are-shed-spin.md)
- [A watch of the Go client took every descriptor in an outage](bug-go-watch-takes-every-descriptor.md)
- [An identity inherited the win of an old key that begins with its name](bug-identity-inherited-an-old-win.md)
- [A new disk did not know that its cluster had run without TLS](bug-new-disk-forgot-plain-text.md)
- [An import or a restore forgot that the old cluster had run without TLS](bug-moved-cluster-forgot-plain-text.md)
- [An import advised a `--skip` that lost decisions](bug-import-advised-a-skip.md)
- [An import replaced half a UTF-16 character](bug-import-replaced-half-a-character.md)
- [An import without a header sealed and retired too much](bug-import-without-a-header-sealed-and-retired.md)
- [Checking a large batch stopped the renewals of `once`](bug-large-batch-stopped-renewals.md)
- [Large headers ended other callers' calls behind HAProxy](bug-large-headers-ended-a-shared-connection.md)
- [Late, lone and waiting orders undid later ones](bug-late-orders-undid-later-ones.md)
- [Listings evaded the rate limit](bug-listings-evaded-the-rate-limit.md)
- [One long key made every backup unrestorable](bug-long-key-stopped-restores.md)
- [`node lost` ended nodes that were voting](bug-lost-took-nodes-that-voted.md)
- [The Node package crashed its process](bug-node-package-crashes-its-process.md)
- [A Node program could not exit beside a dead machine](bug-node-program-could-not-exit.md)
- [A catch-up believed old pages, and a slot had two winners](bug-old-pages-gave-two-winners.md)
- [`once list` left out open runs](bug-once-list-misses-an-open-run.md)
- [A live owner of `once` lost its claim to its own program's other work](bug-once-renewals-wait-for-other-work.md)
- [Large values held up a Go client's renewals and pings](bug-renewals-behind-large-values.md)
- [A crowd of Go clients never connected again after a restart](bug-go-crowd-never-reconnected.md)
- [Batches at the proxy kept out the renewals of `once`](bug-proxy-batches-kept-out-renewals.md)
- [The proxy gave up a paced batch of sealed slots](bug-proxy-gave-up-a-batch-of-sealed-slots.md)
- [`once list --open` hid a run that was taken over](bug-once-list-hid-a-run-that-was-taken-over.md)
- [`once` said "sealed" after a run that had paid](bug-once-says-sealed-after-a-run-that-paid.md)
- [One node without a new token ended listings and watches](bug-one-node-ended-listings-and-watches.md)
- [A paced batch entered a closed cluster](bug-paced-batch-entered-a-closed-cluster.md)
- [Feeds between polls took a node to 3 GiB](bug-polled-feeds-took-uncounted-memory.md)
- [The proxy ignored `Verdict-Identity`](bug-proxy-ignored-the-meant-identity.md)
- [The proxy was unready at random beside a stopped group](bug-proxy-was-unready-beside-a-stopped-group.md)
- [A Python worker hung if it got an ancestor's process id](bug-python-hangs-when-a-process-id-comes-again.md)
- [Some rejections named no cluster](bug-rejections-named-no-cluster.md)
- [A revoked administrator's import was carried out](bug-revoked-administrator-still-imported.md)
- [A revoked certificate came back with another fingerprint](bug-revoked-fingerprint-came-back.md)
- [A revoked intermediate was passed over](bug-revoked-intermediate-was-passed-over.md)
- [`recover plan` advised leaving out the only disks with data](bug-plan-advised-dropping-the-only-data.md)
- [An abandoned plan defeated `--seal-later`](bug-abandoned-plan-kept-its-seals.md)
- [Step 8 of the upgrade from 0.1.0 founded the cluster again](bug-upgrade-founded-the-cluster-again.md)
- [Callers of the old cluster reached a recovered one](bug-old-callers-reached-a-recovered-cluster.md)
- [A recovery's bridges displaced records that an export held](bug-bridges-displaced-exported-records.md)
- [A recovered cluster exported the wrong seals](bug-recovered-cluster-exported-the-wrong-seals.md)
- [A second recovery forgot the first one's `--seal-later`](bug-second-recovery-forgot-seal-later.md)
- [A plan misread what an earlier one had left](bug-plan-met-what-an-earlier-one-left.md)
- [A restore bridged gaps that its next run would have filled](bug-restore-bridged-too-early.md)
- [A log whose last slot was retired before the opening was not bridged](bug-retired-end-left-a-log-unbridged.md)
- [A log whose last slot was retired before the backup or the survey was not bridged](bug-retired-end-was-unknown-to-the-tools.md)
- [Nodes of 0.2.0 answered the new import with a bare `400`](bug-watermarks-failed-at-old-nodes.md)
- [After a recovery, sealed slots read as undecided](bug-recovery-left-seals-half-done.md)
- [Slots under a half-done seal read as undecided until the cluster was opened](bug-half-done-seal-read-as-undecided.md)
- [A proxy let callers of the old cluster into a recovered one](bug-proxy-let-old-callers-in.md)
- [The Go client could not list a recovered cluster](bug-listings-named-no-cluster.md)
- [Reads waited in turn for a recovery's bridges](bug-reads-waited-in-turn-for-bridges.md)
- [An import skipped a retirement, and applied its seal](bug-skipped-retirement-left-its-seal.md)
- [A recovery revived a slot that the books showed as retired](bug-recovery-revived-a-retired-slot.md)
- [A machine that was put back took its plan again, and counted as current](bug-plan-taken-twice.md)
- [`bootstrap` founded a cluster again once its record was lost](bug-bootstrap-without-its-record.md)
- [A salvage lost a decision whose vote was damaged](bug-salvage-of-a-damaged-vote.md)
- [The store trusted paths](bug-the-store-trusted-paths.md)
- [An emptied manifest or identity file went unnoticed](bug-emptied-files-went-unnoticed.md)
- [A commit hid that the progress file had been emptied](bug-a-commit-hid-an-emptied-file.md)
- [A loss of power made sound disks count as copies](bug-a-loss-of-power-made-sound-disks-copies.md)
- [The scrub read the kernel's cache](bug-the-scrub-read-the-cache.md)
- [The scrub lost a store that it could have mended](bug-the-scrub-lost-a-mendable-store.md)
- [A half-done merge ate the reserve](bug-a-merge-ate-the-reserve.md)
- [An audit log in the data directory kept a new disk out](bug-the-audit-log-kept-a-new-disk-out.md)
- [A file system without a size counted as full](bug-no-size-counted-as-full.md)
- [Reads that failed at random condemned sound stores](bug-flaky-reads-condemned-stores.md)
- [A disk that was replaced under a running node became a copy](bug-a-replaced-disk-was-a-copy.md)
- [A `chmod` of the logs made every disk a copy](bug-a-chmod-condemned-the-disks.md)
- [Restored logs passed for a `chmod`](bug-restored-logs-passed-for-a-chmod.md)
- [Logs that were restored without their times passed for the originals](bug-logs-restored-without-their-times.md)
- [A disk that was replaced while it was full became a copy](bug-a-full-disk-that-was-replaced.md)
- [A data directory that was deleted whole was not saved](bug-a-deleted-directory-was-not-saved.md)
- [A full node needed room to make room](bug-room-to-make-room.md)
- [One burst caused a checkpoint every second](bug-checkpoints-every-second.md)
- [A stop, a link or a full disk defeated the save of a deleted store](bug-saves-that-gave-up.md)
- [A start passed over a store that was saved where a deleted link led](bug-start-passed-over-the-last-resort.md)
- [A save on a small disk waited for ever](bug-save-waited-on-a-small-disk.md)
- [The systemd unit hid the count of resumes](bug-the-unit-hid-the-count-of-resumes.md)
- [Defragmenters and fast commits do not fool the evidence](defragmenters-and-fast-commits.md)
- [A spare kept retired values in its damaged files](bug-a-spare-kept-its-damaged-files.md)
- [A watch and a listing stayed with a node that was cut off](bug-watch-and-list-stay-with-a-cut-off-node.md)
- [`verdict watch` skipped decisions in sockets, after torn lines, and with an emptied cursor file](bug-watch-output.md)
- [A `recover apply` that was killed twice forgot that it had begun](bug-killed-apply-lost-its-note.md)
- [The planner looped for ever](bug-planner-never-ended.md)
- [The map got eight versions a second, and no seat moved](bug-map-changed-for-ever.md)
- [A zone held a majority in the middle of a plan](bug-zone-majority-midway.md)
- [Healing left a zone a majority for good](bug-makeshift-plan-stayed.md)
- [A free spare was never used](bug-dead-spare-still-covered.md)
- [Thousands of retries held the event loop, and an owner lost its claim](bug-retries-held-the-event-loop.md)
- [The packages took one node's `401` as final](bug-one-401-was-final.md)
- [Waits that began together held up a proposal in Node and Python](bug-waits-held-up-proposals-in-node.md)
- [The Go client blamed nodes for its own lag](bug-go-blamed-nodes-for-its-own-lag.md)
- [A quiet Go client was slow to leave a failed node in an overload](bug-quiet-client-stayed-with-a-failed-node.md)
- [Quiet Go clients multiplied their calls in an outage](bug-quiet-clients-multiplied-their-calls.md)
- [That fix took two gaps to find a group that had returned](bug-a-trial-only-dialled.md)
- [Behind a balancer, one node's `401` was final](bug-one-401-behind-a-balancer-was-final.md)
- [One shed wait made the Go client move all the others](bug-a-shed-wait-moved-all-the-others.md)
- [An action that held Python's global lock stopped its renewals](bug-pythons-global-lock-stops-renewals.md)
- [A fork in a Python action hung](bug-a-fork-in-a-python-action-hung.md)
- [A Python owner lost its claim as it chased its deputy](bug-python-owner-chased-its-deputy.md)
- [A graceful stop killed a Python owner's deputy](bug-graceful-stop-killed-the-deputy.md)
- [A Python client replaced its dead deputy too late](bug-dead-deputy-was-replaced-too-late.md)
- [Some Python owners had no deputy](bug-python-owners-without-a-deputy.md)
- [A Python deputy's first renewal came too late](bug-deputys-first-renewal-was-late.md)
- [Each Python client started two children](bug-each-python-client-started-two-children.md)
- [A Node owner without a free descriptor lost its claim](bug-owner-without-descriptors.md)
- [Large results of `once` kept out the renewals of other runs](bug-large-results-kept-out-renewals.md)
- [A burst of large results was not recorded](bug-a-burst-of-results-was-not-recorded.md)
- [Small results got the renewals of other runs refused](bug-small-results-got-renewals-refused.md)
- [Renewals starved the results that would have ended them](bug-renewals-starved-results.md)
- [Ends that went out of turn flooded a slow link](bug-small-ends-flooded-a-slow-link.md)
- [A burst of `once` calls put HAProxy behind, and a live owner lost its claim](bug-a-burst-of-once-calls-downed-haproxy.md)
- [That fix capped a distant client's batches](bug-ramp-capped-a-distant-client.md)
- [Without that cap, a long burst put HAProxy behind again](bug-a-long-burst-downed-haproxy-again.md)
- [Batches for stopped groups delayed those for sound ones](bug-refused-batches-delayed-sound-ones.md)
- [Clients refused some valid forms of an empty `revoked`](bug-empty-revoked-was-refused.md)
- [A value in small pieces was still cut behind HAProxy](bug-cut-value-in-small-pieces.md)
- [A renewal dropped the certificates' shared names](bug-renewal-dropped-names.md)
- [A deleted identity's certificate came back with its name](bug-deleted-identity-came-back.md)
- [A read that offered an upgrade got `502` behind HAProxy](bug-upgrade-header-behind-haproxy.md)

[What those fixes cost](cost-of-the-fixes.md) was timed for all together.
- [The race detector crashed now and then in tests on a fake clock](bug-race-detector-crashes-in-a-bubble.md)
- [An identity's batches kept its renewals unread](bug-batches-paused-the-renewals.md)
- [A flood without a credential got a turn for each connection](bug-strangers-took-the-turns.md)
- [In gRPC a cursor that was too long passed for an overload](bug-long-cursor-passed-for-overload.md)
- [Ctrl-C on a pipeline could decide half a value](bug-ctrl-c-decided-half-a-value.md)
- [An empty cursor passed for the beginning of a feed from now](bug-empty-cursor-passed-for-now.md)
- [A backup lost sight of a step that a later one replaced](bug-backup-lost-sight-of-a-step.md)
- [An import bridged logs of `once` before the restore had ended](bug-import-bridged-a-closed-cluster.md)
- [The decisions of a conflict were printed cut short](bug-conflict-was-printed-cut.md)
- [A backup did not wait for the seal of a rule without a prefix](bug-backup-ignored-a-rule-without-prefix.md)
- [A lossy link passed for sound while it was stalled](bug-a-lossy-link-passed-for-sound.md)
- [A listing changed its context under its own questions](bug-a-listing-raced-for-its-context.md)
- [A simulated run depended on the garbage collector](bug-weak-pointers-in-the-simulator.md)
- [Saving deleted tables needed room for all of them twice](bug-saving-tables-needed-twice-their-room.md)
- [gRPC dropped a key in its metadata](bug-keys-dropped-in-silence.md)
- [`backup s3://...` wrote a local folder](bug-url-taken-for-a-folder.md)
- [`retire --before` term 99000 retired term 100000](bug-byte-order-retired-later-numbers.md)
- [The chart lost its majority if a pod was replaced while a zone was down](bug-pod-stayed-pending-beside-a-dead-zone.md)
- [A proposal that had waited for a rival was refused](bug-parked-proposal-lost-its-record.md)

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
| the mark | the rollback counter |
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
