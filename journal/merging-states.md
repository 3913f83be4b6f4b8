# Merging states: what the real replica taught

[The plan](choosing-the-search.md) guessed 60 million states for 5 replicas and 3 proposers. All times here are processor
seconds on a machine that was heavily shared, so read them as ratios. "3x2" is 3 replicas and 2 proposers.

## The plan alone was not enough

With fold, sets, dead, twins and noise (1d73bed), 3x2 had 1,767 states and 5x2 had 92,270. But 5x3 stood at 20 million
after two minutes and was still doubling with each level, before any crash. Two crashes multiplied 5x2 by 25, where the
toy Paxos had suggested 6. We estimated several hundred million states for the target.

Printing the commonest views showed why. Nine in ten states at 5x2 with crashes came *after* the decision, when nothing
could go wrong any more, and they differed in who still held which stale reply behind which flush.

## What we tried, in order

| change | 5x2, 2 crashes | 3x3 | 5x3 |
|---|---|---|---|
| with the home ballot, and one view for roots that spent differently | 1,400,841 | 142,744 | |
| the replica holds one reply for each slot (6f4283a) | 440,301 | 99,962 | |
| detours | 360,486 | 67,380 | |
| seals | 16,225 | 12,907 | 1,257,326, over 1,045 s |
| seals walk each node once, with every output muted | 15,695 | 12,665 | 1,236,620, 607 s |
| no seal where a node might announce two things; covers | 10,976 | 9,480 | 701,800, 178 s |

**One reply for each slot.** The replica held every reply behind a flush, in the order made. Keeping only the latest for
each topic took 3x3 from 156,232 local states to 31,000. It also bounds what piles up behind a slow disk. We expected it
to help everywhere, but states *before* the decision rose at 5x2, from 17,291 to 26,426: an acceptor could now vote and
never say so. Detours remove exactly that, since voting aloud reaches the same state with more sent.

**Seals** were the idea that mattered, and were not in the plan. Paxos is unsafe if acceptors are not held to what they
said, which is why we had rejected forgetting that. But it only has to be remembered while two values are still possible.
A seal forgets it on trial, and is used only if the result is still safe, so it cannot raise a false alarm.

Failed seals are the cost. They take nodes through states that no run has: at 3x3, 93,846 local states against 31,000.
Giving up when a node might announce two different things brought that to 33,802, for 11% more states. Being more
patient once something is decided looked right and was not: 3x2 with a reboot fell from 126,000 states to 45,000, but
with a change of members the seal never ended, because the new holder, held to nothing, heard its own future claim and
outbid it. With retries the same happened between ballots, until seals were limited to what the budgets allow.

**Covers.** Counted afterwards, 52% to 84% of states lay within another. Used during the search, that saved a third to a
half of the states and little time, because most of the work is in views, which covered states need too. We kept it for
the memory.

**Not built.** Sending a reply only when it completes a quorum should save a factor of 20 or more, and is the next thing
to try for retries at 5x3. We left it because the verifier would have had to repeat the search's reasoning, and would no
longer be small.

## Guess, then check

It needs no argument for any reduction, and the verifier caught each slip in the search within minutes of its being
written. One would have hidden runs, and had passed the random programs: views that differ only in outputs that never occur
share a summary, and that summary leaked one history's muted messages into another's.

Its price is starting again. Without epochs the guesses are nearly always right. With them a dead reply still carries a
new epoch, and a node that catches up comes back to life, so a search for disk loss restarts five to ten times, once
after 6 million states. Judging a message in up to 64 states instead of a handful did not help. What did: guessing
nothing in a seal that its own walk had not shown, covering only between views that spent the same, and keeping across
attempts the summaries that the wrong guess had no part in.

## Disk loss

At 3x2 with a disk loss:

| | states | time |
|---|---|---|
| messages are delivered even while a new epoch is being flushed (before covers) | 221,952 found, most unexplored | stopped at 281 s |
| they wait | 666,638 | 314 s |
| and choosing the disk to lose is a step of the whole system | 276,824 | 99 s |

Waiting is a real narrowing of the claim, which the report states; the ladder runs without it. It cut
3x2 with a change of members from 1,037,669 states to 136,131. The last change costs nothing: as a silent step, losing a disk
was explored in every view of every node, long after the budget had been spent elsewhere.

With a crash as well it is 8,002,934 states and 3,160 s. That ran out of 14 GiB at 6 million. Sharing the lists that
many views have in common saved only a sixth of the memory, so the default limit became 22 GiB.

## What is still out of reach

3x2 with two retries, a read and a crash had 1.4 million local states and 834,317 unexplored boxes when we stopped it
after 1,637 s, near its limit of 12 GiB. A seal is not tried while anyone can still time out or read, so little is sealed.
Either half completes: without the read, or without the crash. Two slots with a crash, and a move with a crash, were
stopped unfinished too. Retries at 5x3 took [another search](proving-retries.md).
