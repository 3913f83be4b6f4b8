# Doubled text passed for an export of 0.1.0

**Found by:** a model-run test of [the fix before](import-took-doubled-text-and-dead-pipes.md).

**How it showed.** `OK\\nthen` from `COPY` was decided as it stood, if any row of the file ended with a time in UTC, as in `"at":"2026-03-01T10:00:00Z"}`.

**Cause.** Release 0.1.0 exported without a header, so such a row excused the whole file from the checks for changed text. But a database can print just the same.

**Fix.** Only a header and a trailer excuse lines. The error says that an export of 0.1.0 needs `--verbatim-text`.

**Test.** `TestTextThatADatabaseMayHaveChangedNeedsAFlag`. Three of its files passed without the flag, and now need it.

**Cost.** An export of 0.1.0 needs the flag if its text looks doubled, padded or like `bytea`. Any other imports as before.
