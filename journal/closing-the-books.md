# Closing the books in the whole cluster

The core can seal and retire a span of names in one group. A prefix spans every group, so somebody has to take all of them through
those steps, must not be lost half way, and must say what was decided. A retention rule has to do that again and again, with no trusted clock.
Options marked *reasoned* were not built.

## Where an order is recorded

| option | what is wrong with it |
|---|---|
| Nowhere: the command drives the groups (*reasoned*) | A command that dies leaves a prefix that is sealed in some groups and open in others, for ever. |
| In the map (*reasoned*) | Every node and every Go client holds the map, and each version is spread to all. Ten years of days would be 3,650 entries and 7,300 versions. |
| In the control group's own markers (*reasoned*) | A marker that is closed does not say whether a retirement is to follow. And a wider marker absorbs narrower ones. |
| **In slots of the control group** | Chosen. Each version of a ledger has only the rules and the orders under way. A finished order leaves one slot, its receipt. |

The third option hid a trap. The seal of a whole cluster must not travel in an export, while a day's seal must. But the first absorbs the
second in every replica's markers, so an export made for a move would have opened every sealed day again. Exports therefore take seals from the receipts.

They take them *before* reading any group. A seal that ends during an export may cover decisions that the export lacks, and a restore would call
those "never decided". Retirements are the other way round: each page brings the markers as they were after its scan.

## The final count

A listing of a sealed day sends every record over the network three times. The first idea for avoiding that was to take any majority's equal sums of decided
records. It is wrong: a decision may survive on those three disks only as a vote, and a listing would finish that vote and count one more.
So a page is taken from equal sums only if none of the three holds a vote in it, and is listed otherwise.

Five nodes with 200 groups, sharing three cores of a busy machine, one run each:

| | time |
|---|--:|
| `verdict seal`, nothing under the prefix | 0.39 s |
| `verdict seal`, 690,283 decisions | 1.35 s |
| `verdict list --digest` of the same, which gave the same digest | 14.5 s |
| `verdict seal`, with one node just frozen and one killed | 1.2 s |
| `verdict retire` of the 690,283, with those two still away | 0.22 s |

Those runs counted five groups at a time, so most of an empty seal was round trips. Each group's first page is now short, and 64 groups count theirs at once:
the empty seal took 0.23 s.

Each order changes every replica's set of markers, at first at a cost in proportion to that set ([since mended](a-second-reading-of-sealing.md#a-third-reading)). With 600 sealed days a seal took 0.43 s. An import gives one order for each
seal, and applied 343 in its first minute and 243 in its second. One order for many spans would mend that, and is not built.

The cost to clients is not known. In the one run tried, on a shared machine, the peak's p99 was 112 ms with no order, 33 ms during a seal of 853,026 decisions, and 5 ms during their
retirement. That shows only noise.

## A bug that the simulator found

A proposal waits while another replica's round is at work on its slot. A read of a sealed slot is such a round, and announces no end. So while one caller polled a sealed slot, a late proposal at another
replica waited until its deadline, and got `503`. It showed in one of 800 seeds that drew many seals. A round in the seal's ballot now counts as no rival. After that, 2,500 such seeds broke no promise.

## The watermark

| option | what is wrong with it |
|---|---|
| A majority's wall clocks (*reasoned*) | One bad time server misleads them all at once. |
| Monotonic time, with each step decided in the ledger (*reasoned*) | The cluster's own slots are never deleted, so a short retention would fill the disk with its own steps. |
| Monotonic time, started again from the marker after a restart (*reasoned*) | A rule that is lengthened from 30 days to 365 would go on from the old marker, and only wall clocks would hold it back. |
| **Monotonic time, with the agreed watermark in each steward's store** | Chosen. An old or empty disk only makes it late. Each setting of a rule has a new id. |

The price is that an outage of a majority is never made up for, until an administrator sets the rule again. Its test draws wrong clocks, old disks and three rival drivers,
and finds each of three planted bugs.

With a period of 6 s, 2 MB of decisions a second, and a node killed, emptied or frozen every 6 s, the largest disk reached 98 MB after 24 s. It stayed between 84 and 112 MB for
the remaining 66 s, in which 122 MB more were decided. No rival won any of 97,902 closed slots.

## Imports

An export's retirement could delete slots that the importing cluster has of its own, and an import has always overwritten nothing. So that needs `--yes`. A restore into an empty cluster must not
need it, though, even where the marker comes after decisions that it covers. An import therefore reads a file twice, and applies retirements first. From a pipe it cannot, and may ask.

An export stops at a group that is unavailable, since a restore would decide that group's slots again. `--skip-stopped` is for saving the rest during a long outage.
It writes a line for each gap, so that an import of the file fails at its end, and applies no seal.
