# The import of one part of a half-done step shut out the others

**Found by** a model-run test of the operator's tools.

**How it showed.** After [a half-done step of 0.2.0](tools-took-a-loose-step-for-all-groups.md) under `pay/`, the exports of `pay/2025/` and `pay/2026/` were imported in turn
with `--wider-retirements=apply`. The second called its 18 live decisions retired, and exited 0.

**Cause.** An import ends such a step by sealing its loose span. That covers all of `pay/`, but the import had only one year's decisions.

**Options.**

| | |
|---|---|
| Seal the loose span only under the export's prefix. | No span holds just those names. Seals of plain prefixes would call the deleted names never decided. |
| Leave the names open, and exit 0. | Deleted names could be won again. |
| **Fail before the seal, until the operator says that no part is missing.** | Chosen. |

**Fix.** If a loose span reaches beyond its export and holds a decision of it, `apply` loads the decisions, seals nothing and fails. It asks for an export of the whole prefix,
or for all the parts in one file with `--wider-retirements=close`. An import that finds such decisions shut out already counts them apart from the retired ones, and exits 3.

**Tests.** `TestOnePartOfAHalfDoneStepDoesNotShutOutTheOthers`, `TestAnImportFailsIfAnEarlierOneHasShutOutWhatAStepKept`.

**Cost.** One such part alone needs `close` in place of `apply`. A batch with retired slots, and with names whose date runs on into a word, costs a reading of the books and up to two more requests.

## What remains

A part in which the step kept nothing looks like an export after a finished step, which `apply` must go on retiring. The error that asks for the flag says to join the exports.
[It is now refused.](../half-done-steps-are-refused.md)
