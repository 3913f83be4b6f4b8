# Choosing the search

Written before the search was. What happened when it met the real replica is in
[merging-states.md](merging-states.md). The last three sections came much later: [one entry point](#one-entry-point),
[other networks](#other-networks), and [which searches stay](#which-searches-stay).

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
| [one node at a time](proving-retries.md) | 1,760 | five replicas, three rivals and retries | **retired**; `7eed0d1` has it |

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
