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
