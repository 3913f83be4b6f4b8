# A lost disk at five replicas: proving by cases

Read [docs/checker.md](../docs/checker.md#how-the-search-works) first: it says how the search works, and what an *outline* (there, an abstract state), an
*alarm*, a *split* and a *leading* message are. This entry tells how we came to it. Times are processor seconds on a
machine that was heavily shared, so read them as ratios. "5x2" is 5 replicas and 2 proposers.

## The problem

[Merging states](choosing-the-search.md#merging-states) took 238,544 states for 3x2 with a disk loss, and 8 million with a crash as well.
With one proposer, going from three replicas to five multiplied the states by 33 (723 to 23,778); a second proposer
multiplied them by 330. 5x2 was never finished.

That search stores a state for each combination of replies sent. After a lost disk every reply exists in two versions,
one for each epoch, and every page of copied records in one version for each record that it might hold. Yet the argument
at the top of `fence.go` is five lines, and looks at two quorums only.

## Options

Only the last was built. The others were weighed on paper.

1. **One search for each disk that may be lost.** It bounds the memory, and saves no time.
2. **Deliver a quorum of replies as one step.** Each accept, decision and catch-up still multiplies the states by its
   possible quorums and their epochs, whether or not they matter to any violation. We guessed at up to a million states
   before a crash, and the verifier would repeat the reasoning.
3. **Decision diagrams.** What a node has sent must be part of its state, and the verifier is a second diagram package.
4. **Explore each node alone, against every message that could ever be sent.** Far too coarse for Paxos, since those
   include both an acceptor's vote and its promise that it has not voted. It is also infinite: for every ballot that
   might exist, some proposer makes a higher one.
5. **The same, but kept finite by outlines, and made exact only where it raises an alarm.** A split supposes that "this
   reply is sent at some time in the run". That rules out some of the sender's *earlier* choices too, which a search
   that only goes forwards cannot do.

The first version (b80c396, without the marks described below) proved 5x2 with a disk loss in 3,142 outlines, 581 alarms
and 7,474 splits: 13 for each alarm, near the ten quorums of five.

## What we tried, in order

| change | 5x2 with a disk loss |
|---|---|
| first version | 3,142 outlines, 535 s |
| marks; narrow only what changed; merge states of a node that behave alike (5e6abc1) | 3,933 outlines, 385 s |
| undo a step instead of copying the node (ae7ad26) | 266 s |
| only prepares and accepts lead (ee399ac) | 1,628 outlines, 214 s |

**Which reply to split on** decides everything. We first took the replies on each node's shortest path to the alarm, and
half the alarms of 5x2 without any fault were left unresolved. The reason was circular: the shortest way to send an
accept is to receive a promise that reports a vote for *that very accept*, which a repeated prepare can bring. The
candidates now come from a schedule that is built forwards, in which no message is received before it is sent. The
search tries each, and takes the one that leaves the fewest paths. That looks wasteful, and is not: with `--wipes` it
took 191 s, while always taking the first or the last was stopped unfinished at over 320 s.

**Marks** tell the search that a node has begun a new life, so that runs before and after it get different outlines. We
added them when the first planted bug that we tried, `behind-replica-reads`, was not found in 90 s. With that bug, a
replica reveals its new life in an ordinary reply, which starts no new outline. Within one outline it could then hear of
that life before it had claimed it, claim a higher one, and so on for ever. The correct code was finite only by luck,
because its new life always leaves in a broadcast first. The model now marks each life as it is flushed, and the bug
takes 0.4 s.

**Which messages lead.** At first every broadcast did, so that the search needed no hint. But a replica broadcasts a
request for records (a *pull*) again in every epoch, and each subset of those pulls was an outline. On 3x2 with a crash,
a renewal and a wipe (`--prompt`):

| leading | outlines | time |
|---|---|---|
| all broadcasts | 166,748 | 170 s |
| but not pulls | 11,577 | 16 s |
| nor decisions | 7,193 | 14 s |

At 5x2 that scenario had been stopped with 111,469 of 218,868 outlines unexplored, and now completes in 13,896. It is no
pure gain. Wider outlines mix more messages that no one run has, so 5x2 with a crash and a disk loss went from 37,752
outlines, 3.0 million local states and 4,597 s to 10,688, 5.1 million and 5,539 s. We kept the one that completes both.

**Merging states that behave alike** (bisimulation) was meant to be the large saving. The graphs turned out small, about
50,000 arcs for an alarm, and shrink by half. Most of the time is in the handlers, which run once for each local state
and message.

## The result

Whole commands, with the smaller searches that lead up to them, on a machine that was full:

| 5x2 | threads | `check`: wall, processor | `verify`: wall, processor | certificate |
|---|---|---|---|---|
| a disk loss | 3 | 112 s, 273 s | 70 s, 162 s | under 50 KB |
| and a crash | 12 | 18 min, 92 min | 9 min, 81 min | 256 KB |

[The one real bug](fences-instead-of-sealed-epochs.md#a-wrong-guess-that-reached-the-code) also needs `--renewal`, which
is proved only with `--prompt --wipes`; we did not try it without. `--hurried --any-boot` had 1.7 million local states
after 100 s and was far from its end when we stopped it.

## Can it be believed?

A proof this much cheaper than the last one is suspect, so we tried to break it.

- **Random programs** must give the same answers as a search with no reduction, with every rule as a goal. About 2% end
  in doubt.
- **Twelve mistakes were planted in the rules** themselves, one at a time. The cross-check caught ten. Two survived, and
  each now has a program written to expose it: an event that occurs twice and matters only the second time, and two
  orders of the same leading messages.
- **The planted bugs** of the replica, each in the scenario that shows it: all 17 that need a lost disk were found, in
  0.1 to 2.3 s, and so were 32 of the 33 others then listed outside a scenario of progress. `fence-not-flushed` ran out
  of its 60 s, with few outlines and 746,860 local states. It took 0.9 s while pulls still led; presumably its life,
  which leaves before it is flushed and marked, is heard too early again. None was ever called safe. One had first ended
  in doubt (`repeated-accept-from-memory`). A crash that led back to an earlier state seemed free, so every acceptor
  could have one. Costs are now counted again after each split (93c0a08).
- **The one bug that was real**, which [three million random schedules had missed](fences-instead-of-sealed-epochs.md),
  came out as a trace of 28 steps in 77 s on six shared cores. A long test now requires that, and the same of two weak
  fences at 5x2.

## What it does not do

Its cost follows the number of local states, and it meets more of them than any run has: 107,380 against 58,665 at 3x2
with a disk loss, before marks. Where there are few outlines but large proposers it gains little. 5x3 with no fault was
stopped at 100 s on 12 threads, nearly done, and retries are left to the search of one node at a time.

The verifier is not a second implementation. A closed case cannot be checked from scratch at any fair price, since it
needs the graphs of the case that was split to make it. So the verifier shares the rules with the search, and is spared
only the choice of splits.

## Wrong guesses

- *Merging states that behave alike will be the large saving.* The graphs were small already, and most of the time is in
  the handlers.
- *The replies on the shortest path to an alarm are the ones to split on.* That left half of the alarms unresolved.
