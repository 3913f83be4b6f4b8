# One trim made every backup unrestorable

**Found by:** a model-run test of the operator's tools.

**How it showed.** A chain whose name had U+10FFFF and `verdict-claims` was trimmed. Every later backup was sound, and its restore exited 1.

**Cause.** A restore and an import repeat each marker as an order, and the guard for the outcomes of claims refused that one by its prefix. It would also have refused a seal that 0.4.0 had taken of a prefix ending in U+10FFFF.

**Fix.** A trim holds no slot of a claim, and is not guarded. Nor is any order while a restore is loading.

**Test.** The script `backup_markers.txtar`.

**Cost.** None. An import into an open cluster still refuses such a seal of 0.4.0, before which it loads every decision.
