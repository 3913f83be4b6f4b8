# A recovery revived a slot that the books showed as retired

**Found by** a model-run test of the operator's tools.

**How it showed.** After `retire --slot`, all disks of the slot's group were lost. The recovered cluster still listed the retirement, and a rival won the slot.

**Cause.** Only its own group gets the marker of a single slot, and a survey looked for nothing but markers.

**Fix.** A survey also takes such markers from the control group's receipts.

**Test.** `TestARecoveryKeepsASlotRetiredOfWhichOnlyTheReceiptIsLeft`.

**Cost.** None.
