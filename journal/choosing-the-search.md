# Choosing the search

Written before the search was. What happened when it met the real replica is in
[merging-states.md](merging-states.md).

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

## Wrong guesses

Added afterwards. That figure was wrong both ways: the plan as it stands here was heading for several hundred million
states, and with seals, which it did not foresee, [the search](merging-states.md) ended at five million, two crashes
included.
