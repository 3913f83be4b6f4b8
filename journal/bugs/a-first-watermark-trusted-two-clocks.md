# A rule's first watermark trusted two clocks

**Found by** a model-run reading of the manual's warnings.

**How it showed.** The command ran on a node's own machine, whose clock was four days ahead. A rule for five days retired a slot of three days ago, though two clocks of three were right.

**Cause.** Every later watermark needs a majority's offers. The first was checked only against the node that took the command, and that is often the command's own clock again.

**Fix.** That node now asks the holders of the control group for their wall clocks (`confirmWatermark`). It lowers the watermark to what a majority allows, and refuses the rule if that is over a minute less.
The question is the one for offers, about a rule without a period, so nodes of 0.4.0 answer it too.

To go by the slowest clock that answers would need only one right clock. We chose a majority, since one node with a dead battery would otherwise block every rule.
If the command's clock and a majority's are all ahead, nothing in the cluster knows better.

**Test.** `TestTwoClocksThatAreAheadRetireNoSlotEarly`.

**Cost.** One more round trip when a rule is set.
