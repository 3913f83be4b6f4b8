# The last audit of 0.2.0

## The problem

Since [the audit of seals](audit-of-seals-healing-and-the-feed.md), the store and the host had been split, and a dozen known issues mended. No audit had judged the rebuilt
data path's deadlines on a quiet machine. And that audit had left two doubts: its scenes had found only one of three planted bugs in sealing, and it had blamed a false
`complete` of the feed on a planted bug by reading alone. Someone who wrote none of the code made this one.

## The scenes were blind, and the judge was not

Both missed bugs need the same state. A caller has been told a decision, and the majority that seals holds it only as one replica's vote.
The scenes of `books.py` hardly ever have that state when they seal. Their callers, watch and backup read all the time, and each read finishes the vote. Their failed nodes also return at once.

The new scene [`lone-votes`](../audit/votes.py) builds the state. Nodes a, b and c vote alone, and b's disk hangs until c has been cut off from both. So a's caller wins, and c never hears of it.
A seal, the feed or a backup then runs on c, d and e. The scene is an error unless `inspect` shows such votes. The judge's rules are unchanged. One run of each build:

| build | won, and then called sealed | missing from the feed at `complete` |
|---|--:|--:|
| the real code | 0 | 0 of 4,382 |
| `sealed-without-a-copy` | 252 | 0 |
| `seal-leaves-votes-unfinished` | 271 | 243 of 4,336 |
| only the store's list of votes left empty | 210 | 120 of 4,276 |

## The false `complete` fits the planted bug

The earlier reasoning was that the plant empties the store's list of votes, which the feed reads. The last row above confirms that this alone makes the feed skip decisions.
The scene also repeats the earlier circumstances: two nodes are down, and a watcher connects just after a decision. In a second run with `seal-leaves-votes-unfinished`,
82 of those 400 decisions were missing at the first `complete`. With the real code none was.

## Scenes for the latest fixes

Each was also played on `2137c9db`, from before the fixes, to see whether it can fail.

| scene | before the fix |
|---|---|
| `parked-snapshots` | A rival won slots that had been decided. |
| `seal-later` | 101 of 200 decisions read as never decided, and the import could not restore them. |
| `haproxy-keyless`, with the earlier `haproxy.cfg` | 109 of 13,155 proposals by `curl` lost to themselves. |
| `backup-clocks` | **It passed.** The old bug needs a feed that is delayed, and the scene delays none. So only the tests of that fix guard it. |

`parked-snapshots` failed its first run on the real code by a mistake of its own: it asked nodes that it had stopped, and took the refused connections for wrong answers.

## Two bugs, and a lag

- **The proxy gave out every winner's key.** With an administrator's credential it passed on `/v1/watch?whole=true`, though it promises to pass on no administrator's route.
  The probe `doors` had not been run since the feed came, and failed on `/v1/watch` itself, which is a reader's route. To excuse that route would have hidden the bug. The probe now demands `403` for the whole feed. Mended in `c4f53746`.
- **`verdict chaos judge` reported an exit that never happened,** in `interrupted-changes`. One recorder's dial began 31 ms before a new node listened, and was noted after another recorder's answer.
  Mended in `d202b88b`, which finds no exit in the same record.
- **A backup's stated time goes back** when the clock of the node that it follows is set back, in one run by a day. It claims too little, never too much, until the backup connects anew.

## The runs

| commit | scenes | cores for each | beside them |
|---|---|---|---|
| `c6d6e2f7` | 19 | 4 to 7, shared | 1,000 other nodes; load averages of 120 to 1,370 |
| `29f626cf` | 13 runs of the group `time` | 12 | the same nodes, on other cores |
| `98ab3cdc` | 28 | 6, shared, at a low priority | the checker's proofs |
| `d202b88b` | 15 | 3, shared, at a low priority | CI |

[docs/promises.md](../docs/promises.md) has the totals, which leave out the trials above. No answer was wrong, and no decision was lost. Every scene of `safety`, `storage`, `books`, `identity`, `clients` and `probe` ran to its end at least once.
Outside the group `time`, recorders stalled for up to 42 s, so those missed deadlines say little. These runs need a word:

- **The first runs of the three `books-` scenes did not end.** For four minutes the shared disk wrote about 1 MB a second, and no new store could open. They were played again.
- **`books-crashes` then failed by a mistake of the second judge.** A backup had markers for three single names, beside that of their retired prefix. The feed gives such a marker when it finds a vote's slot retired.
  The judge had demanded the very span of an order. It now also takes a single name that an ordered retirement covers. The saved backups pass that, and the scene was not played again.
- **`fresh-seed` (796900) twice took over a minute to catch a node up,** on starved cores. In the second run the node's log shows steady progress, and it voted in every group a few seconds after the limit.
  The first run was stopped while it judged, and counts as not ended.
- **That first run also took cores from three scenes of `time`,** by the auditor's mistake. They missed 18,814 (`peak-kill`), 40,549 (`freeze-three-8s`) and 9,940 answers (`frozen-majority`).
  Each was played once more. The totals have both runs, and the table of deadlines has the second.
- `books-fleet` had ten polls that found a node unready, with no stall of the recorder. The first came as healing began to move seats, which the fault log does not tell the judge. They were not traced further.
- `go-crowd` judges only answers. Nine of its 66,988 calls got none within 5 s beside the proofs. In its trial none was missed, and the longest took 0.5 s.

**Not played:** the groups `programs` and `tests`, and 14 of the 24 scenes of `time`: `far-outage`, `three-return`, `slow-disks`, `far-slow-disks`, `hung-reads`, `freeze-three-20s`, `frozen-majority.go`,
`peak-wipe`, `peak-shrink`, `regions-cut-off`, `regions-move`, `some-groups-down` and both seeds. In `overload` the filters never outgrew their memory.

## The list

[The list](../audit/promises.md) gained P158 to P168, and has one column of results; `8737f276` has the five earlier ones. A row of which only some checks ran is now *kept in part*, where it was *unchecked*.
So its counts cannot be compared with earlier ones. The results of P14, P52, P76, P94 and P142 were edited after the script had written them, for the bugs and false alarms above.
