# The stateless search: which DPOR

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
