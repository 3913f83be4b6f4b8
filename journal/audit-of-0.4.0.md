# The audit of 0.4.0

This short audit was model-run. It asked whether proposals at the peak, with TLS and failing nodes, get a wrong answer, and whether the data of 0.3.0 (`b3510931`) opens whole.
**No run had a wrong answer or a loss,** here or in [the last audit](#the-last-audit). A node that wakes from a freeze at the peak answers late, as it does in 0.3.0.

The records were held to these promises. A slot has one value, which was proposed. One proposal wins, and its retry wins again. "Undecided" is never stale.
A majority answers within 2 s, and a minority refuses. Feeds and exports leave nothing out. A chain has no gaps, a key gets one number, and a head is never stale.

## The runs

All had TLS, and shared twelve cores of a busy machine. Fixes landed meanwhile, so there are three commits. *Late* counts the answers that a majority owed.

| run | commit | calls | decided slots | wrong or lost | late |
|---|---|---|---|---|---|
| `peak-kill` | `f41e7e4f` | 433,126 | 114,334 | 0 | 0 of 357,098 |
| `peak-kill` | `824787b7` | 434,849 | 114,737 | 0 | 0 of 357,190 |
| `peak-pause` | `f41e7e4f` | 459,940 | 120,846 | 0 | **75,777** of 431,435 |
| `peak-pause` | `824787b7` | 424,363 | 114,660 | 0 | **524** of 349,757 |
| `peak-pause`, to compare | `b3510931` | 424,128 | 114,622 | 0 | **352** of 349,494 |
| `old-disk` | `f41e7e4f` | 22,386 | 3,311 | 0 | 0 of 4,737 |
| `old-disk` | `824787b7` | 22,335 | 3,296 | 0 | 0 of 4,744 |
| upgrade of five nodes, 16 faults | `f41e7e4f` | 1,111,990 + 1,250,154 | 131,997 + 288,059 | 0 | 0 of 139,230 |
| upgrade of five nodes, 12 faults | `824787b7` | 1,114,558 + 1,113,975 | 132,999 + 249,581 | 0 | 0 of 147,886 |
| upgrade of five nodes, 8 faults | `778c6b35` | 1,050,497 + 802,940 | 134,201 + 232,416 | 0 | 0 of 169,591 |
| upgrade of ten nodes, 13 faults | `824787b7` | 918,682 | 57,576 | 0 | 0 of 69,246 |
| every kind of client, 11 faults | `824787b7` | 168,967 | 17,710 | 0 | 0 of 12,269 |

The first seven are `verdict chaos --tls --clients all`. In the first `peak-pause` the recorder stood still for 6.8 s and left 36,122 requests unsent; we did not trace why.
In the other two, every late call was at the node that had been frozen, and the longest owed wait was 2.6 s, and 2.8 s in 0.3.0.

The last five had checkers in Python that share no code with `verdict chaos`, and are not in this repository. Each found all the damage that was planted in copies of its record. Their calls include the reading back.

An upgrade began on 0.3.0 with 100,000 slots (20,000 on ten nodes), a seal and a retirement. Nodes were upgraded one at a time, between kills, freezes, partitions, emptied disks and losses of power, and on ten nodes two replacements.
Then every slot was read at every node, every winner asked again, and two feeds and an export were compared with the record. Four chains, begun when the map reached format 5, had 12,360 entries in the four runs.
On five nodes, `verdict chaos --endpoints --rate 3000` recorded beside that, and its counts follow the plus signs. In the first two runs it left about 20,000 requests unsent, and so called itself inconclusive.

The last run also judged the packages, the proxy, `once`, seals, a restore and a recovery, at 150 sequences of calls a second.

## What was not judged

- Commits after `778c6b35`, separate machines, stores of over half a million slots, and the scenes of `audit/run`.
- The deadlines of the peak's load during an upgrade. The late counts there are of the Python callers alone, with the fill, and leave out broken connections.
- Trims of chains, chains in the clients or after a restore, and backups, cursors on disk or records of `once` that 0.3.0 wrote.
- The median and the p99.

## What the fixes cost together

Three runs in turn on a quiet machine, with `--deployed`, of 0.3.0 and of `fbba0334`:

| | 0.3.0 | with the fixes |
|---|---|---|
| `peak` for 12 s, the proposals' p50 in ms | 1.73, 1.75, 1.69 | 1.76, 1.79, 1.81 |
| their p99 | 3.15, 3.23, 3.27 | 3.22, 3.35, 3.41 |
| `flat-random --go-client` for 6 s, thousand a second | 81, 101, 100 | 94, 92, 105 |

The p99 rose by about 0.1 ms in each pair. Which fix that comes from was not traced.

## After the last fixes

A second model-run audit held `c39a6536` to the five promises of the README, except the checker's, and to those above on wins and feeds. **No run had a wrong answer or a loss. The deadlines were not confirmed:**
the runs shared four cores with each other and with other tests. All had TLS. The two scenes kill, pause, wipe and cut off nodes, and cut their power.

| `verdict chaos --clients all` | calls | wrong or lost | deadlines |
|---|---|---|---|
| a scene on ten nodes, batches 2 ms apart | 144,401 | 0 | kept |
| a scene on five nodes | 216,950 | 0 | inconclusive: 29,123 owed answers were late, and the recorder stood still for 4.8 s |
| the same again | | not judged | stopped by our limit of 100 s, before its end |
| seed 60611 | 171,007 | 0 | **broken:** 13,891 misses, 12 of them beyond the recorder's stalls |
| the same again | 142,311 | 0 | **broken:** 700 misses, 143 of them beyond the recorder's stalls |
| seeds 60612 and 60613 | 250,899 | 0 | inconclusive |
| seed 60614 | 107,986 | 0 | kept |

The unexcused misses are answers of a node or the proxy after over 2 s. Those that the reports print took 2.0 to 2.2 s. Starved cores probably explain them, but that was not shown.
Ten minutes earlier, with more cores and on `7c093979` or just after it, both scenes and seeds 60601 to 60604 kept every promise in 861,745 calls.

A checker that is not in this repository drove 640 to 940 quiet callers in HTTP/1.1, HTTP/2, gRPC and Go, with rivals and reads that wait, on five and ten nodes that were killed, paused and wiped. Each value named its slot.
Callers redialled often, beside others that sent half a frame, never read, or reset their connections. In three runs of 290,119 calls no answer was wrong or another's, and none took 7 s. With the deadlock of postponed slots put back, it saw the hang.
Tokens and certificates that were revoked or had expired, and a withdrawn right, got no answer on their open connections. In floods of HTTP/2, no proposal that was refused before its body had been sent was found decided.
With 300 descriptors for each node, connections were refused and 192 calls took over 7 s, but no answer was wrong. On the earlier commit, nodes built with the race detector reported nothing.

## The last audit

A model that wrote none of the product listed the promises of the rewritten manual, which added 23 rows to [the list](../audit/promises.md). It then played scenes of `audit/run`, with TLS, at three commits up to `61a60537`.
**No answer was wrong, and no decision was lost.** One promise about the proxy was broken, and is mended. Some deadlines were missed.

39 of 46 runs passed. They checked 1,655,273 slots, and read decisions back 8,287,044 times. On quiet cores a majority owed 2,901,915 answers, and missed 0.
On crowded cores it owed 1,149,870 and missed 419,025, of which 417,895 were beside a stall of the recorder.
The new scenes checked 24,181 claimed names, 10,686 entries of chains, 7,168 answers about terms, 2,486 runs of `once` and 1,384 keys of the middleware, before and after a restore.

| cores | commit | passed | did not pass |
|---|---|---|---|
| twelve, quiet | `fd29a6f8` | the three of `names`, `packages-once`, `doors`, `peak-kill`, `freeze-one-8s` | `two-rollbacks-long-pause`, `merges` |
| the same | `a679e1d1` | `books-fleet`, `packages-placed`, `packages-haproxy`, `go-crowd` | |
| the same | `61a60537` | the three of `names` (`names-seals` twice), `peak-kill`, `peak-cut-off`, `peak-wipe`, `restored-with-its-counter`, `packages-once`, `packages-placed`, `go-crowd`, `doors` | `fresh-seed` |
| fifteen, crowded | `fd29a6f8` | `old-disk` and `rolled-back-machine` (on seven), `blackout`, `bad-blocks`, `books-crashes`, `recovery-under-load`, `haproxy-keyless` | `books-disks` |
| the same | `a679e1d1` | `reboot-during-replace`, `upgrade`, `refills`, `moves` | |
| the same | `61a60537` | `old-disk`, `rolled-back-machine`, `blackout`, `interrupted-changes`, `seats-come-and-go` | `mistyped-data`, `fresh-seed`, `books-crashes` |

### What did not pass

- **The proxy passed on the trim of a chain,** if its credential was an administrator's. So any local caller could delete entries for good, against P76. `doors` now tries that, and failed at `a9c11b14`. The proxy now answers `403`.
- `two-rollbacks-long-pause` had 60 late calls of 85,942. Those that its report prints took 2.6 s, at a node that had just woken from a freeze of 10 s. That is a known issue, and the audit of 0.3.0 saw it too.
- In `merges` one poll of 176 found a node not ready. The scene had rotted its tables. Its log shows that it started, found the damage 1.6 s later, and was copying everything at that poll.
  The judge counts a node as a voter from the moment that it says so, so we take this for a fault of the scene. The scene is unchanged.
- On crowded cores `mistyped-data` had 193 late refusals beyond the recorder's stalls, of which those printed took just over 2 s. `books-disks` had one late call, beside a stall.
- On crowded cores `fresh-seed`, with the seed 445579, missed 419,017 owed answers, 1,122 of them beyond the recorder's stalls. To find the cause we played that seed once on quiet cores. It missed none there, but the recorder left 5,242 requests unsent, so that run is no pass either.
- On crowded cores `books-crashes` missed 8 of 2,256 owed answers at the last commit. We did not trace that, and had no time to play it on quiet cores.

`packages-once` had twice missed over half of its owed answers on a crowded machine. On quiet cores it missed none, in both runs.

### The new scenes

`names-faults` and `names-upgrade` have callers race for claims, chains, terms, runs of `once` and the middleware's keys. Their judge found all 15 kinds of damage that we planted in a copy of a record.
It first missed a second run of `once` whose predecessor was released only later, so it now compares those times.
`names-seals` seals names while claims on them are in flight. At `a9c11b14`, before that loss was mended, it found 25 of 347 holders missing from an export, and gone after a retirement.

The totals leave out those two runs at `a9c11b14`, a trial of `names-seals` that passed, and five scenes that ran at that commit under a load average of up to 250. Those five had no wrong answer.
But four were late, one was unsure, and in one a node did not catch up in time. In the first `names-upgrade` the new judge also took the proxy's `400` "upgrade it", given while the nodes still ran 0.3.0, for a breach. It now allows that answer until the upgrade has ended.
We stopped that first series, since it starved other work.

The commands of the tutorial, and the examples for chains, leaders, claims, `once`, batches, listings and the feed, gave what the pages say.

### What was not judged

- 56 of the 88 scenes, among them the frozen majorities and the surges, and all the tests that the list names. So many rows say *unchecked*.
- Trims under faults, encrypted backups, a restore in shares, Go's middleware, and the packages' own elections.
- A restore of claims from a backup that lags. The new scenes let the backup catch up first.
- Separate machines, real losses of power, and large stores.

## After the last fix

Four scenes were replayed on `ee14ee00`, beside other work. In `names-faults` one backup of 23 exited 1, saying that another was writing, though its predecessor had just been killed. The next went on, and the backup was whole.
That is now a known issue.
