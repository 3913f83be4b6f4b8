# Auditing seals, healing, the feed and backups

## The problem

Only their authors' tests and judge had checked these features, and mostly one at a time. Rows P127 to P148 of [the list](../audit/promises.md) had no
entry in `rows.py`, and nine promises had no row (P149 to P157). Someone who wrote none of the code added those, the three scenes of the group `books`,
and [a second judge](../audit/ledger.py). Callers use HTTP/1.1, HTTP/2, gRPC, batches, the proxy, the command line and the three packages, over TLS.

## The run

Several scenes shared eight cores, at load averages of 70 to 400, with their data in memory. So the run says nothing about times.

- **The earlier ten scenes,** at `77148c8c`, had no wrong answer in 129,351 slots and no loss in 708,840 reads back. One passed, eight missed deadlines, and one was inconclusive.
- **The last runs of the three new scenes,** on the code of about `3e58a969`, missed only deadlines:

| promise | tested | broken |
|---|--:|--:|
| A late rival never wins | 29,304 | 0 |
| A slot that is called sealed was never decided | 17,827 | 0 |
| A closed slot is never called undecided | 54,320 | 0 |
| A rule retires nothing early | 779 | 0 |
| The feed has all that was told before its time | 49,217 | 0, but see below |
| So has a backup | 113,597 | 0 |
| After a restore the winner wins again | 23,117 | 0 |

## With a planted bug, `complete` came too soon

In one further run of `books-disks`, the feed said that it was complete up to 55.672 s, and only then gave a slot whose caller had been told by 55.654 s.
That was the first `complete` of a new connection, with two nodes down. The build had two bugs planted in sealing, but no order covered the slot yet,
so they were at first taken to be harmless. That was wrong. `seal-leaves-votes-unfinished` makes `replica.Unfinished` false for every ordinary vote, and the store uses that function to list
the votes that the feed reads. So that build's feed missed a decision whose mark was not yet stored and which no push had brought. This comes from reading the code; the run was not repeated.

## Can the scenes fail?

- With `copy-drops-the-retirement` planted, 5,969 of 15,462 late rivals won in `books-disks`. At first the scene only timed out, so a stuck scene now judges its calls.
- With `sealed-without-a-copy` and `seal-leaves-votes-unfinished` planted, that scene **found neither by a promise of sealing,** and the second only through the feed. The other two scenes were not played to their end with them.
- A scene is an error if a promise of the second judge had no case, if a kind of caller never met both kinds of `410`, or if half of its commands ended before their faults.
- `control-group-stopped` could pass with every move already done. It now slows the new node's disk, and requires a move that only the control group holds up. Its run had five.

## Mistakes of the audit's own

The first whole runs reported breaches that were the scripts':

- `isolate` dropped only what a dialling node sent. Replies on an open connection could still arrive, and a node in a minority gave the right decision four times. It now cuts both ways.
- The return of the lost machine was not in the fault log, so the judge held 115 answers against a node that it took for dead.
- `verdict chaos` proposes one slot before its record begins, which the second judge took for an invented decision.

Not played: spares, a zone's outage, groups of three under faults, every figure of speed, and the tests that the new rows name. The list's results were not rewritten.
