# An imported trim replaced another chain of that name

**Found by:** a model-run test of imports.

**How it showed.** With `--yes` the head went back from 200 to 30, and number 31 was given twice.

**Cause.** Trims came first, and left no head to compare the input with.

**Fix.** An import applies its trims after its decisions.

**Test.** `TestAChainThatTheClusterRefusesTrimsNothing`.

**Cost.** None.
