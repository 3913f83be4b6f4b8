# nginx prefers the nodes that are cut off

**Found by** a tester of the clients, and by the test of [the first fix](spent-retries-stayed-spent.md). **It was left open,** and ended later: see the last paragraph.

**How it shows.** With two of nginx's three nodes cut off, 933 of a package's 4,288 calls missed promise 4, at 300 a second. With one, none of 5,182 did.

**Cause.** nginx checks no readiness, and gives each request to the node with the fewest open. One that refuses at once always has few.

**What was tried.** To have the nodes take turns. Then 1 of 4,943 missed. But with two nodes frozen 2,836 of 5,394 did, in place of none, so it was not kept. Each figure is one run on a busy machine.

**Test.** `TestKnownIssueNginxPrefersTheNodesThatAreCutOff`. **Cost.** None, since the try was not kept.

**Since then.** nginx [passes TLS through](../balancers.md), and so neither balances single requests nor shakes hands with the nodes.
