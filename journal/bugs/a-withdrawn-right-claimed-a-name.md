# A withdrawn right still claimed a name, and ended no wait

**Found by** a model-run test of the design and the guards.

**How it showed.** A claim's body arrived after its right to `b/` had been withdrawn, and it won `b/1`. Waits on a slot, a chain, a run or an election went on after their right had ended, and their `403` told when the name was decided.

**Cause.** A claim posed as a proposal for one name, and checked the others by the rights that it had at its headers. A wait checked again only that its caller was identified.

**Fix.** A call [declares](../one-gate.md) its right and all its names. The gate checks them just before the work, and during each wait.

**Test.** `TestARightThatEndsBeforeTheEffectStopsEveryRecipe`. **Cost.** None.
