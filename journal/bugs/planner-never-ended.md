# The planner looped for ever

**Found by** a model-run test of changes of members.

**How it showed.** A node died between a grant and its claim, while another was being removed. Each node of the control group then burned a core, and healed
nothing.

**Cause.** To find a taker for one seat, `vacate` frees the learners of the others. With two seats that had no taker, each undid what the other had freed, and
both counted as moves.

**Fix.** Freeing is undone unless the seat then finds a taker. And a plan goes on only while its rounds lower one cost (`topology/cost.go`), so it ends on every
map.

**Tests.** `TestEveryPlanEndsAndEveryMapComesToRest`, 1,500 seeds.

**Cost.** One pass over the map for each round of a plan.
