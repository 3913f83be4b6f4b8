# An export missed the seal of a step that had just been cut short

**Found by** reading, after [such steps had entered the books](step-that-only-sealed.md).

**How it showed.** A step had sealed one group. An export that began in the next ten seconds had no seal, so its import let those names be won. A backup stated that it had all seals of that time.

**Cause.** Both read only the control group, which hears of such a step after two surveys.

**Fix.** A reading of the books also asks a majority of each group for sealed watermarks. A backup treats them as orders under way. An export first seals them in every group, and then carries them:
to write one group's seal at once would deny what the others decide later.

**Tests.** `TestAnExportHasAStepThatHasJustSealed`, `TestABackupIsNotCompleteWithoutTheSealOfAStepThatWasCutShort`.

**Cost.** Once a cluster has had an order or a rule, each reading asks every node one question, and takes up to 1.5 s more while a group is stopped.
If some group cannot seal within 2 s, the export left the step out, which was [a further bug](export-went-on-without-a-step.md).
