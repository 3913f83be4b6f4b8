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
