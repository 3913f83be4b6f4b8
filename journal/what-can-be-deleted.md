# What can be deleted, and Pebble outside the server

At `ebbe6cec` the source had 140,500 lines of Go without tests. The goal was 118,988, the size of release 0.3.0, with no feature, safety
check or stored format lost. **The goal was missed, and this work made the source 379 lines longer.** It found about 130 lines to delete, and
the store's own file system interface cost 500. An [earlier search](making-it-readable.md#a-second-search-for-lines) had ended much the same way.

| change | lines |
|---|--:|
| the field's words for retention, command tokens, the fallback directory and others | +2 |
| package `vfs`, its adapter for Pebble, and the reader of format 4 behind an interface | +501 |
| no more making up for what nodes of 0.2.0 do not send | −75 |
| one cancellable sleep, one durable rename, and two unused declarations | −56 |
| the founding of a cluster in a package of its own | +7 |

## Pebble

Pebble supplied the store's file system interface and the reader of format 4, so nearly every package waited for it to compile. Now the store has
`internal/vfs`. It knows the reader only as an interface, which `format4/pebbledb` fills in when a program imports it. The `verdict` command does,
so the same `serve` line still opens format 4. Tests and the lab still borrow Pebble's file system in memory and its injection of faults. A test
keeps Pebble out of every other package.

Each column is one cold build with cgo on four cores, first of the server's package and then of the command. Other work shared those cores, so
wall times meant nothing, and processor times differ by a tenth between equal runs.

| | before | after |
|---|--:|--:|
| packages that `internal/server` needs | 587 | 441 |
| processor time to build it | 208 s | 107 s |
| processor time to build `cmd/verdict`, in all | 268 s | 238 s |

So the server's packages build in half the time. **The binary's build has not gained**, since it compiles the same Pebble as before: take that
difference for noise. Opening a database needs Pebble's root package, which needs nearly all the rest. Two ways would shorten that build, and we took neither.
A separate converter would break the promise of one binary. A reader of our own for Pebble's manifest would put old data at risk.

## Nodes of release 0.2.0

A rolling upgrade now passes through 0.3.0. `replica/lastrelease.go` is gone, so a page from a node of 0.2.0 never counts towards a catch-up, just
as if it had been lost. A step of a drain now always needs a stamp, and the command line no longer allows for the routes that 0.2.0 lacks.

We meant to refuse such nodes at the handshake, and then to delete the checks for map format 4 too. But the hellos of 0.2.0 and 0.3.0 have the same fields.
Nor can a node go by its map's format, since one with an empty disk may start from an old cluster file. So those checks stay, and someone who skips
0.3.0 may lose time but no answer. The tests that roll from 0.2.0 under load still pass, since a node whose disk is current needs no catch-up.

Two things had relied on the old paths without saying so. A node that drains itself sent its own steps without a stamp, and the fake pages of five test files had no doubts.

## What stays, and why

| candidate | why it stays |
|---|---|
| loose markers, about 640 lines in six files of their own, and more in their callers | They are stored data. A half-done step of 0.2.0 has deleted a name in some groups and kept it in others. To finish it at the upgrade would delete decisions, and to forget it would call deleted ones never decided. So reads, exports, backups and recoveries must all know of it. |
| salvage of damaged tables of format 4, and maps that are decided whole | They read stored data. |
| the evidence of a current disk, and the rescue of deleted stores | Each prevents a second winner or a loss. |
| gRPC by package connect and by `unary.go` | The second frames only `Propose` and `Read`, without a goroutine. To drop the first, we would have to frame streams and reflection by hand, in more lines. |
| `stream/chain.go`, `once.go` and `leader.go` | What they have in common, line for line, is their imports. |
| exports and imports inside package `admin`, and the files of `cmd/verdict` | They share their clients' and helpers' private parts, so a split would export those and add lines. |

## How we searched

- `deadcode` lists 117 functions. Nearly all are public interfaces, examples, hooks of the simulator, or fixtures that tests use.
  It takes many exported methods for live, because of reflection, so we also counted the uses of every declaration and field by type. That found one
  unused method and one unused constant. The switches that only tests set are how those tests reach a case.
- Of the 90 largest pairs of places that share six lines, nearly all are imports and declarations.
- We compared all functions by their tokens. The closest pair of more than eleven lines is two scenes of `chaos`. The rest are short, and
  mostly mirror images such as add and remove.

So the 21,500 lines since 0.3.0 are neither dead nor copies. To reach the goal, features would have to go or be designed anew.
