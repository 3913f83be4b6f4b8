# One gate

## The problem

Plain proposals pass one entry, `gateBurst.Submit`, which checks, charges, counts and logs them. Chains, claims, `once` and elections came later. Each made up one slot's request
to get through that entry, and added whatever else it thought of. Model-run tests then found eleven scripts' worth of gaps, each where the made-up request differed from the real call:

| the call really | its stand-in said | so |
|---|---|---|
| has a thousand names | one name | [a withdrawn right claimed a name](bugs/a-withdrawn-right-claimed-a-name.md), and [claims passed the rate limit](bugs/claims-and-waiters-passed-the-rate-limit.md) |
| has a key or a token | none | [the slow log showed it](bugs/recipes-escaped-the-log-and-the-metric.md) |
| asks for 3,000 slots | one | a surge of claims kept a healthy cluster overloaded |
| is a trim | nothing, since it had no stand-in | [its body was ignored](bugs/a-trim-ignored-its-body.md) |

## The choice

A table of routes (`server/recipes.go`) says what body each takes. It is shared with the proxy. A call then *declares* its names, right, value, secret and wait (`server/declared.go`),
and the same entry as before does the rest. The tests walk the table, and try each guard on each row.

We did not fold plain proposals into declarations. They are answered by callback and allocate nothing, and a declaration has a slice and a closure. They share the entry, and differ in three methods.

## Admitting a claim

The node's admission refuses single slots, so one refusal in a thousand wasted a whole claim, and in an overload every claim met one.

| option | |
|---|---|
| Bound each step of a claim | Not built. A refusal in the second step wastes the first, and the claims that are half done are unbounded. |
| Bound the names of the claims at work, in one queue | The rough patch that proved the cause. A claim of two names waits behind large ones, and a claim that waits for a rival keeps out that rival. |
| The same with a room for small claims, and no seat while waiting for a rival | Chosen. |

Five one-core nodes served 44 claims of 1,000 names a second. They were offered 22, and three times their capacity for 3 s. Before, no claim was in time 36 s after the surge, and 4 to 8% of another tenant's proposals were.
Now none of that tenant's 13,835 proposals was late, and the longest took 116 ms. The claims were normal 9 s after the surge. **The goal was 2 s.** The Go client keeps asking for its backlog, 330 claims, and the
spare capacity is 22 a second, so only shedding it would be quicker.

The bound is two of the largest claims for every two threads. At first a claim kept its seat while it waited for a slow disk, and [kept out the claims of sound groups](bugs/slow-claims-kept-out-others.md).
So a claim now gives its seat up after 100 ms, unless the nodes are short of time. These are three runs of each, in turn, on ten quiet cores. The load is half of the capacity that each run first measures.

| a claim keeps its seat | capacity, claims a second | in time from 16 s to 36 s after the surge |
|---|---|---|
| always | 42, 72, 78; and 43, 78, 68 | all, in each run |
| while echoes queue | 86, 75, 80 | 20%, 96%, all |
| while echoes queue, or this node's cores are full (chosen) | 70, 71, 85 | all, all, 94% |

Echoes go ahead of calls, so they show no queue in such a surge. In all these runs the backlog took 5 to over 14 s to clear, and no plain proposal was late.

## What it costs the main job

We could not tell. In three runs of `bench flat-out --deployed --go-client` in turn with 0.4.0, this release with all its fixes decided 38,019, 74,732 and 117,366 slots a second, against 44,199, 54,889 and 102,187.
The host took much of the machine's time in the first two turns. The last was the quietest, and both builds then used 0.04 processor seconds for 1,000 decisions.

## What is left

- Appends, `once` and elections were still admitted slot by slot, [until the simulator overloaded them](bugs/calls-of-many-steps-stayed-overloaded.md). After three nodes had been frozen for 4 s at a third of the capacity, every call of `once` was in time from 8 s after the thaw, in six runs of six.
  **Appends to one chain were not:** at 3,950 to 5,270 a second, 43%, 71%, 82%, 82%, 86% and all of them were in time from 8 s to 28 s after it. [The cause was found later](bugs/a-backlog-of-appends-never-ended.md).
- 3,000 elections with leases of 5 s lost no term from 16 s to 28 s after a freeze of 1.5 s, in three runs. With 0.4.0, in turn, they lost 940, 2,335 and 526.
- The rooms go in order of arrival, and not by identity.
- Beats have no name, and are limited beside the gate.
- The routes of slots, listings and administrators have a table of their own, in `server/routes.go`.
