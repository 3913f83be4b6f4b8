# A zone held a majority in the middle of a plan

**Found by** a model-run test of changes of members.

**How it showed.** During a `node apply` that swapped eight nodes in three zones, 10 of 200 groups had three seats in one zone, and stopped with it.

**Cause.** The planner judged a zone by the end of the plan. One seat entered the zone while another was to leave it, and moves end in any order.

**Fix.** `pairZones` gives the entering node the leaving seat. No zone then has more seats than at the start or at the end. To hold back such a grant instead
would have made healing wait for unrelated nodes.

**Tests.** `TestNoZoneGetsAMajorityInTheMiddleOfAPlan`.

**Cost.** None: the same nodes get as many seats.
