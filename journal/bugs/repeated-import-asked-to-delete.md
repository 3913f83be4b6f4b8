# A repeated import asked for leave to delete

**Found by:** a model-run test of imports.

**How it showed.** It wanted `--yes` for 3,000 slots, and would have deleted none.

**Cause.** An estimate counted names that the retirement spares.

**Fix.** A span that the cluster has retired already needs no consent.

**Test.** `TestARetirementThatTheClusterHasAlreadyDeletesNothing`.

**Cost.** None.
