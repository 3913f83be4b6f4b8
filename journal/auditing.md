# Auditing the promises

## The problem

Every test so far was written by someone who knew what the code was meant to do, and shared its blind spots. By then
204 chaos seeds and the complete 5 x 3 search had found no wrong answer. [docs/promises.md](../docs/promises.md) has the outcome;
this is what each way of looking was worth.

| method | effort | found |
|---|---|---|
| Probing the interface from outside | 426 checks | nothing |
| A new recorder and judge, on 3, 4, 5 and 7 nodes at 300 slots a second | 77 episodes of faults | nothing |
| Killing and wiping nodes while a cluster forms | 56 clusters | nothing |
| The same recorder with TLS at 3,000 a second | 18 episodes | late refusals |
| Planting new bugs in the core | 14 | five that no rung caught |
| Reading the core against its own argument | | **two winners for one slot** |
| Taking a test's one failure in hundreds seriously | | a group that stopped with three of five up |

The recorder can fail: on a build that ignores the evidence of an old disk, 20 s gave 246 contradicting answers.

## What was found

**Two winners.** The argument for the fence assumes that a new claim outranks every life that has voted. Asking of each
caller of `claim` whether that holds found two where it did not. See [the fence](fences-instead-of-sealed-epochs.md).

**A voter that gave up its seat.** A replica that takes back a seat starts afresh, if the others are a majority. It asked its links,
which take a second to notice a frozen node. Freezing two nodes just before the change turned a failure that would not recur
into one that came in both of two runs. It now asks the nodes themselves.

**Late refusals.** 37 of 3.2 million requests took 2.0 to 2.16 s, all just after every node had restarted, on a machine with
six times more threads than cores. A node gave up after 1.5 s, counted from the request, and hundreds of handshakes came before that.
A lower limit for all would refuse rounds that slow disks can finish, so it is 1 s only where no majority is known to vote.
The same seed then had none in 3.1 million, at a similar load. That is one run each, on a busy machine.

**Gaps in the ladder.** No rung combined a read error with a copy, a repair with rival votes, or a cancelled round with a
proposer other than the home, and the one with a renewal was too broad to hit. Each now has a rung and a planted bug.
The fifth, in founding, is caught by `lives_test.go` only.

## Wrong guesses

- *The hand-written HTTP path is where the bugs will be.* It leaves whatever is odd to `net/http`, and had none.
- *Once the scenario is known, sampling will find the two winners.* Three million runs did not, nor did 400,000 of a sampler
  written for it, with partitions and a check of every majority. Checking the broken assumption instead, the same sampler hit it once in 72.
- *A bug that keeps `sources` across an epoch needs five replicas and two lost disks.* Those samples missed it, and the
  smallest search with a change of members found it in two seconds.
