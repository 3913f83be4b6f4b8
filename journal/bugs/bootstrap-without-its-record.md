# `bootstrap` founded a cluster again once its record was lost

**Found by** a model's reading of the founding.

**How it showed.** All machines were replaced and `founders-ID.json` was deleted. The command exited 0, and a rival won a decided slot.

**Cause.** The record was the only trace outside the machines, and a clean-up or a copy of the cluster file leaves it behind.

**Fix.** Before any permit, the command appends a comment to the cluster file. Without the record, a file with that mark is never founded.

**What remains.** A copy of the file from before the founding has no mark, nor has one that is read-only. With new machines, every input is then that of the first founding.
A permit from `init` would be copied along with the file, and one that was kept elsewhere would forbid running `init` and `bootstrap` on different machines.

**Test.** `TestEmptyDisksWaitForBootstrapWhichFoundsTheClusterOnce`.

**Cost.** The operator's cluster file changes by one comment.
