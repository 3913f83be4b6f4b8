# A lossy link passed for sound while it was stalled

**Found by** `TestALossyMinorityCostsTheMajorityNoAnswer`, which failed about one run in 120.

**How it showed.** Beside a lossy node, some calls waited 0.5 to 1 s for its rounds, in a third of the runs. None was refused.

**Cause.** A link [falters for 4 s](lossy-minority-held-up-the-majority.md) after a stall has ended. Those ran out during a long stall, or while the link
had no connection and so could show none.

**Fix.** The time since an unanswered probe does not count, and a new connection to the same process begins the 4 s again. Counting a second stall before it
ends was tried first, and changed nothing.

**Tests.** `TestALinkFaltersOnThroughAStallAndANewConnection`. In the older test, 21 of 160 runs now have such a wait, against 39 of 120, and none in more than
two of its seven periods. It fails at four.

**Cost.** A link that has been mended may be passed over until 4 s after its new connection.
