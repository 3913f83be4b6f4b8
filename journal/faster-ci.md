# A faster gate that checks no less

**The problem.** `.ci/run` took about an hour on 32 cores, and `go test ./...` ten minutes on two. Twelve jobs took turns on the whole machine and mostly
waited for timers. Then five jobs competed for it. [An earlier attempt](believable-tests.md#at-33-minutes) had called twenty minutes out of reach.

The figures below are single runs on a crowded machine, with a load of 60 to 200 on its 32 cores. Processor seconds there are more than on a quiet one.

## Less work

| change | before | after |
|---|--:|--:|
| Hunt each planted bug in its recorded rung (11 bugs) | over 580 s | 42 s |
| Build it into a program with only the checker (one build) | 18 s | 3.5 s |
| Both, for all bugs, in processor seconds | 18,600 for 93 | 1,880 for 110, and four hunts with the whole program |
| Build the simulator without debugging tables (two bugs) | 11.2 and 7.2 s | 10.7 and 6.5 s |
| Try first the seed that last found each of the simulator's bugs | up to 3,313 seeds | one, while that seed still finds it; not timed |
| Link the tests' `verdict` once, through the cache of `go run` (for each package) | 5.0 s | 0.8 s |
| Reuse a proof whose inputs have not changed | the job's cost | one `go list` |

A hunt in one rung does not show that the bug lets the earlier rungs end. So `.ci/run all` still climbs the whole ladder with every bug. The record of rungs is the
table in `internal/lab/plant/bugs/README.md`. A line in each diff would have said the same thing twice.

What a proof reads is listed in its job, and the imports are found by `go list`. The job `checker` runs the whole program, whose imports change with nearly every commit. It lists only the
files of its two commands, and checks that those compile alone. The store's long tests use goroutines and real files, so they are never reused.

## Lanes

The jobs on a real clock keep few cores busy. These ran on three to five cores:

| | wall, s | processor, s |
|---|--:|--:|
| `long`: `internal/lab/chaos` | 663 | 1,072 |
| `long`: `test` | 428 | 588 |
| `long`: `test/claims` | 254 | 338 |
| `known`: eight packages, added up | 424 | 635 |
| `race` | 520 | 1,385 |
| `fuzz` | 417 | 809 |

Our plan had three fixed lanes of 12, 12 and 8 cores. But the jobs with clusters add up to over half an hour, whatever their cores. So each takes eight cores from a pool, and the searches
have what is left: four cores at first, and all at the end. The runner moves their threads with `sched_setaffinity`, which needs no cgroups. We did not let searches run at
a low priority under the clusters. That would use idle cores, but a test that then failed would prove nothing.

The lanes still share the disk, the memory bus and the caches. So `verdict chaos` now reports the longest wait for an answer that was owed, and the summary repeats it. `--in-turn` gives the figure to compare with.

## The first whole run

On 32 quiet cores, with no proof to reuse, `.ci/run` took 28 min 39 s and 43,489 processor seconds. The jobs on a real clock had all ended after 15 min 27 s. The rest was
`simulation` (9,342 processor seconds), `crosscheck` (5,850), `checker` (4,945) and `ladder` (4,532). Any change to the service repeats `simulation`, so that job is the one to make cheaper next.
One of its bugs, `parked-slot-loses-timer`, took 6,637 seeds.

The lanes caused one failure. `long` ran three packages on eight cores, where each had had eight before. A node then fell behind a burst of 66,000 waits, and closed two connections for memory.
With eight cores for that test, a node peaked at 668 MiB at `d01b7dfa` and at 667 MiB now, so the node has not become worse. `test/claims` is now a job of its own.

In the next run one proposal of the job `deployed` was late. Its surge offers more than the nodes can decide, so any slowing adds up, and the lanes share the disk and the caches.

| the surge's longest wait for a proposal, of 2,000 ms allowed | two runs, ms | processor seconds for 1,000 decisions |
|---|--:|--:|
| `d01b7dfa`, alone | 1,029 and 1,310 | 0.88 and 0.89 |
| now, alone, in turn with that | 1,486 and 1,102 | 0.89 and 0.89 |
| now, beside the other lanes | 1,459 and 2,011 | 0.87 and 0.86 |
| now, alone, in the run of CI after those | 2,927 | 0.92 |

After the first three rows we blamed the lanes, and gave the job the whole machine again, as it had before. That adds about 100 s to a run. **The last row shows that this is no cure:** 8,696 proposals were late, and
2,103 in the frozen majority. The nodes and the load generator both used 3 to 7% more processor for the same work, so we suspect a slower host, but have not shown it. The scene is unchanged, and can fail again.
What it lacks is spare capacity in a node of one core, which only a cheaper request will give.

On another machine of 32 cores, with steady processors, neither build was late in three runs each, taken in turn. In the surge `d01b7dfa` decided 11,508, 11,836 and 11,915 a second, with longest waits of 675, 308 and 435 ms.
The present code decided 10,821, 12,041 and 11,242, with 1,021, 318 and 807 ms. The medians differ by 5% and the ranges overlap, so a small loss is possible.

## `go test ./...`

It took some 950 processor seconds, and two cores have 360 in three minutes. So the cost was computing, and `synctest` could not have removed it. Some 45 tests, and the model's larger
scenarios, went behind the tag `heavy`. The tag `long` would not do: it also multiplies counts by 25, so the race detector could not have run these tests as before. The rest run twelve at a time in place of six.

**Three minutes was not reached.** The last run took 412 processor seconds, and 348 s on two cores that other work shared. It has not been timed on a quiet machine.
A third is system time. The largest waste that we saw is in `store.Open`, whose filter made up 14 GB of what the node's tests allocate.
That filter has since gone, and the tests then took 226 s on two cores of a busy machine.

## Two minutes on four cores

By 0.4.0 the tests had grown again. We ran each test of the seventeen costliest packages alone, and took its processor time with that of its children. The machine was crowded, so the seconds are high.

| `go test ./...`, already compiled | processor, s |
|---|--:|
| before, without the client packages and without linking | about 770 |
| after moving 157 tests of about a second or more behind `heavy`, without linking | 388 |
| the same with linking | 445 |

With the client packages, `sdk/conformance` had added some 1,300 s in an earlier measurement. It now needs the tag too, which the job `clients` gives it. The examples still try each package in a plain run.

On four cores of its own, without root and with the client packages, the run then took 127 s and 383 processor seconds. Go runs only four packages at once there, so tests that wait also count, and `internal/store` ended last.
With 22 more of those moved, it took **118 s and 369 processor seconds,** and the longest package took 51 s. Each figure is one run, and the margin is small. In the last one a test failed, for a fault that the Go client had gained that day, and which `b5d05c1c` mends.

Two changes lose nothing. The tests of restores run side by side, which took their package from 46 to 24 s on the crowded machine. And a package runs at most three tests for each core, which matters only below four cores.

**CI runs the same tests.** No build constraint changed. We compared the results of the job `test`, before and after, test by test. Each test that it now skips is in a package of the job `heavy`, and ran and passed with that tag.
That job gains six packages, and so repeats their light tests, which take about 30 processor seconds. The job `test` loses about 380.

*Wrong guess: the tests share some large waste.* Profiles of `internal/node` and `internal/server` are flat. The largest single item is the table of places that each node allocates, at 6% of the server's tests. Five real nodes cost about a second to start,
and a command 25 ms. So little was made cheaper: **a plain run now checks about 180 fewer of its 1,930 tests.**

## Stricter

- Each use of `known.Race` has a ceiling. The ceilings of `test/deadlines` come from the worst runs in the audits and in [this entry](bugs/crowd-after-an-outage.md).
- errcheck and exhaustive found some 140 places beyond the lists in `tools`. Three mattered, all in test tools: a snapshot that could leave its node paused, a thread that could stay pinned,
  and the Raft example, which would have exited 0 after a doubtful search.
- The job `chaos` plays 24 seeds on any machine. It had played fewer below 32 cores.
- The job `ladder` runs a plain `verdict check` on the real code. The hunts had crossed those rungs in passing, and a second reader saw that nothing did any more.

## What failed, and wrong guesses

- *The simulator's 61 builds are its cost.* They are about 15 s each. Of 5,400 s for 56 bugs, most went to a dozen that take over a hundred seeds to find.
- *Building the simulator without inlining.* It saved a fifth of each build, and made the seeds a fifth slower.
- *The store's tests are slow because of the collector.* They took 22.9 s; 21.4 s with `GOGC=400`; and 22.1 s with memory never given back. Not kept.
- *Half of the calls is a safe ceiling for an nginx that prefers cut-off nodes,* where one in a hundred is usual. With seven clusters on two cores, all 500 were late: a starved nginx is another known issue.
  That ceiling is now the time until calls win again, as for the other proxies.
- *Checkstyle for Java.* Debian's release stops with an exception on one of our files. `javac -Xlint:all -Werror` is the linter there.
