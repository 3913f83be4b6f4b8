# Merging states: what the real replica taught

The aim was a complete search of five replicas with three proposers and two crashes. [The plan](choosing-the-search.md)
guessed that it would store 60 million states. This entry tells what it took to make it finish.
[docs/checker.md](../docs/checker.md#how-the-search-works) defines *view* and *box*, and names the reductions; a "state"
below is one stored box. "3x2" is 3 replicas and 2 proposers. Times are processor seconds on a heavily shared machine,
so read them as ratios. The reduction called *seals* here is now *approximation*.

## The plan alone was not enough

With the five planned reductions (fold, sets, dead, twins and noise; 1d73bed), 3x2 had 1,767 states and 5x2 had 92,270.
But 5x3 stood at 20 million after two minutes and was still doubling with each level, before any crash. Two crashes
multiplied 5x2 by 25, where a toy Paxos had suggested 6. We estimated several hundred million states for the target.

Printing the commonest views showed why. Nine in ten states at 5x2 with crashes came *after* the decision, when nothing
could go wrong any more. They differed only in which replica still held which stale reply, waiting for a flush.

## What we tried, in order

| change | states: 5x2, 2 crashes | 3x3 | 5x3 |
|---|---|---|---|
| the replica gains the home ballot; local states that have used different budgets share a view | 1,400,841 | 142,744 | |
| the replica holds one reply for each slot (6f4283a) | 440,301 | 99,962 | |
| detours | 360,486 | 67,380 | |
| seals | 16,225 | 12,907 | 1,257,326, over 1,045 s |
| a seal explores each node only once | 15,695 | 12,665 | 1,236,620, 607 s |
| no seal is tried where a node might announce two different things; covers | 10,976 | 9,480 | 701,800, 178 s |

**One reply for each slot.** While a flush was under way, the replica kept every reply that waited for it. Keeping only
the latest for each slot took 3x3 from 156,232 local states to 31,000. It also bounds what piles up behind a slow disk.
We expected it to help everywhere, but the states *before* the decision rose at 5x2, from 17,291 to 26,426: an acceptor
could now vote and never send the reply. Detours remove exactly that, since a vote with its reply reaches the same state
with more sent.

**Seals** were the idea that mattered, and were not in the plan. The search normally remembers which replies each
acceptor has sent, so that it cannot also send contradictory ones. Without that Paxos looks unsafe, which is why we had
rejected forgetting it. But it matters only while two values are still possible. A seal is a trial: let every node send
everything that it might, from here on. If even that breaks no promise, nothing after this box needs exploring.
Otherwise the trial is thrown away, so it cannot raise a false alarm.

Failed seals are the cost, since they take nodes through states that no real run has: at 3x3, 93,846 local states
against 31,000. Giving a seal up as soon as a node might announce two different things brought that to 33,802, for 11%
more boxes.

**Wrong guess:** that a seal should try for longer once something is decided. 3x2 with a reboot fell from 126,000 states
to 45,000, but with a change of members the trial never ended. The seat's new holder received its own claim before it
had made it, made a higher one, and so on. With retries the same happened between ballots, until seals were limited to
what the budgets allow.

**Covers** skip a box that lies within another. Counted afterwards, that was true of 52% to 84% of them. Used during the
search, it saved a third to a half of the boxes and little time, because most of the work is in computing views, which
covered boxes need too. We kept it for the memory.

**Not built.** Delivering replies only when they complete a quorum should save a factor of 20 or more. We left it
because the verifier would have had to repeat the search's reasoning, and would no longer be small.

## Guess, then check

The search sets aside messages that seem not to matter, and the verifier then checks the result with all of them put
back. So no reduction needs a proof of its own, and the verifier caught each slip in the search within minutes of its
being written. One slip would have hidden runs, and had passed the tests on random programs: views that behave alike
share one cached summary, and it carried the muted messages of one view over to another.

The price is that a wrong guess starts the search again. While the epoch does not change, the guesses are nearly always
right. After a lost disk they are not: a reply that seems useless still brings news of the epoch, and a replica that
ignored everything begins to listen once it has caught up. Such a search restarts five to ten times, once after 6
million states. Trying a message in up to 64 states before setting it aside, instead of a handful, did not help. Three
things did:

- a seal sets aside only what its own exploration has shown to be useless;
- a view covers another only if both have used the same budgets;
- summaries that the wrong guess had no part in are kept for the next attempt.

## Disk loss

At 3x2 with a disk loss:

| | states | time |
|---|---|---|
| messages are delivered even while a new epoch is being flushed (before covers) | 221,952 found, most unexplored | stopped at 281 s |
| they wait for that flush | 666,638 | 314 s |
| and which disk is lost is chosen once, for the whole system | 276,824 | 99 s |

Making messages wait is a real narrowing of the claim, which the report states; the ladder runs without it. It cut 3x2
with a change of members from 1,037,669 states to 136,131. The last change narrows nothing. Before it, losing a disk was
a step inside a view, and so was explored in every view of every node, long after the one loss allowed had happened
elsewhere.

With a crash as well it is 8,002,934 states and 3,160 s. That ran out of 14 GiB at 6 million. Sharing the lists that
many views have in common saved only a sixth of the memory, so the default limit became 22 GiB.

## What is still out of reach

3x2 with two retries, a read and a crash had 1.4 million local states and 834,317 unexplored boxes when we stopped it
after 1,637 s, near its limit of 12 GiB. A seal is not tried while anyone can still time out or read, so little is
sealed. It completes without the read, or without the crash. Two slots with a crash, and a move with a crash, were
stopped unfinished too; the [proof by cases](proof-by-cases.md) later did both. Retries at 5x3 took
[another search](proving-retries.md).
