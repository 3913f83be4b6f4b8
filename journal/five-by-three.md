# Five by three, unrestricted

## The problem

The proof for five replicas, three proposers and two crashes needed `--restarted` and `--no-joins`, and had no retry. The goal was to lift both restrictions
within 100 minutes of processor time and 32 GiB, with a certificate that verifies, and then to add a retry.

**The restrictions are lifted, but the search took 106 minutes, and `verdict verify` 30 more.** A retry is proved only with `--prompt` and `--no-joins`, and with no crash.
All times here are processor time, from single runs on five cores of a shared machine. "5x3" is five replicas and three proposers.

## What the restrictions save

| scenario | restrictions | boxes | local states | time |
|---|---|--:|--:|--:|
| 5x2, two crashes | both | 11,040 | 12,434 | 9.6 s |
| | `--no-joins` | 19,523 | 25,108 | 16.5 s |
| | neither | 19,521 | 43,988 | 24.9 s |
| 3x3, two crashes | both | 68,860 | 110,697 | 73 s |
| | neither | 162,184 | 542,124 | 334 s |
| 5x3, no crash | both | 909,360 | 182,540 | 239 s |
| | neither | 892,448 | 355,236 | about 460 s |

The last four times include the smaller sizes that come first.
Joins double the local states, and add no box. First processes add boxes, but only beside a crash. A first process has shown its boot id, so a proposer that crashes
before it proposes has a second set of ballots. From these figures we expected the unrestricted search to take about two hours.

## What each change gained

The profile was flat, and much of it was waiting for memory. Each row adds one change to the row above. The scenario is 5x3 with no crash and both restrictions, and every run found the same 909,360 boxes.

| change | time |
|---|--:|
| none | 237 s |
| ask for the heap in huge pages | 200 s |
| fetch the edges of 16 states at once, look effects up in an array, and skip steps that stay in their state | 163 s |

The last three were not timed apart. The verifier has them too. Huge pages gained 10% on a smaller search, of 3x3 with two crashes.
CI's seven smaller proofs at three replicas took 518 s in all, against the 620 s that the manual had. Those runs were on different days, and two of the seven were slower.

| not built | why |
|---|---|
| Smaller sets of roots | We guessed that a crash leaves needless roots, which keep equal views apart. A dump of one acceptor's roots showed that the new views came from boot ids. |
| Leave the zeros out of a key before hashing it | A key has 3,000 bytes, but SHA-256 is only 5% of the time. |
| Keep more checkpoints of a node | A state is visited 5.6 times, as its inbox grows, and each visit repeats 6.6 steps. But a checkpoint costs about as much as three steps. |
| Symmetry | Only the two replicas that do not propose are alike. |
| Send a reply only when a quorum needs it | The verifier would have to repeat that reasoning. |

## The result

    verdict check --replicas 5 --proposers 3 --crashes 2 --restarted=false --no-joins=false --memory 32 --budget 3h --certificate safe.cert

| | |
|---|---|
| outcome | safe: 18,409,243 boxes, 2,764,719 local states, 240 million handler calls, 48 messages in flight |
| search, with the smaller sizes before it | 106 min, and 31.4 GiB at most |
| certificate | 430 MB |
| `verdict verify` | the certificate holds: 30 min, and 11.7 GiB |

The search was of the core at `ebbe6cec`, and the verifier ran that of `bbc71548`. CI does not repeat this proof, and the command still takes both restrictions unless it is told otherwise, since the proof outgrows its default budgets.

**One wrong guess of the search cost a quarter of the time.** When it had expanded every box, the last audit found that some message which it had set aside did matter. So after about 76 minutes it began again.
The second attempt kept most views, and still took some 29 minutes. We did not record which message it was, and had no time for another run. To meet the goal, try one of these:

- Find that message. In smaller searches the wrong guesses were `decided` and `lack`.
- In a later attempt, skip the early audits at sizes that an earlier attempt has passed. One such audit took about four minutes, and found nothing.

We had also guessed that lifting the restrictions would multiply the boxes by 1.8, as at 5x2. It was 2.5.

## A retry

The merging search tries no approximation while a retry is left, so we did not start it at 5x3. The [proof by cases](proof-by-cases.md) was thought unfit for retries, but with `--prompt` it is the cheaper one.
These have no crash, and `--prompt`:

| scenario | method | size | time |
|---|---|---|--:|
| 3x3, a retry, `--no-joins` | merging | 103,779 boxes | 33 s |
| | by cases | 4,654 abstract states | 19 s |
| 5x2, a retry, `--no-joins` | by cases | 68 abstract states | 3 s |
| 5x3, no retry, `--no-joins` | by cases | 497 abstract states | 15 s |
| **5x3, a retry, `--no-joins`** | by cases | 4,654 abstract states, 2,444 alarms | 353 s, and 98 s to verify |
| 5x3, a retry, with joins | by cases | 7,775 abstract states, of which 115 were left | **unfinished** at its budget, after 1,150 s |

CI repeats the one at 5x3 with a retry and `--no-joins`. We did not try a retry with a crash, or with flushes in two steps. Without a retry, the proof by cases had [needed over 1,200 s](proof-by-cases.md#what-it-does-not-do) for such flushes, against 15 s here.
At that ratio a retry would take eight hours.
