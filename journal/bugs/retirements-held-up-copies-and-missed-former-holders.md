# Retirements held up a refill, and missed a former holder

**Found by.** A model-run audit.

**How it showed.** Beside a rule on an empty prefix, an empty node on a link of 20 Mbit/s was sent 350 MB for 100 MB, and did not vote. And a node that had handed seats over, while another was down,
still had 279 of 600 retired values 140 s later.

**The cause.** A table's sums count the records that were not retired when it began, so it was refused if the group had since taken any retirement out of its own sums. The rule stepped more often than a table arrived.
The former holder kept its records as a last resort, but ran no replica that could hear of a marker.

**The fix.** What is retired after a table began stays in the group's sums until that table is done. Reads hide it at once, as ever. To refuse only tables that overlap the span would not help where a rule's names lie inside a table's range.
A node that keeps a group without a seat asks a holder for its retired markers every five seconds, and stores them.

**The test.** `TestAShipmentCarriesMarkersAndBringsNoRetiredRecordBack`, `TestAFormerHolderErasesWhatIsRetiredWhileItKeepsAGroup`.

**The cost.** A node that refills erases up to one table, or 30 s, later.
