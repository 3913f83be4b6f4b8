# An import took doubled text, and half a pipe

**Found by:** a model-run test of imports.

**How it showed.** `OK\\nthen` from `COPY` was decided as it stood. A pipe whose writer was killed gave 600 of 1,000 rows, and exit 0.

**Cause.** Doubt was settled in favour of the input, and one sound line cleared a whole file.

**Fix.** [Each line in doubt is refused, and a pipe needs a trailer or a count](../an-import-checks-first.md).

**Test.** `TestTextThatADatabaseMayHaveChangedNeedsAFlag`, `TestAPipeNeedsATrailerOrACount`.

**Cost.** Some honest files need `--verbatim-text`, and piped rows need `--count`.
