# The seal of a retention step that never retired was in no export or backup

**Found by** a model-run test of the operator's tools.

**How it showed.** A step had sealed its names when the rule was unset and the steward restarted. Callers were told "never decided", and after a restore or an import they won those names.

**Cause.** Exports and backups take seals from receipts, and a step has none. The stewards finished only the steps that had begun to retire.

**Fix.** If two surveys in a row find a sealed watermark that no rule or order will finish, the steward orders it as a seal. It leaves those that a recovery with `--seal-later` has put off.

**Test.** `TestAStepThatHasOnlySealedEntersTheBooks`.

**Cost.** The names are sealed in the groups that the step had missed too. The seconds before its receipt needed [a further fix](export-missed-a-fresh-step.md).
