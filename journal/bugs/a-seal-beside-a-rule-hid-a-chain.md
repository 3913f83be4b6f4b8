# A seal beside a rule made a kept chain unreadable

**Found by** a model-run test of the operator's tools.

**How it showed.** A rule keeps names such as `inv/2025/01/ULID`. After `seal inv/`, every read of a chain or an election with such a name got `410`, though nothing was deleted.

**Cause.** A sealed slot of such a name counts as one that 0.2.0 may have deleted. The search for a chain's head took the slots after the head for trimmed ones, and ran past it.

**Fix.** That release had no chains, elections or claims, so none of their slots counts so.

**Test.** `TestNoSlotOfAChainMayHaveBeenDeleted`. **Cost.** None.
