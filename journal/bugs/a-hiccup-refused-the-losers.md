# A hiccup had the losers of races refused

**Found by** the scene `slow-reads`, in a run of CI on cores that other tests had filled.

**How it showed.** Just after the machine had stood still for 0.3 s, a node answered seven proposals with `429`, after 240 to 330 ms. The three that the report listed had all lost their races.
Release 0.4.0 does the same: in two runs beside busy loops, with all processes stopped for 0.4 s every few seconds, it shed calls in both.

**Cause.** A node refused to send another any decision of 512 bytes or more over a jammed link, so that a flood of reads cannot fill it. A link is jammed from 128 KiB and 50 ms on. The scene's values have 1 KiB,
so the rounds of other calls get there in one hiccup. A winner is not sent its value, which is why only losers were refused. The refusal also marked the home as overloaded, so no other replica was asked.

**Fix.** Each node may send another 128 KiB of such decisions over a jammed link, and earns them again in 4 s. A flood of reads uses that up at once, and is refused as before.

**Test.** `TestAHiccupCostsNoLoserItsAnswer`, which had six or seven of 98 calls shed. `TestReadsOfLargeValuesThroughAFullLinkAreShed` is unchanged.

**Wrong guess.** *The calls had waited in a line for `overloadWait`, which is 300 ms.* The times fitted. A build that printed each refusal showed the other path.

## What remains

That line does refuse calls when the nodes are starved for seconds. With four scenes and six busy loops on eight cores, echoes were 100 to 470 ms late, and one scene had 500 calls shed.
A link then carries 64 KiB of large values in each round trip, which is less than the scene offers. Nodes cannot tell that from a slow link or an overload of their own, for which refusing is right.

`TestKnownIssueNodesThatAreAllStarvedShedLargeValues` shows it on the simulated clock. Each node reads its links for 30 ms in every 300, in turn, and 54 to 57% of 2,000 calls a second get no decision.
If all nodes pause *together*, none is shed, since many round trips fit into each turn. We tried no fix: a wider least window would make a slow link's queue as many times longer.
