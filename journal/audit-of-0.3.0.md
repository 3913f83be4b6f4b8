# The audit of 0.3.0

No audit had judged the fixes of this release. This one was model-run, and played the scenes that existed: it wrote no new ones.

## A first pass showed that some scenes were out of date

Fifty scenes ran at `96fe05d6`, on five shared cores. None of 886,345 slots had a wrong answer. Of the scenes, 31 passed, 11 were late, 5 were inconclusive, 2 could not be set up, and one probe failed.
The last three [went by behaviour that fixes had changed](eased-tests.md#two-tests-that-a-fix-contradicted), and were corrected.
On so few cores, 529,360 of 2,271,122 owed answers were missed, 420,851 of them beside a stalled recorder.

## The second pass

After the last fixes of the nodes, the groups `safety` and `storage` ran at `a75f566e`. The groups `time`, `books`, `identity`, `clients` and `probe` ran at `15549f8e`.
That lacks a fix of the save of deleted tables, and of the order in which the Go client records the ends of `once`. Both lack the latter in the packages.
[The manual](../docs/promises.md) has the results of this pass alone.

Twenty of the 24 scenes of `time` passed. `frozen-majority`, `seed-3`, `freeze-three-8s.all` and `freeze-three-20s.all` were late, [as before](late-after-a-freeze.md).
Four others that had been late passed. No change aimed at them, so their scripts stay among the known issues.
Behind nginx, the Go client missed 696 owed answers beside a failing node, and 653 in the first pass.

On eight cores, `fresh-seed.all` (seed 359810) collapsed from the moment its links were delayed: 1,166,817 owed answers were missed, and an emptied node did not catch up. The recorder carries those links, and stood still for 49 s.
The same seed passed on 24 cores. The manual counts the first run.
On eight or nine cores `overload.all` missed 1,881 owed answers, and `all-five-restored`, `all-five-unmounted`, `two-rollbacks-long-pause` and `mistyped-data` each had up to 300 late calls. We did not trace those.

## What was not played

The group `cores`, all of `programs` but `replays`, and half of the group `tests`, whose tests CI runs. So many rows of the list stay unchecked.

`.ci/run all` has still not run to its end. Of its hunts from the foot of the ladder, one was made: `refused-read-finishes-a-sweep` was found in nine minutes.

## The published results

*Kept* says only that these scenes and tests did not break it. Many rows rest on their authors' tests alone, and not on a record.

| promise | `audit/run` | result |
|---|---|---|
| An empty, old or rolled-back disk [catches up](../docs/failures.md) unaided before it votes | `safety` | no wrong answer; in one scene a node did not catch up, while the recorder that carried its links stood still |
| Checkpoints, merges, refills and moves [lose nothing](../docs/architecture.md#the-store) when nodes fail | `storage` | kept |
| [Two machines under one name](../docs/failures.md#two-machines-under-one-name) give one answer | `spare-machine twins` | kept |
| [`bootstrap`](../docs/deploy.md#3-found-the-cluster) founds a cluster once | `bootstrap` | kept, given its record |
| A node runs only while it can write its lasting counter | `lasting-counter` | kept |
| A [recovery](../docs/backup.md#recovering-a-cluster) keeps all that the surveyed disks hold, and keeps old disks and clients out | `recovery all-five mistyped` | kept |
| A slot that was decided twice is found, and refuses | `conflict` | kept |
| An [upgrade](../docs/members.md#upgrading) changes no answer | `upgrade` | kept, through kills, reboots and an emptied disk |
| [Members](../docs/members.md) change under load, and no answer does | `reboot-during interrupted` | kept |
| A client keeps to its cluster, and a cut [export](../docs/backup.md) does not import as whole | `another-cluster` | kept |
| The [packages](../sdk/README.md) fail over, and a retry never loses to itself | `packages` | kept, but for the times behind nginx |
| [`once`](../docs/once.md) runs once, and records only declared failures | `packages-once` | kept while callers and nodes were killed |
| A [seal](../docs/retention.md) voids no decision, and no late rival wins a sealed or retired slot | `books` | kept |
| The [feed](../docs/clients.md#the-feed) and a [backup](../docs/backup.md) have all that was told before their time | `books` | kept |
| Snapshots of [drained machines](../docs/members.md#a-planned-reboot) decide nothing again, even after a `vouch` | `parked-snapshots` | kept |
| Behind the shipped HAProxy, a proposal without a key does not lose to itself | `haproxy-keyless` | kept |
| Every figure of speed | | **not audited** |
| The [Helm chart](../docs/deploy.md#kubernetes) | | **never run on Kubernetes** |

These scenes had sixteen cores to themselves, on a machine whose other cores and disk were busy. Each node had one core, with TLS, at 3,000 new slots a second.
Callers were of every kind, unless the row says otherwise.

| fault | `audit/run` | answers owed | late or refused | any call over 2 s |
|---|---|--:|--:|--:|
| one node is killed | `peak-kill.all` | 357,327 | 0 | 0 |
| two are | `peak-two-down.all` | 346,266 | 0 | 0 |
| one is cut off | `peak-cut-off.all` | 357,640 | 0 | 0 |
| one is replaced; HTTP/1.1 | `peak-replace` | 334,782 | 0 | 0 |
| a majority is frozen; HTTP/1.1 | `frozen-majority` | 365,358 | 0 | **604** |
| the same in HTTP/2 | `frozen-majority.http2` | 365,292 | 0 | 0 |
| one is frozen for 8 s | `freeze-one-8s.all` | 432,794 | 0 | 0 |
| three are | `freeze-three-8s.all` | 325,442 | **8** | **366** |
| three are, for 20 s | `freeze-three-20s.all` | 444,963 | **14,681** (and 6,871) | **4,107** (and 6,114) |
| links lose packets, and nodes restart | `seed-3` | 98,919 | **515** | **6,487** |
| a region loses power; HTTP/1.1 | `regions-power-loss` | 326,590 | 0 | 0 |
| a surge to four times that load | `surge.all` | 483,397 | 0 | 0 |

Each row is one run. The surge and the loss of a region have [missed hundreds of answers in other runs](late-after-a-freeze.md).
