# A link that dropped large packets stopped a rebooted cluster

**Found by.** A model-run test of fleets.

**How it showed.** One link of ten dropped packets of over 1,400 bytes. After a loss of power all 200 groups were still stopped a minute later, where 0.3.0 took 2 s.

**The cause.** The sources of a catch-up must hear from each other, and that was relayed only across a link that was down. Beats are small, so this link was up while its bulk lane was stuck.

**The fix.** A link says when a bulk frame has waited 850 ms for its echo, or the lane cannot connect. Introductions are then relayed, and listings and backups ask that node last. Every group decides 2.0 s after the start.
To relay always would need no such measure, but would turn each pair of messages into about 35.

**The test.** `TestALinkThatDropsLargePacketsHoldsUpNoCatchUp`, `TestABulkLaneThatMakesNoProgressStallsThoughTheNodeIsUp`.

**The cost.** None on a sound link.
