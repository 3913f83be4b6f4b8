# Flags were added to a page with no new protocol number (no bug)

**Found by** the review of 0.1.0, as a suspicion.

**The suspicion.** The wire of 0.1.0 was recorded at `b5b6a4d`. Four flags were later put into the byte that had held only `Joined`, and the
protocol stayed at 4. A node of that commit might misread them.

**What we found,** by reading. It does not: it takes only 0 or 1 for that byte, and drops any other page as malformed, which the protocol must
survive like any lost message. Each flag is set only while its sender catches up, so the older node copies nothing from it until then. A page of the
older node reads as having no flag set, which is all that it could ever say.

A new number would have had the two refuse each other altogether, and ended rolling upgrades. [The rule](../../CONTRIBUTING.md#changing-a-format) now says so.

**Test.** `TestEveryReleaseIsUpgradedToThisSourceUnderLoad` runs that commit beside the present source. It does not make a replica catch up from one that is catching up.

**Cost.** None, since no code was changed. While releases are mixed, the older node may wait for a newer one to end its own catch-up.
