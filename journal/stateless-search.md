# The stateless search: which DPOR

DPOR is dynamic partial-order reduction: of the schedules that differ only in the order of independent steps, run one.
This entry assumes its usual terms. A *sleep set* holds steps that another branch has already covered, and a *source
set* the steps that a branch must still try. What this entry calls a *burst*, the code calls a macro-step.

## The problem

The checker needs a second complete search that stores no visited states. It needs almost no memory, and it is an
independent check on the search that merges states. It must finish 3 replicas, 2 proposers and a crash, with drops and
duplicates, on the real handlers.

Textbook DPOR calls two steps dependent when they have the same receiver, since a handler is a black box. Even an
optimal DPOR then runs once for every order in which each node could receive its messages, times every subset that
could be lost, every place for a duplicate, every place for a flush to begin and end, and every place for a crash.
Almost none of those differences can be seen from outside the node. So the choice between source sets and wakeup trees
matters less than the choice of what counts as a step.

## Options, before any code

| Algorithm | For | Against |
|---|---|---|
| Flanagan and Godefroid, with sleep sets | simplest | explores more than source sets, for no less code |
| Source sets (Abdulla et al. 2014) | a few lines on top of sleep sets; subtrees are independent, so it runs on all cores | some runs end blocked by the sleep set |
| Wakeup trees (same paper) | no blocked runs | a subtree inserts into its ancestors' trees, which is hard to run in parallel; assumes that no step disables another, and a shared crash budget does |
| Reads-from classes (TruSt, Must) | optimal, linear memory | a handler reads all of its node's state, so the classes are no coarser than "same receiver" |
| Unfoldings (Rodríguez et al. 2015) | fewest runs | keeps the events, so is not stateless; finding an alternative is NP-complete |

## The choice

Source sets with sleep sets, over steps that are as large as they can be made without knowing the protocol:

1. **A message, once sent, stays deliverable.** That covers any number of drops and duplicates with no fault steps, and
   it makes the system monotone: nothing that one node does takes a step away from another, budgets aside.
2. **A step is a node's next *visible* act**: a new message, or something that the monitor sees. The silent steps before
   it (counting a vote, beginning a flush, crashing) are folded in.
3. **Silent differences are not branched on** (the idea of DPOR with observers, taken further). A run carries for each
   node the *set* of states that it may be in, given what it has shown. Orders of arrival that lead to the same visible
   act are one branch. A crash is paid for only by the first act that could not have happened without it.
4. **A race is judged by its effect** (as in context-sensitive DPOR). A later message races with a node's step only if,
   arriving first, it would have given the node an act that is not covered already.
5. **An act that gives nothing up is taken at once**, with no alternative: a rejection, or a repeated reply.

Each can be switched off, so that every mix can be compared with an unreduced search on random programs.

## What was built

Working out the sleep sets changed the unit once more. With one visible act as a step, "promise, then reject" and
"reject, then promise" are two branches, a flush that releases two replies is a third, and removing those takes sleep
sets *inside* a node. It was simpler to make the step a **burst**: everything that a node does with the messages it has
now, up to its first event for the monitor. Bursts are grouped by the *set* of messages sent. Points 2, 3 and 5 above
then fall out of one rule, and "wait for a later message" is just the empty burst.

Why no outcome is lost:

- Take any run, and a node that has something new to react to. The longest prefix of that node's steps which needs only
  the messages it has now is a burst, and can be moved to the front, since it takes nothing from the others. So one
  node's bursts suffice.
- If a sleeping or longer burst ends in the same state, having sent no less and spent no more, swap it in. The rest of
  the run still works. Each swap makes an earlier burst longer, so the swapping ends, at a run that is explored.
- A burst that has an event stays asleep only while that event commutes, on the real monitor, with each one since.
- A shorter burst is skipped only if nothing sent in the runs below a longer one would have made the node react.

The last point had a hole on paper. The runs below the longer burst are themselves pruned by sleep sets, and the longer
burst's extra messages can make a sleep set cover *more*, hiding the very message that would show the race. So races are
trusted only where no node with an inherited sleep set moved. That is why source sets save so little here.

## Figures

3 replicas, 2 proposers, 1 crash, any number of drops and duplicates, on the real handlers:

| Search | Runs |
|---|--:|
| unreduced, leaving out steps that change nothing (Knuth's estimate, 2,000 probes; it tends to be low) | about 1e27 |
| all reductions (3 s of processor time, the estimate included) | 6,736 |
| without source sets | 7,898 |
| without dominance | 58,377 |
| without sleep sets | 784,960 |

It went further than it had to. Each row is `verdict check --stateless`, with the smaller sizes that it tries first:

| replicas x proposers | Runs | Unreduced, estimated | Processor time |
|---|--:|--:|--:|
| 3 x 2, a crash and a read | 177,961 | 5e35 | 23 s |
| 3 x 2, a crash and a retry | 211,208 | 6e40 | 41 s |
| 3 x 3 | 88,807 | 4e40 | 29 s |
| 3 x 3, a crash | 574,235 | 6e44 | 115 s |
| 5 x 2 | 213,481 | 4e66 | 12 s |
| 5 x 2, two crashes | 6,060,169 | 2e71 | 108 s |

It did not finish 5 x 3: we stopped it after 32 million runs and 17 minutes of processor time. That took [outlooks](#outlooks).

## Outlooks

Most runs at five replicas differ only in which replies complete a quorum once a single value is left. So a run now ends as soon as it is safe even if every node sends
all that it might, and is given all that the others might. The merging search has the same idea, as *approximation*. The two share only the function that shows the monitor events in every order.

| option | |
|---|---|
| Symmetry of acceptors | Not built. Three of the five replicas propose, so only two are alike, and it is worth a factor of two at most. A handler is a black box, so the model would also have to rename every message and state. |
| Deliver a quorum's replies as one step | A macro-step does that already. What is left is the acceptors' choice of which requests to answer. |
| **End a run once no choice of replies can do harm** | Chosen. It stores no state of the system, only each node's outlook, in the cache that holds its choices. |

An outlook speaks of all runs from a state, asleep or not, so sleep sets do not weaken it. The subtree below is unknown, so it shows no races, and no shorter macro-step above it is skipped.

Single runs of the last search alone, with neither `--restarted` nor `--no-joins`:

| replicas x proposers | runs without outlooks | with them | processor time without | with them |
|---|--:|--:|--:|--:|
| 3 x 2, a crash | 23,600 | 1,028 | 4.6 s | 3.5 s |
| 5 x 2 | 963,414 | 9,558 | 17.2 s | 3.9 s |
| **5 x 3** | unfinished | **6,330,121** | | **698 s**, in 5.5 GiB |

**5 x 3 with two crashes has not been searched in this way.** Knuth's estimate of the reduced tree, from populations of 40 probes, is 36 million runs, with both restrictions. That would take some hours of processor time.
For no crash, with the same restrictions, it gave 4.8 million runs, and 90 million without outlooks. These estimates rest on 9 to 42 populations, and tend to be low.

Of the 698 s, outlooks take 48% and macro-steps 35%. The count of runs may vary, since no run is ended while its outlook holds a goal that has yet to be reached.

With outlooks, every mix of the other reductions agreed with brute force on 5,000 random programs. We planted eleven mistakes in the outlooks. The 400 random programs and the traps caught ten. One survived: looking out from only the first of a node's possible states. It now has two traps.
The search was also given 46 planted bugs of the replica, each in its own rung and with 25 s on one core. It found 43, and called none safe. It ran out of time on
`batch-mixes-slots`, `outbid-vote-is-no-vote` and `promises-answer-reads`. The ladder finds the last two only by sampling.

### A second reading

A second reader tried to make outlooks, and the quicker verifier of [five by three](five-by-three.md), call something safe that is not. **No verdict was wrong, but one line of the report was.**
Each outlook is allowed all that is left of a budget. So if two nodes each wanted the last timeout, neither was cut short, and the report said that the budget "cut nothing". The nodes' wants are now added up.
The report may now say "cut some runs short" needlessly, since an outlook holds states that no run has.

An outlook ends a run only where little can still go wrong, so the new random programs get one fault or one goal at a time. Each rule in turn is made to panic, and then to be the only goal.
They ask and answer, crash and time out, on all five networks, with no monitor or with one that remembers the order of the last two events.

| attempt | result |
|---|---|
| 1,000 such programs, against brute force | All agreed. Outlooks saved runs in 53 of the first 100. |
| The certificates of 200, as written and in 20 altered copies, offered for each variant with a rule that can fire and panics | None held. |
| Five mistakes planted in the outlooks, and two in the verifier's new lines | Those two tests caught all seven. |
| A stateless search of a planted bug, with 25 time limits from 20 ms to 1.5 s | 15 found the bug, and 10 said that they were incomplete. |

Seven new bugs were planted in `internal/core/paxos`. The merging and the stateless search gave the same verdict on each at every size. Every trace replayed with its bug, and broke nothing without it.
`verdict check` with no bounds found all seven, each within 40 s on two cores.

| bug | 3 x 2 with a crash, and 5 x 2 | 3 x 3, `--prompt --no-joins` | the true core's certificate of 3 x 2 with a crash |
|---|---|---|---|
| The promise that completes a quorum is not read. | found | found | rejected |
| The third seat's vote is not read. | found | found | rejected |
| A rejection counts as a vote. | found | found | rejected |
| A learner takes its own vote for the decision. | found | found | rejected |
| A second vote keeps the first one's value. | safe | found | rejected |
| The first vote that is reported is adopted. | safe | found | holds |
| A rejection frees a round of the vote that it had found. | safe | found | holds |

The last three are safe at the smaller sizes without outlooks too. A certificate is not tied to a build: it holds for any handlers whose runs it covers.

The lemma of a seal's quorum raised no false alarm in 10,000 samples of two scenarios. The request for huge pages was only read, and tried once with addresses limited to 4 GB.

## What failed, and wrong guesses

- We expected this search to need its ten minutes, and the races to matter most. The choice of step did nearly all the
  work, sleep sets gave a factor of 100, and source sets 15%.
- **Quiet events** (93bb060, removed in 995ff2f). A replica that learns a known decision does not change the monitor, so
  its burst need not end there. We guessed at a factor of ten with five replicas. It gave 4,580 runs against 7,132 at
  3 x 2 with a crash, and 324,171 against 371,279 at 5 x 2. It also needed nodes to wake each other in two more ways,
  and a fair choice of the next node to stay sound.
- A node that can show the monitor events in a loop makes the search follow every simple path through that loop. One
  random program in about 200 did not finish for that reason, so the generator now keeps such programs tiny. Use the
  merging search for those.
- It is stateless in the system's states, not in memory: it remembers each handler call by local state and input.
  Those local states are rebuilt by re-execution, never copied, and that is over half of its time at 3 x 3.

## Testing the tests

Each of these was planted in the search itself, and run against about 1,400 random programs and the *traps*, which are
programs written by hand around known pitfalls:

| Mistake | Programs that caught it | Traps that caught it |
|---|--:|--:|
| a step that only reaches a goal is no reaction | 443 | 0 |
| a state that spent more outdoes one that spent less | 77 | 2 |
| a longer burst that spent more stands for a shorter one | 73 | 1 |
| other nodes' events are no race | 52 | 2 |
| a shorter burst is skipped although its node is due again | 31 | 0 |
| a run that was cut at a loop still shows all races | 27 | 1 |
| all events commute | 26 | 2 |
| races are trusted below an inherited sleep set (the hole above) | **0** | 1 |

So neither kind of test would have been enough. The hole that was found on paper is real, and only the trap written
from that argument shows it.
