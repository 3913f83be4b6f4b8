# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures are those of
their day, and the current ones are in [docs/](../docs). Paths are today's: before `bddecb3`, the packages of `internal/core` and
`internal/service` lay directly in `internal/`.

If you read only three, read [the fence](fences-instead-of-sealed-epochs.md), [one flush](one-flush.md) and [the audit](auditing.md).

## The protocol and the disk

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [The baseline](baseline.md) | Two-phase Paxos, with a p99 of 5 to 8 ms, to measure against | none recorded |
| [Fences instead of sealed epochs](fences-instead-of-sealed-epochs.md) | A group never pauses, for 55 bytes a message | A restarted voter may claim a life like anyone else. **This one could give two winners.** |
| [One flush instead of two](one-flush.md) | The home ballot beat the fast round at the peak: 3.9 ms against 4.5 | The fast round wins with a node down. |
| [Changing the members](changing-members.md) | Each version of the map is a slot; a replacement took 10 s under load | A node's links show who is up. |
| [Evidence that a disk is current](evidence-of-a-current-disk.md) | A mark of 48 bytes, and a tally that two reads check | none recorded about the design |
| [Copying what was missed](store-change-log.md) | A digest and a log of changes for each group | Sixteen fetches at once are plenty. |
| [Catching up by sketches](sketches.md) | 33,000 records fetched for 30,000 missed, and not 135,000 | Twelve additions a decision are free. |
| [When the disk fails, rots or fills](store-failures.md) | A fuse under Pebble, and salvage in the background | A disk that fills in mid-commit is too rare to matter. |
| [A cold start on a slow disk](a-cold-start.md) | Reading ahead: all answered after 6.8 s, and not 13.6 | The scrub or a compaction might be to blame. |

## Speed

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [The main job, step by step](the-main-job-step-by-step.md) | Every step from the baseline, in one table | Asking only a majority gives 15% more. |
| [How we measure](measuring.md) | Waits count from the planned start; the retry policy can move etcd's figure sixfold | 250 ms of patience is kind to both. |
| [Hiding a failing node](hiding-a-failing-node.md) | One scout for each link: a frozen node costs a p99 of 3.4 ms, and not 1,004 | A slow disk needs the client's help. |
| [How the Go client's calls travel](client-stream.md) | Plain frames decide 10 to 24% more than a gRPC stream | The transport holds throughput down. |
| [Serving plain HTTP](serving-http.md) | A fast path saves 6 to 8% of a node's time | HTTP is a large part of the wait. |
| [Links between nodes](links-between-nodes.md) | Whoever flushes makes the write: a median 12 to 23% better on several cores | One core gains most. |
| [Packets on small machines](packets-on-small-machines.md) | A budget of writes took the p99 from 72 ms to about 25 | The flush is what is expensive there. |
| [Making the store cheap](store-speed.md) | From 24 µs a decision to 12 | Fewer keys in the change log will be [the largest gain](store-change-log.md). |
| [Go's runtime](runtime-settings.md) | Four threads even on one core: a p99 of 13 ms, and not 89 | Fewer threads are what to look for. |
| [Shedding load](shedding-load.md) | A limit that follows Little's law | The best wait ever seen is a fair measure. |
| [The crowd after an outage](after-an-outage.md) | Crowds are refused at once and handshakes take turns; 1.6 million answers had been late | One turn is half of two cores. |

## Size

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Placing groups on nodes](placement.md) | A tape beat a shuffle: 334,000 decisions a second against 259,000 | Shuffling recovers faster. |
| [Fifty machines, and a thousand processes](fifty-machines.md) | What broke at size; at first fifty sank to 37,000 decisions a second | An island of five cannot bear 20,480 callers. |

## The checker

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Choosing the search](choosing-the-search.md) | Sets of local states, since DPOR alone would take 700 years | 60 million states at 5 x 3. |
| [Merging states](merging-states.md) | Seals took 5 x 2 from 360,486 states to 16,225 | More patience after a decision will help. |
| [The stateless search](stateless-search.md) | Bursts and sleep sets: 6,736 runs for about 1e27 | The races matter most. |
| [A lost disk at five replicas](proof-by-cases.md) | A proof by cases, which finds the one real bug in 77 s | Merging alike vertices will be the large saving. |
| [Proving retries](proving-retries.md) | One node at a time: 5 x 3 with a retry each, in 45 minutes | Putting a batch on the disk as its flush begins saves a factor of ten. |
| [Finding bugs beyond a complete search](finding-deep-bugs.md) | Resuming from rare situations: 123 finds against 4 | Tuning the sampler will help. |
| [Checking progress](checking-progress.md) | The faults stop in every state, and a simulated clock runs | That every request is answered says enough. |

## Other ways to break it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Testing the running system with faults](fault-testing.md) | Aimed episodes caught a planted bug in 6 runs of 16, and scattered faults in 3 | The refusals while members change come from admission. |
| [Auditing the promises](auditing.md) | Reading found the two winners that 204 seeds had not | The bugs will be in the hand-written HTTP. |
| [Reading it as a newcomer](reading-it-as-a-newcomer.md) | Waiting reads take turns: 1,000 of 60,000 thrown out, and not 44,000 | Testing a limit is a formality. |
| [Making the folders show the architecture](making-it-readable.md) | The same allocations; 14 of 24 deliberate breaks had passed the tests | Coverage will show what is untested. |

## Operating it

| entry | what came of it | a guess that was wrong |
|---|---|---|
| [Who may decide](who-may-decide.md) | One gate for six ways in; TLS adds 6 to 9% | Handshakes will fill the first second's tail. |
| [Seeing a thousand nodes without a master](seeing-the-cluster.md) | One node asks all the others, in 55 to 188 ms | A stuck catch-up copies nothing. |
| [An export that leaves nothing out](a-complete-export.md) | A majority of voters is scanned: a million decisions in 21 s | The pages of catching up will do for it. |
