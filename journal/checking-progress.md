# Checking progress

## The problem

Every search so far checks safety, and a replica that never answers is perfectly safe. Promise 4 says more: once a
majority has been connected for five seconds, each pending proposal is answered within two.

## Options

| Option | Why not, or why |
|---|---|
| Look for fair cycles in the graph of states | Ballots rise in a duel, so it is no cycle. The searches also keep every message deliverable for ever, and fold steps away, so their graphs say nothing about fairness. Paxos has fair runs that never end in any case: the promise rests on timing. |
| Ask only that a decision stays *reachable* | Catches a lost timer, but not a duel, from which a decision is always reachable. |
| From each state, let the faults stop and run on a simulated clock | Tests the promise as it is worded, and catches both. It is a sample, not a proof. |

We built only the last. A `check.Ending` is one last step of a run, so shrinking, the trace, its page and replay needed
almost nothing new: the steps before it shrink, and the ending is played again by name.

Each majority gets two endings, one with random delays and one with all delays equal. The planted duel was found with
equal delays in each of the three scenarios that we tried.

## Results

- A timeout that does not ask for the next: 3 steps (a read, its timeout, the calm).
- A proposer that tries again as soon as it is rejected: two proposals and the calm, in which the replicas take about
  3,000 steps and decide nothing.
- The real code passes 5,000 runs in each of three scenarios, with 3 and 5 replicas.

## What it does not cover

The back-off belongs to the node, which is not pure, so the model states it as an assumption, with the node's figures.
A bug in the node's own timers, in hedging or in forwarding is left to `verdict chaos`. A replica that refuses a request
has answered it, and the caller's retry elsewhere is not simulated. Nor is a group that is forming or changing members.

## Wrong guesses

None was recorded.
