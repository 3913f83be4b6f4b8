# An imported time that looked like a mark broke every export

**Found by** a tester of the operator's tools.

**How it showed.** After an import of a key of over 128 bytes with a time in the years 6429 to 6708, every export failed in that group.

**Cause.** Such a time is [the mark of a plain key](plain-key-passed-for-an-identitys.md). The export wrote `plain_key`, and refused its own line, since no plain key is so long.

**Fix.** An import refuses that line. One that is stored already is exported without the mark.

**Tests.** `TestALongKeyWithATimeThatLooksMarkedCanBeExportedAndImported`, `TestALineThatLeavesRoomForAGuessIsRefused`.

**Cost.** Such a stored time is exported some 4,460 years earlier.
