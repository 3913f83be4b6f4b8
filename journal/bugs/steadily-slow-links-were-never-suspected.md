# Nodes on steadily slow links were never suspected

**Found by** a model-run test of the nodes.

**How it showed.** Two nodes of five had round trips of 600 ms. At the other three, 27 of 29 lone claims got `503`, and half of all proposals took over 0.4 s.

**Cause.** The detector measures lateness against a link's own round trip, and so gets used to any.

**Fix.** A node whose quickest round trip takes 375 ms is suspected, as a rival's round already was. None of 791 claims was then refused, and the longest took 60 ms.

**Test.** `TestCallsPassOverNodesWhoseLinksAreSteadilySlow`. **Cost.** A node that is really so far away is no home for the others' calls.
