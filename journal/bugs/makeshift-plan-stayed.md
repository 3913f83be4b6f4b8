# Healing left a zone a majority for good

**Found by** a model-run test of changes of members.

**How it showed.** A node was healed while a disk was full, or the stewards restarted before a drained node was back. Eight of 30 groups kept three seats in one
zone.

**Cause.** A steward planned again only on an event, and only if it remembered that its last plan had lacked a node.

**Fix.** Every ten seconds a steward asks whether a plan with all nodes up would change the map (`Map.Settled`, once for each version). If so, it looks at the
nodes and plans.

**Tests.** `TestAStewardLooksAgainAtAMapThatCouldBeBetter`.

**Cost.** One plan for each version that lasts, on each steward. A settled cluster sends nothing more.
