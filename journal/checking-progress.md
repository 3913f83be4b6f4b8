# Checking progress

## The problem

Every search so far checks safety, and a replica that never answers is perfectly safe. Promise 4 says more: once a
majority has been connected for five seconds, each pending proposal is answered within two.

## Options

| Option | Why not, or why |
|---|---|
| Look for fair cycles in the graph of states | Ballots rise in a duel, so it is no cycle. The searches also keep every message deliverable for ever, and fold steps away, so their graphs say nothing about fairness. Paxos has fair runs that never end in any case: the promise rests on timing. |
| Ask only that a decision stays *reachable* | Catches a lost timer, but not a duel, from which a decision is always reachable. |
| From each state, let the faults stop and run on a simulated clock | Tests the promise as it is worded, and catches both. |

We built only the last. The time without faults is called a *calm*. It is a `check.Ending`, which is one last step of a
run, so shrinking, the trace, its page and replay needed almost nothing new: the steps before it shrink, and the ending
is played again by name.

Each majority gets two endings, one with random delays and one with all delays equal. The planted duel was found with
equal delays in each of the three scenarios that we tried.

## Results

- A timeout that does not ask for the next: 3 steps (a read, its timeout, the calm).
- A duel, in which each proposer tries again as soon as it is rejected: two proposals and the calm, in which the
  replicas take about 3,000 steps and decide nothing.
- The real code passes 5,000 runs in each of three scenarios, with 3 and 5 replicas.

## From every state

At first only a sampled run had an ending. To have one after every state, the states must be listed, and the merging
search exists to avoid just that: it stores them in bulk, and some of what it stores no real run reaches.

So `check/exhaust` is a third, plain search. Three things keep it small enough:

- A calm loses all that is in flight, so it depends on the nodes alone. Of two states with equal nodes, the one that has
  sent more and spent less is then enough.
- A step that only sends, such as answering a pull, is taken at once.
- A calm looks only at the connected nodes, and is played once for each combination of *their* states.

3 x 2 has 305,507 states this way, where the merging search stores 164 boxes. With a read, a retry and a crash, 3 x 1
was still growing at 390,000. Most of the [complete claims](../docs/checker.md#progress) therefore flush promptly. On
random programs, endings are played from exactly the states that a search with no reduction reaches
(`check/internal/crosscheck`).

## A refusal is too easy an answer

A replica that does not vote refuses at once, which satisfies "every request is answered". A group that never recovered
would have passed. The calm now also requires every connected member to vote again, and a proposal to be told the
decision. That made it worth running on groups that catch up, form or change members, and took a rule for who is owed
progress (`internal/model/owed.go`). The real code passed at the first try.

These planted bugs fail it: disks of unknown standing that are never enough, two claims that tie, a holder that keeps
its rounds after losing its seat, and lives compared by count before term. The last had been dropped from the planted
bugs as safe on paper. It may be safe, but after one reboot of the old holder the newcomer never gets to vote.

## What it does not cover

The back-off belongs to the node, which is not pure, so the model states it as an assumption, with the node's figures.
A bug in the node's own timers, in hedging or in forwarding is left to `verdict chaos`. Each calm is played with two
series of delays, not with all. A group that changes members before it has formed is left out.

## Wrong guesses

Both are told above: that an answer to every request shows progress, and that comparing lives by count before term does
no harm.
