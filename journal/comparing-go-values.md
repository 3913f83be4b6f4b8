# Comparing Go values: when "safe" was wrong

Every search and both verifiers rest on one question: are these two states of a node the same? A wrong yes hides all
that follows from the second, and the certificate still verifies, since the verifier asks the same code.

## The problem

On Verdict's own replica nothing showed. On other people's protocols the searches said "safe" of programs that
`System.Try` breaks in a few steps:

- a crash leaves a nil map where the start has an empty one, and a later write panics;
- two slices share storage, or one has capacity to spare;
- a message carries a sentinel error, and its copy no longer satisfies `errors.Is`;
- state lives in a closure, or map order chooses an event;
- two messages print alike, so that one is delivered for the other;
- an action's budget is misspelt, so that it never happens.

Our keys described what a value *holds*. They had to describe all that a program can *learn* from it.

## Options

1. **Ask for `Clone` and `Equal` methods.** A field that is left out is then the user's mistake, and as silent.
2. **Copy nodes more faithfully.** A copy would have to overlap in memory just as its original does, down to a pointer
   into the middle of a slice.
3. **Never copy a node** (99dd63e). Each worker has one real node, and takes it to any state by undoing steps in place
   and executing others. Every state is then one that a run from the start makes. Keys record nil, capacity and overlap.
   What two executions both point to was made by neither, so it is *shared*: compared by identity, and never to change.

We took the third. What no key can hold, such as a closure or a channel, is an error that names the field.
Nondeterminism can only be tested for, so each new kind of step is executed a hundred times.

## What it cost

Processor seconds of `verdict check`, three runs of each in turn on 12 idle cores. Before is 9d2984a. After has
`--restarted --no-joins`, which makes the scenario the same.

| scenario | boxes before, after | handler calls | before | after |
|---|---|---|---|---|
| 3 x 3, no crash | 9,578, 9,579 | 0.78 million, 1.6 million | 6.2 to 7.0 | 13.7 to 14.5 |
| 5 x 2, two crashes | 10,976, 10,976 | 0.37 million, 0.72 million | 3.8 to 4.0 | 10.1 to 12.3 |

So small searches take two to three times as long. The boxes did not grow, because a new replica now has empty buffers
and not nil ones, as a used one does, and because its model declares `IgnoreCapacity`, which every report then states.

## A second attack

The first traps were all within reach of the random runs that begin a search, which flattered the defence. So we hid the
next ones behind ten right guesses out of three (`check/search/hostile_test.go`).

- **A template used without a copy got past all four complete searches.** A node starts with a copy of some default
  slice or map, and after a crash uses the default itself. The two states had one key, so the search never went on from
  the second, and never saw the write that spoils the default. Shared slices and maps now count by identity too. That
  cost 3% at 3 x 3 with a crash (110.5 and 114.0 s, against 113.1 and 117.0, on a busy machine).
- A `NewMonitor` that returns nil checked nothing. A system with endings was "safe" to searches that play none. The
  linearizability monitor ignored a pointer to a `Call`. Each is now refused.
- A closure that was made outside `NewNode` is the same in every run, so it passed for a plain func, state and all. It is
  now told by lying on the heap, and refused like any other closure. One that holds nothing that changes needs the tag.
- Nodes that share what the first of them made, and a monitor that looks into a node, were already refused, but as
  "not deterministic". The error now names the field.

State in a global, or behind a `check:"-"` tag, still escapes if no random run meets it. `check.Node` says so.

## Wrong guesses

- *A verifier that shares nothing with the search makes "safe" certain.* It shared the keys.
- *Only of pointers and funcs can a program ask whether two are the same.* It can ask of a slice or a map, by writing to one.
