# A restore revived slots that were retired under a half-done step

**Found by** a model-run test of the fixes to backups.

**How it showed.** [A step of 0.2.0](tools-took-a-loose-step-for-all-groups.md) had reached only some groups. The operator retired slots that the others had kept.
The backup was complete well after that, and its restore served those slots again.

**Cause.** The feed and the backup keep retirements as a set, in which the loose span hid the narrower ones. A restore counts that span only for the groups that it has reached.

**Fix.** The backup already reads the receipts of orders, for their seals. It now records those of retirements too, in a set of their own. A restore leaves out a slot that has such a receipt
and a marker from the feed. A receipt alone is not enough: nothing would then close the slot.

**Tests.** `TestARestoreLeavesOutWhatWasRetiredUnderAHalfDoneStep`, `TestAReceiptThatIsAheadOfTheFeedDropsNoDecision`.

**Cost.** A segment's header names each ordered retirement twice.
