# A plain check in minutes, and a grid of faults and requests

A plain `verdict check` of 0.3.0 took some 25 minutes on six cores, and printed nothing into a pipe for over a minute. All of its 358 rungs
passed one of four new planted bugs, `fenced-no-vote-kept`, in which a read is told "undecided" after the decision.

## Why the ladder lacked the scenario

The bug needs five replicas, a move, and a read at a founder. With three replicas, one reply and the reader's own record are a majority, so no read
ever holds a reply while the epoch changes. The ladder had three faults of its own.

- It covered *pairs* of settings, and this is a triple: a size, a fault and a kind of request.
- A narrowed rung counted as covering its settings. Four of the six rungs with five replicas, a move and a read let only the new holder read.
- We took five replicas with a move for too large to prove. With one proposer, the proof by cases takes 9 s of processor time.

The ladder now has a [grid](../internal/model/ladder/grid.go): 21 faults (one of them none), six kinds of request and both sizes, with any node as the reader and with
`Reticent`, as in a server. A cell is proved if that takes about two seconds, and otherwise sampled. Every two faults also get their own scenario, whether or
not they have met in another.

| bug | 0.3.0 | now, on six cores, with shrinking and replay |
|---|--:|--:|
| `fenced-no-vote-kept` | missed | 9 s |
| `two-of-five-promise` | 41 s | 16 s |
| `restart-clears-doubt` | 181 s | 22 s |
| `vote-names-the-first-slot` | about 305 s | 28 s |

What we tried and dropped:

- **A grid that is only sampled.** Sampling needed 33,523 runs for the first bug, even in its smallest scenario. The proof by cases found it in 2.5 s. So the sampled cells, with
  2,000 to 20,000 runs, are much weaker than the proved ones.
- **Trying a proof in every cell, and sampling if it does not end.** That needs no table, but about half the cells do not end in 2.5 s, so it would waste a quarter of the time.
- **Widening `--one-reader`.** It would have changed the draws of the deep rungs that it narrows. The grid does without the flag.
- **`Reticent` in every proof.** Most proofs cost under twice as much with it. Those of a lost disk at five replicas, or of two at three, cost four times as much or did not end, and eight planted
  bugs were no longer found within 50 s. Those rungs stay as they were (`eager` in [order.go](../internal/model/ladder/order.go)). A lost disk at five replicas with `Reticent` is therefore only sampled.
- **Two slots without a crash.** `vote-names-the-first-slot` breaks a lemma there, but no promise. It has a rung of its own, since the proof takes 13 s.

## What no rung reaches

The 610 rungs of a plain check, before those of stamps were added, executed 87% of the statements of `core/replica`, 86% of `core/paxos`, 84% of `core/moves`, 62% of `core/byslot` and 45% of `core/seal`
(`go build -cover`). Most of the rest are codecs of old formats and reports for operators. But these parts can change an answer, and only ordinary tests guard them:

- `telling.go` and `Replica.Knows`, by which a node answers from its own record. The model never calls them.
- The rules of `winner.go` for clusters that have run without TLS, and `Record.Keep`, which ends a conflict.
- Which names a span holds, and a slot under a half-done retirement.
- The index of `byslot.Table`, which starts above 64 open slots.

We did not mutate the core mechanically. A mutant that survives costs a whole check, so a few hundred would take days of processor time.

## Eleven more bugs

A second reader wrote eleven bugs without seeing the planted ones, and ran the rungs of a plain check that each could affect. Those found seven.

| missed | now |
|---|---|
| An old disk attests before its copy is flushed. | A proof of 0.4 s. The grid's exports all flush at once. |
| Meetings outlast the epoch. | Found in 3,582 runs, since `--went-back` now resumes a memory too. |
| A cancelled ballot is used again. | It needs five replicas. The proof takes 34 s, so only the whole ladder has it. An ordinary test already failed. |
| A forgotten promise counts for a seal. | A lemma finds it within 2,500 samples at five replicas with a move, with each of four seeds. No sample has taken it as far as a broken promise. The proof by cases does that in 8 s, but had not ended in a minute on sound code. |

`Replica.Knows` only chooses where a request goes, and the replica still gives the answer, so it needs no rung.
To make room, a plain check takes fewer runs of the widest mixes, and leaves out progress at five replicas. By the rungs' earlier times that saves about 80 of 1,450 processor seconds. 
With the rungs that came later, a plain check has 727, and took 1,221 processor seconds and 2.3 GiB, in one run that shared its five cores with another search.

## What each change gained

Processor seconds on one core, as the median of three runs. Each row adds one change to the row above. The runs of one row differ by up to 15%.

| | 20,000 samples of a lost disk | by cases: a change of home, a retry | merging: 3 x 2, two crashes |
|---|--:|--:|--:|
| 0.3.0 | 14.0 | 6.1 | 6.8 |
| decode saved headers and pages once | 12.5 | 5.0 | 6.0 |
| cache the lemmas' verdicts | 11.6 | 4.9 | 6.5 |
| hash a step once, and repeat it with one execution | 11.7 | 5.0 | 5.8 |
| no repeats, as in a plain check | 2.5 | 1.4 | 2.7 |
| 0.3.0 with no repeats, and nothing else | 2.9 | 1.7 | 2.9 |

- **The repeats** were the one large cost. A plain check now makes them in its four smallest rungs only. Elsewhere it still computes each state twice, and replays a violation a hundred times.
  A check with bounds, and `--whole-ladder`, make them all.
- **Rungs side by side** keep 5.7 of six cores busy. The 610 rungs took 3 min 28 s. With those of stamps, 634 took 4 min 5 s while the rest of the machine was overloaded. One search at a time gained 3.5 to 4.7 times on six.
- **Less work.** A plain check leaves out 17 costly proofs and over half of the random runs. Seven of those proofs become samples. Its runs are the first of the whole ladder's, so both find a bug in the same run.
- **A wrong guess** was that keys and SHA-256 were worth a redesign. Without the repeats the profile is flat: SHA-256 has 3 to 6%, building keys 5 to 14%, and allocation 15%. Halving the
  hashing gained nothing that we could measure outside merging. We kept the hash, and so the claim about collisions.

The price of running side by side is that a deep bug may be reported from either of two rungs, whichever ends first. The four smallest rungs run in turn, so a simple bug always gets the same trace.
A limit on memory holds for the whole process, so a search that meets it beside others is tried again alone.
