# Large values kept lossy nodes from being passed over

**Found by** reading [an earlier fix](lossy-minority-held-up-the-majority.md).

**How it showed.** Two nodes of five lost packets, on links of unlimited speed. With five values of 64 KiB a second, 204 of 2,800 small calls took over 0.5 s. Without those values none did.

**Cause.** Nobody is shunned while large values fill the other links. A link counted as filled once 64 KiB were in flight, which one value does on the fastest link.

**Fix.** The round trip must also have grown by 20 ms. Each figure is of one run of 14 s.

| nodes, and large values a second | slow calls before | after |
|---|--:|--:|
| five, 5 of 64 KiB | 204 | 0 |
| five, 50 of 64 KiB | 400 | 106 |
| five, 200 of 16 KiB | 117 | 41 |
| three, 50 of 64 KiB | 383 | 0 |

**Test.** `TestLargeValuesFillOnlyALinkOnWhichTheyQueue`.

**Cost.** None was seen. In four runs of `TestFullLinksShedCallsAndDoNotCollapse`, full links decided 192 to 205 of the largest values, and 179 to 217 before.

## What remains

Where the values do queue, a full network card stalls its links by turns, as loss would. To shun there was tried in the earlier fix, and cost a third of the decisions.
`TestKnownIssueLossyNodesAreNotPassedOverWhileLargeValuesFillSlowLinks`. We did not trace the slow calls that are left in the table.
