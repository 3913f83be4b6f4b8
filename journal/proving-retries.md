# Proving retries: one node at a time

*This search has been [retired](choosing-the-search.md#which-searches-stay). `7eed0d1` has it.*

The aim was 5 replicas and 3 proposers with a retry each, on the real handlers, within an hour and with a certificate.
The result was a search that stores no state of the system at all. It explores each node alone, against a *contract*:
which messages may exist at each *stage*, that is, once certain prepares and accepts have been sent. A local state's
*label* is the stages in which it can occur. A *fact* is an event with the replies that it rests on, and its *case* is
the runs in which it happens. "5x3" is 5 replicas and 3 proposers. Times are processor time; "busy"
ones are from a machine at a load of 60 to 140, where a handler call takes about 1.6 times as long.

## The problem

With [merged states](merging-states.md), 3x2 with two retries had 7,957 states and 5x2 with one had 47,865. But 3x3 with
just one had 258,328, against 9,480 with none, and with three we stopped it at 1.0 million *local* states with nine
boxes in ten unexplored. Five replicas had cost 74 times as much as three. So two things were too large:

- **The combinations of nodes.** Each ballot multiplies the stored states by its choice of quorums, and the merging
  search's best reduction, the seal, is off while anyone can retry.
- **The states of one node.** Its record is in up to three places (waiting, being flushed, on disk), each with a promise
  and a vote out of some fifteen ballots, and a proposer has a round beside that. We guessed 30 to 150 million states.
  Whatever treats handlers as a black box has to run them in every one.

The second rules out anything that walks a node's states again for each stored state, stage or case. It has to be a few
dozen passes in all.

## Options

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

## What it took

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

## Results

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

## Where the proof failed on correct code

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
the merging search always has an answer, so all three stay.

## Testing it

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

- *A simpler model of flushing will save a factor of ten.* It saved 2.5 to 4.4.
- *Undoing steps in place, with cheaper hashing, will cut the time to a third.* It went from 810 s to 640.
