# A backlog of appends never ended

**Found by** a model-run test of limits. [An earlier fix](../one-gate.md#what-is-left) had mended the client's part.

**How it showed.** A Go program appended 4,500 entries a second to one chain, and three of five one-core nodes froze for 4 s. Half a minute later most appends were still late. Two or three nodes were playing rounds for that chain,
and the others gave thousands of appends a second to a second sequencer.

**Causes.** Two sequencers undo each other's rounds, which keeps the backlog. Two things sent appends to a second one.

1. Appends and their results travel as told questions, of which a node handles 256 at once and drops the rest. A link's reader takes a whole frame before any of their goroutines runs, so each burst lost its tail. Those appends waited 500 ms and went elsewhere.
2. So did every append that only stood in line for 500 ms.

**Fix.** Appends and results go to a listener, which runs on the link's reader and drops nothing. The bound on their memory stays. And a sequencer with more appends than fit a round tells their nodes, with each round, that it is at work.
They then wait for it. An older node ignores that, and behaves as before. An append that is at its last sequencer also no longer wakes forty times a second.

These are the shares that were in time from 8 s to 20 s after the thaw, in turn, on eight cores that other work shared. Each pair has the same three frozen nodes.

| before | after |
|--:|--:|
| 18% | all |
| 25% | all |
| 18% | 72% |
| 16% | all |
| 14% | all |

In the first run after the fix, the waits were normal 4 s after the thaw.

**Test.** `TestABacklogOfAppendsStaysWithItsSequencer`. Before, 3,000 to 5,000 of its 7,500 appends went to a second node, and hundreds failed.

**Wrong guesses.**

- *A node can tell from its own results that the sequencer is at work.* After a thaw the backlog is ordered by node, so the last node sees none for a second. With that and the listener, one run of six still collapsed.
- *The word should also excuse late echoes.* At 6,000 a second, 33% and 42% were in time with that, and 46% and 60% without. Hardly any append went elsewhere in either: the sequencer got half a core, and decided no more than was offered.

**Cost.** One small message to each waiting node in each round, only behind a backlog. An append that is lost on a sound link, while others from its node wait, is not sent elsewhere before its deadline.

## What remains

A backlog drains at the chain's capacity less its load. Near that capacity it takes long.
