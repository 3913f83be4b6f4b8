# Choosing the search

**The checker's main search stores sets of each node's states, and a separate verifier has the last word.** This entry has
[the plan](#the-problem), written before any code, and [what the real replica taught](#merging-states). Then come
[one entry point](#one-entry-point) for all searches, [which of them stay](#which-searches-stay), and
[the one that went](#retired-one-node-at-a-time). [The stateless search](stateless-search.md) and
[the proof by cases](proof-by-cases.md) have entries of their own.

## The problem

We want a complete search of the real handlers at five replicas, three proposers and two crashes, with any number of
drops and duplicates, and a certificate that a small program can check.

## What is known

Dynamic partial-order reduction (Flanagan and Godefroid 2005; source sets and wakeup trees, Abdulla et al. 2014) runs
one schedule for each class of equivalent ones and stores nothing. To a checker that cannot see inside a handler, any
two deliveries to one node are dependent. Each of three proposers then orders five promises and five votes, and each
of five acceptors orders three accepts: 120^6 x 6^5 = 2e16 classes before any fault. An optimal DPOR would need 700
years at a million runs a second. Equal states have to be merged.

Throwaway prototypes on a toy Paxos (separate roles; no rejections, reads, disk or retries) gave:

| search at 5 x 3 | size |
|---|---|
| stateless DPOR | about 1.6e19 runs (estimate) |
| equal states merged, every message kept deliverable for ever | over 200 s, unfinished |
| also: silent steps folded into the next loud one, dead messages forgotten | 2,851,041 states |
| the same with two crashes | 17 million states |

The real replica is worse in four ways. A ballot's round depends on what its replica has seen, which gives 13 orders of
three ballots where the toy had one. A record is in up to three places: waiting, being flushed, on disk. Every acceptor
can also reject, or reply that it knows the decision. And proposers are acceptors too, so symmetry is worth 2 at most,
where it was worth 55.

## Options

1. **DPOR with a cache of states.** Sleep sets and backtrack sets are unsound beside a cache unless done with great
   care, and what they explore is not closed under any step, so there is no simple certificate. Rejected. DPOR stays as
   a second, stateless search, and each checks the other.
2. **The prototype's search as it is.** Each rejection is a new message and so doubles the states, and each half-done
   flush is a state of its own. Our estimate is well over 1e9 states. Its dead messages also need a node's whole
   future, and a node's graph over all messages mixes ballots that no single run has; with retries it is infinite.
3. **Only the greatest sent sets, ignoring order.** About 8^5 sets for each order of ballots. But without order an
   acceptor can answer a query before it was asked, so reads would show violations that are not there. Rejected.
4. **Decision diagrams over the tuple of nodes.** Exact, and blind to independent noise. We estimate a million nodes at
   the middle level with hundreds of edges each, and the verifier would be a second decision-diagram package. Rejected.
5. **Sets of local states.** Store what each node has *said*, and keep for each node the set of states in which it may
   be, given that. The product of those sets is never built. This is the idea of DeMeter (Guo et al. 2011) and of local
   model checking (Guerraoui and Yabandeh 2011), but exact: every combination is reachable.

## The choice

Option 5, with one more idea: **guess, then check.** The search sets aside any message that seems to make no difference
to its receiver, without proof. Setting aside is only dropping, so every violation that it finds is real. When it ends,
the verifier delivers all those messages after all, in every state where they could arrive. If one did matter, the
search keeps it and starts again. So the reductions need no argument of their own, and "safe" is always the verifier's
word, never the search's.

Our guess is 60 million stored states at 5 x 3, and one to five million local ones.

## Merging states

This is what it took to make the plan finish on the real replica.
[docs/checker.md](../docs/checker.md#how-the-search-works) defines *view* and *box*, and names the reductions; a "state"
below is one stored box. "3x2" is 3 replicas and 2 proposers. Times are processor seconds on a heavily shared machine,
so read them as ratios. The reduction called *seals* here is now *approximation*.

### The plan alone was not enough

With the five planned reductions (fold, sets, dead, twins and noise; 1d73bed), 3x2 had 1,767 states and 5x2 had 92,270.
But 5x3 stood at 20 million after two minutes and was still doubling with each level, before any crash. Two crashes
multiplied 5x2 by 25, where a toy Paxos had suggested 6. We estimated several hundred million states for the target.

Printing the commonest views showed why. Nine in ten states at 5x2 with crashes came *after* the decision, when nothing
could go wrong any more. They differed only in which replica still held which stale reply, waiting for a flush.

### What we tried, in order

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

### Guess, then check

The search sets aside messages that seem not to matter, and the verifier then checks the result with all of them put
back. So no reduction needs a proof of its own, and the verifier caught each slip in the search within minutes of its
being written. One slip would have hidden runs, and had passed the tests on random programs: views that behave alike
share one cached summary, and it carried the muted messages of one view over to another.

A rest of that slip came out much later, when the verifier rejected the search of `--wrong-data`. An exit keeps as roots only those
targets that no silent step reaches from another. The search took a step for silent because its message had been sent long
before, and then dropped that message from the next view's list, because no state in between could send it. So the proof
lacked a root. The search was wrong, the verifier and the model were right, and the result was an error, never "safe".

The random programs could not show it. Every rule of theirs is a goal, so no two rules had the same effect, and no exit had
targets from two rules. They now run a second time without goals. 200 of them still miss this slip, so it has a small program of its own.
With the slip mended, 5,000 agree, and the search of `--wrong-data` passes its audits for 1.2 million boxes. It still does not end.

The price is that a wrong guess starts the search again. While the epoch does not change, the guesses are nearly always
right. After a lost disk they are not: a reply that seems useless still brings news of the epoch, and a replica that
ignored everything begins to listen once it has caught up. Such a search restarts five to ten times, once after 6
million states. Trying a message in up to 64 states before setting it aside, instead of a handful, did not help. Three
things did:

- a seal sets aside only what its own exploration has shown to be useless;
- a view covers another only if both have used the same budgets;
- summaries that the wrong guess had no part in are kept for the next attempt.

### Disk loss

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

### What stayed out of reach

3x2 with two retries, a read and a crash had 1.4 million local states and 834,317 unexplored boxes when we stopped it
after 1,637 s, near its limit of 12 GiB. A seal is not tried while anyone can still time out or read, so little is
sealed. It completes without the read, or without the crash. Two slots with a crash, and a move with a crash, were
stopped unfinished too; the [proof by cases](proof-by-cases.md) later did both. Retries at 5x3 took
[another search](#retired-one-node-at-a-time).

## One entry point

By then there were six searches, and a user had to pick. On protocols that were not ours the pick went wrong: a small
ABD register got no answer, because one over-approximation (a *seal*, in the older entries) never ended. A node that is
given contradictory messages can count for ever, though in no run does it.

- **Guess the method from the system's shape.** `verdict check` does, since it knows its one protocol. For another's we
  have nothing to go on.
- **Try them one after another, each with a limit.** The general search then starts again each time, and it is the one
  that usually wins.
- **Run the general search throughout, and give the others turns beside it** that grow fourfold. We took this. A search
  that ends within 250 ms starts no other, and a longer one shares its cores with half as many workers again.

Inside the merging search, over-approximation may visit four times as many local states as the rest has, and 1,024 more.
Without that limit `TestAShortcutWithNoEndIsGivenUp` never ends. On Verdict it costs next to nothing: 751,580 boxes
against 738,304 at 5 x 3 with `--crashes 0 --restarted --no-joins`.
Stateright's register, with two servers and two clients, now takes 0.09 to 0.35 s
on each of the five networks. On three of them it is the exhaustive search that answers first.

## Other networks

Every reduction and both verifiers assume that a message, once sent, can be delivered at any time and again. To teach
each of them queues would have meant new arguments for all. So the harness builds the other networks on that one, as TCP
does on IP: senders number their messages, and receivers ignore those that are out of turn. No verifier changed.

The price is that the numbers only grow, so a token that goes round for ever has no end of states. The exhaustive search
therefore keeps real queues, and the entry point falls back on it. That also gives three implementations to compare,
with `check.Run`. We planted six mistakes in the two that searches use, and the cross-check caught each.

**It also found a bug that was already there.** The merging search reported a goal as never reached. A message that it
had set aside made that goal cheaper, and the verifier, which cares only for safety, had no reason to object. That is a
false "not a pass", never a false "safe". The search now looks again at views that hold a missed goal.

## Which searches stay

| search | lines, with its verifier | what only it does | |
|---|--:|---|---|
| merging | 2,660 | always answers; reads, moves, five replicas with three rivals | stays |
| by cases | 1,390 | five replicas with a lost disk, where our one real bug was; it gave the trace | stays |
| stateless | 1,020 | a second opinion that shares no reduction | stays |
| sampling | 870 | finds the bugs beyond every complete search | stays |
| exhaustive | 330 | progress, and real queues | stays |
| [one node at a time](#retired-one-node-at-a-time) | 1,760 | five replicas, three rivals and retries | **retired**; `7eed0d1` has it |

The last could show no violation, and prove nothing about reads or lost disks. Its verifier, which had to be trusted, was
ten times its search and had once had a real hole. Its best argument was speed, 65 s against 22 minutes at 5 x 3. But
that went when the model stopped restarting replicas beforehand and let rivals join a round, since it pays for every
local state. Started together on 5 x 3 with a crash, merging took 2,311 processor seconds and 11 GB, for 1.5 million
local states. The other had 3.3 million, and was in its second part when we stopped it after 2,300 seconds.

**What is lost** is the proof of retries with three rivals at five replicas, and of a retry each with two. Those are now
only sampled. They had cost from 9 to 542 processor minutes on the easier model, and we had not repeated them on the
present one. Merging still proves 5 x 2 with a retry and a crash, in 558,780 boxes and 495 s.

The rest became one package, `check/search`. With the networks and the monitor added, `check/` went from 13,200 lines
in 22 packages to 11,600 in 9. Retiring the proof by cases too would have made that 10,200, and left a lost disk at the
deployed size unproved.

## Retired: one node at a time

The aim was 5 replicas and 3 proposers with a retry each, on the real handlers, within an hour and with a certificate.
The result was a search that stores no state of the system at all. It explores each node alone, against a *contract*:
which messages may exist at each *stage*, that is, once certain prepares and accepts have been sent. A local state's
*label* is the stages in which it can occur. A *fact* is an event with the replies that it rests on, and its *case* is
the runs in which it happens. "5x3" is 5 replicas and 3 proposers. Times are processor time; "busy"
ones are from a machine at a load of 60 to 140, where a handler call takes about 1.6 times as long.

### What retries cost

With [merged states](#merging-states), 3x2 with two retries had 7,957 states and 5x2 with one had 47,865. But 3x3 with
just one had 258,328, against 9,480 with none, and with three we stopped it at 1.0 million *local* states with nine
boxes in ten unexplored. Five replicas had cost 74 times as much as three. So two things were too large:

- **The combinations of nodes.** Each ballot multiplies the stored states by its choice of quorums, and the merging
  search's best reduction, the seal, is off while anyone can retry.
- **The states of one node.** Its record is in up to three places (waiting, being flushed, on disk), each with a promise
  and a vote out of some fifteen ballots, and a proposer has a round beside that. We guessed 30 to 150 million states.
  Whatever treats handlers as a black box has to run them in every one.

The second rules out anything that walks a node's states again for each stored state, stage or case. It has to be a few
dozen passes in all.

### Options for retries

All but the last were given up on paper.

1. **Deliver a quorum as one step.** It leaves ten quorums for each of six ballots, times 68,000 choices of ballots and
   values.
2. **Decision diagrams** over the nodes, or over the fields of one. The first has the same quorums at its middle level.
   The second needs to know which fields a step reads. Page faults could tell, but that is much unsafe code to trust.
3. **Symmetry.** The two replicas that do not propose are worth a factor of two, and checking it means running both.
4. **Pairs of messages that exclude each other**, and nothing else. Pairs cannot count, so nothing bounds the rounds.
5. **Explore each node alone, against what the others might send** at each stage. Stages bound the rounds, and one pass
   over a node serves all of them. That cannot prove agreement, since it lets an acceptor both vote and deny it. So a
   second part takes some hundreds of cases, and in each supposes that just one quorum did vote, as the proof on paper
   does.

### What it took

| change | effect |
|---|---|
| the first part alone, 5x3 with one retry | 1,835 stages, but 2.6 million local states and 810 s (busy) |
| undo a step in place, hash whole words with AES, decode no header for each message | 640 s (busy); we had hoped for a third |
| cases as sorted lists, each stored once | 1.8 million lists for a million states; plain bitmaps replaced them |
| stages as sorted lists (663e5ff) | a pass over one node took about 35 s of 8 cores at 20 million states, and the last dozen add next to nothing |
| stages as sparse bitmaps, ordered by the node's own leading messages (1894d2d) | with `--prompt`, a retry each went from over 400 s, unfinished, to 153 s (busy) |

The order matters more than the bitmap: a node's state fixes what it has itself sent, so in that order its stages lie
close together. Handlers are now most of the cost, at about 120 calls for each state, and most of those are replies that
do nothing.

`--early` was the fallback, in case the full claim did not fit: a batch is on the disk from when its flush begins, so
that a record is in two places and not three. We expected it to save a factor of ten. It saved 2.5 with one retry and
4.4 with one each. The full claim did fit, so the option is gone; `6a7f34e` still has it.

### Results

| 5x3 | stages | local states | handler calls | search | `verify` |
|---|--:|--:|--:|---|---|
| two crashes, no retry | 1,117 | 475,245 | 26 million | 65 s, where merged states take 1,316 s | 47 s |
| **a retry each** | 68,810 | 89,846,343 | 10.9 billion | 542 min (busy); 45 min on the clock | 330 min; 43 min on 8 cores |
| the same, `--early`, with lists | 68,810 | 20,413,694 | 2.5 billion | 141 min | |
| one retry and a crash | 17,256 | 19,406,237 | 1.4 billion | 60 min; with lists, 84 | 47 min |
| a retry each and a crash, `--prompt` | 1,154,966 | 1,943,431 | 310 million | 70 min | 17 min |

The first attempt at a retry each used lists. We stopped it after 19 minutes, once the smaller run had shown what its
last passes would cost. The second had 12 of 32 cores on average, and filled the 60 GiB that it was allowed.

That time for `verify` is for the contract of the `--early` search, given the name of the full scenario: we started it
on another machine in case the full search did not end. It holds, with the very same 89,846,343 local states. So a
contract could be found on the cheaper model and only checked on the full one, which we have not built.

We did not try a retry each and a crash with flushes in two steps. A crash made the `--prompt` search nine times larger
in local states, which would mean some 800 million. The next saving has to come from inside a node: its record and its
round hardly touch, yet every pair of them is a state.

### Where the proof failed on correct code

Each time the cause was a case that knew too little, and each cure is general.

- **The last vote.** A node's table had one entry for all the messages that have the same result, so a decision did not
  record whose vote had completed it. We first kept such entries apart only if the step also sent something. That fitted
  Verdict and failed on the toy Paxos of the tests, whose decision sends nothing. Now each of those messages makes a
  fact of its own.
- **A case held each node to only one of its replies.** After a crash a decision can need both a promise and a vote from
  one acceptor, and supposing the promise alone is no use.
- **Only facts that can come first had a case.** With two retries and a crash, a proposer can learn the decision, forget
  it, and propose a value that exists in no run before the first decision. Nothing could rule out its announcing that
  value until that fact had a case (713f2bf).

We tried it on a lost disk too, where it does not end. [The proof by cases](proof-by-cases.md) does, but it explores
each node again for each set of leading messages, which retries make too many. Neither can do the other's work, and only
the merging search always has an answer, so all three stayed for a time.

### Testing it

It can only go wrong by proving too much, so the cross-check gives it random programs that can each announce two values,
and compares its answer with brute force. **The first run found a real hole**: a step that left its node as it was, yet
sent a new leading message, did not move the stage on. Verdict has no such step, so no result on the real handlers would
have shown it.

Since that was mended it has agreed on 15,000 programs, and proved by itself 1,127 of the 1,563 that are safe.

Then we planted twelve mistakes in the verifier, that one among them. Of 600 programs, between 2 and 428 caught each of
ten. Two got past all of them, both about a step for which either of two replies will do; a program written for the
purpose now catches both.

With its samples turned off, it was also given the 33 planted bugs of safety that need no new life. It proved none safe.
For 32 it handed over and the merging search found a trace that replays; on the one with two slots it had not ended
after a minute.

## Wrong guesses

- *Five replicas and three proposers will need 60 million states.* That was wrong both ways. The plan was heading for several
  hundred million, and with seals, which it did not foresee, the search ended at five million, two crashes included.
- *A simpler model of flushing will save a factor of ten.* It saved 2.5 to 4.4.
- *Undoing steps in place, with cheaper hashing, will cut the time to a third.* It went from 810 s to 640.

## The commits behind the published figures

In [checker.md](../docs/checker.md#what-is-proved), the figures of the searches that CI repeats are from `ba83b129`. The page's other figures are of `6dcec11`.

These searches were complete at `aef7a9f`. CI does not repeat them, so they say nothing of a later core, and have left the manual.

| R x P | flags | size | processor time | to verify |
|---|---|---|--:|--:|
| 5 x 3 | `--crashes 1` | 5,491,216 boxes | 52 min | 22 min |
| 5 x 2 | `--crashes 2` | 19,443 boxes | 41 s | 26 s |
| 5 x 2 | `--crashes 1 --retries 1` (three ballots) | 558,876 boxes | 12 min | 278 s |
| 5 x 2 | `--crashes 0 --disk-losses 1` | 2,728 abstract states | 12 min | 8 min |
| 5 x 1 | `--crashes 0 --reads 1 --disk-losses 1 --prompt --wipes` | 721 abstract states | 35 s | 15 s |
| 3 x 2 | `--crashes 0 --slots 2` | 153,528 boxes | 9 min | 187 s |
| 3 x 2 | `--crashes 1 --move --cases`, held to 7 GiB by `--memory` | 34,079 abstract states | 64 min | 58 min |
| 3 x 1 | `--crashes 1 --forming` | 501,860 boxes | 194 s | 19 s |
| 3 x 2 | `--crashes 0 --retries 2 --reads 1 --one-reader` (four ballots) | 296,921 boxes | 8 min | 180 s |
| 3 x 1 | `--crashes 1 --retries 3 --reads 1 --one-reader` (four ballots) | 124,219 boxes | 140 s | 62 s |

And with `--progress`:

| R x P | flags | states | calms | processor time |
|---|---|--:|--:|--:|
| 3 x 2 | `--crashes 0` | 772,338 | 656,768 | 334 s |
| 3 x 1 | `--crashes 0 --disk-losses 1` | 302,116 | 282,878 | 168 s |
| 3 x 2 | `--crashes 1 --retries 1 --prompt` | 289,916 | 162,714 | 90 s |
| 3 x 2 | `--crashes 0 --disk-losses 1 --prompt` | 1,322,545 | 359,534 | 294 s |
| 3 x 2 | `--crashes 0 --move --prompt` | 561,416 | 361,474 | 311 s |
| 3 x 1 | `--crashes 0 --reboots 1 --move --prompt` | 520,228 | 179,860 | 157 s |
| 3 x 2 | `--crashes 0 --forming --prompt` | 78,336 | 12,546 | 14 s |
| 5 x 2 | `--crashes 0 --prompt` | 1,417,869 | 1,042,526 | 1,015 s |
| 5 x 1 | `--crashes 0 --disk-losses 1 --wipes --prompt` | 780,362 | 378,382 | 447 s |
