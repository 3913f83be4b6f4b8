# An export with gaps replaced a whole one

**Found by:** a model-run test of the operator's tools.

**How it showed.** `export --skip-stopped --output FILE` exited 4, and had replaced the only copy of the stopped groups' decisions.

**Cause.** The finished file was renamed into place, with gaps or without.

**Fix.** If FILE exists, an export with gaps gets a new name beside it. A fixed name would let a second such export replace the first.

**Test.** `TestAnExportWithGapsReplacesNoFile`.

**Cost.** None.
