# One host's handshakes kept all others out

**Found by** the review of 0.1.0.

**How it showed.** A tenant that drew out 200 handshakes a second kept every other host from connecting to an idle node. So did a stranger's flood of hellos.

**Cause.** The storm rule let in 50 connections a second, however idle the node was. All hellos stood in one line, and while 64 waited the node accepted nobody.

**Fix.** The node goes on accepting, and addresses take turns (`server/queue.go`). Once a storm has lasted a second, it lets in as many more as half of its idle time pays for.
Sooner than that, Go's stock client is still stalled by its dials, and a surge had 28,000 late proposals.

**Tests.** `TestATenantsStormKeepsNoOtherClientOutOfANodeWithTimeToSpare`, `TestAFloodOfHellosKeepsOnlyItsOwnAddressWaiting`, `TestAPoolsStormKeepsNoOtherAcceptedClientWaiting`.

**Cost.** Up to 8,192 hellos wait in each of two queues, in the node's memory and not the kernel's.
In a storm the node still accepts nobody while 64 wait, but a hello counts for 3 s only, as before: `TestACrowdThatIsAlreadyAcceptedShutsThePortForThreeSecondsAtMost`.

**IPv6.** One host may have a whole /64, and with an address for each hello it kept another client waiting for 4.2 s. So networks take turns, and addresses within each.
To key the lines by /64 alone would be shorter, but a data centre's subnet is one /64 too, and one host's crowd would again hold up its neighbours.

**Many networks.** A flood with a /64 for each hello, as a site's /48 allows, still kept everybody out. So the two levels became a tree of prefixes, in which each network's subnets take turns.
Beside 3,000 hellos from 200 networks of /8, a client waits for 200 handshakes. No turn is wasted, so a crowd connects as quickly as before.

**Still open.** A storm at a node that is full keeps everybody waiting, and a flood those who share its address, or everybody if it outruns the reading of hellos, or meets a node that is busy with calls in HTTP/1.1. Both are known issues.
The first goes if no dial is ever dropped, and that was tried in five forms: [the runs](crowd-after-an-outage.md#every-run). But Go's stock client then stalls itself on
17,500 key shares, even if the node computes only six handshakes, and a surge that has no late proposal gets up to 89,000. To drop only one
address's dials takes a socket filter, which the kernel that we tried refuses to a process without privileges.
`TestKnownIssueAStormKeepsOtherClientsOutOfAFullNode`, `TestKnownIssueAFloodOfHellosKeepsOutThoseWhoShareItsAddress`.
