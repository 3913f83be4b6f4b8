# A second reading of sealing and retiring

A reader who wrote none of it went through the core's rules, the store's erasure, the books, listings, export, import and recovery, and then tried them on real processes.
The reading found no fault in the core's rules. Every fault lay where a marker leaves its group, or fails to.

| what was wrong | how it showed | now |
|---|---|---|
| A group that had lost all its disks began a recovery without markers. | Seven nodes, six disks emptied, a recovery: **rivals won 36 of 100 retired slots.** | The plan gives every group what any disk has retired: 0 of 100. |
| An export of `batch/refunds/` carried the whole watermark of `batch/`. | Seen in the export. Its import would retire names outside the exported prefix. | A watermark is left out if none of its names can be there. |
| The count before a deletion took a range's first 2,000 names as typical. | With serial numbers that sort before the dates, 2,500 dated slots were shown as none, and an import asks only if there are some. | Undated names do not lower the count, which may now be too high. |
| A cluster whose disks were full could not retire. | The order was never recorded. | A retirement borrows from the reserve. |
| A node that was away kept retired records in its damaged files. So did a seat that was discarded after the retirement. | A search of the files for the values. | Both follow from the node's own markers. |
| A seal of a retired day printed "0 decisions", and `verdict inspect` showed "no vote". | Either reads as "did not happen". | Both say that the names are retired. |
| `verdict retention set "$UNSET" 1d` made a rule. | | It needs `--no-prefix`. |
| Closing a store waited for the eraser's pause. | Under a fake clock, a test hung. | The pause ends with the store. |

## What the reading left open

| what was wrong | now | why not otherwise |
|---|---|---|
| After a recovery, a group that had lost its seals let a sealed slot be won. | The plan gives them to every group: as Sealed if it has no survivor, and otherwise as Closed, so that old votes can still be finished. | A group that has lost records then calls them "never decided", and no import can restore them. So the report says that, and `--seal-later` leaves the seals to the import. |
| The import of `batch/2025-0` applied the whole watermark of `batch/`. | It stops, and asks for `--wider-retirements`. | No span holds just those names. A prefix for each day would also delete the undated `batch/2025-01-059`. |
| One retired slot stayed in a seat that was discarded later. | After a discard and at each start, the node looks for such slots in the receipts. | To remember each request to purge would miss a node that was away. |
| Go's `List` left retired spans out silently. | It ends with an error that names them. | A listing without an error should be whole. |

**Many seals are still slow.** On three nodes with 200 groups, 576 took 171 s, 16 at a time. `Markers.With` had 28% of the processor, since it copies a replica's set for each span and step.
Letting 48 orders share their questions and flushes took 208 s, though on a machine that was about twice as busy, and was dropped as unproven. The core would have to close and seal many spans in one step.

## A full disk

| option | |
|---|---|
| A full node lets through only the ledger's votes, the seal's ballots and pulls (*reasoned*) | Clients could not use up the room. But routing, abstaining and admission would each need a second kind of "full", on the path of every decision. |
| **The node lowers its reserve for 30 s** | Chosen. It simply votes again. Heavy writers can use up the loan first. |

## Dates without separators

Users expect `batch/20270108/42` to be dated. But the invoice `20200101` looks the same, and a wrong guess deletes it. Nor may the meaning of a stored watermark ever change.
So the notation is a kind of span of its own, which `--yyyymmdd` asks for.

## What held

Forty callers raced for the slots of a day that was sealed about once a second, and every second day was retired. Meanwhile two nodes were killed or frozen, or one was emptied, given an old disk or stopped.
In 83 days and 86,065 answers, no slot had two values, or both a value and "sealed". No slot was won or "undecided" after its seal, no digest changed, and the slowest seal took 2.3 s.
Thirty seconds later no file held a retired value. The first such run wrongly reported late wins and leftover values: its script credited retried slots to the wrong day.

## A third reading

**A seal overtook the import after a recovery.** A nightly `verdict seal` that meets a stopped group stays in the ledger. After a recovery the stewards carried it out within seconds, in spite of
`--seal-later`. Lost decisions then read as never decided, and no import could restore them. A recovery now drops such orders, as it pauses the rules.
`TestASealThatWasUnderWayDoesNotOvertakeTheImportAfterARecovery` shows it.

**So did a half-done seal on a survivor.** That same command closes the span at the replicas that are left, and a salvage turns a damaged disk's seals into closed spans. `--seal-later` only added no markers, so
the import got `410` for each lost decision. It now drops closed spans, which took one more operation in the log. `TestAHalfDoneSealOnASurvivorDoesNotKeepTheImportOut` shows it. The checker does not cover that step.

**Markers were a sorted list,** which each seal copied. They are now a radix tree whose versions share nodes. A balanced tree would also do, but its shape depends on the order
of insertion, and the checker tells states apart by shape. Among 3,650 markers a new one took 328 µs and takes 5, and a look-up took 49 ns and takes 12 (`BenchmarkWith`, `BenchmarkStage`).
A commit finds its new markers by passing over the shared nodes. A page for a replica whose markers differ still reads them all.
