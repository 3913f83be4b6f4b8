# One long key made every backup unrestorable

**Found by:** a model-run test of the operator's tools.

**How it showed.** A cluster held a token of 140 bytes, which a release of disk format 4 had imported. `backup verify` exited 0, `restore` failed at that
line with any flags, and so did `export` if the token had a colon.

**Cause.** Stored keys were held to the clients' limit of 128 bytes. Those releases stored up to 192. And `verify` never parsed a line.

**Fix.** A line may have 192 bytes. An export states the owner of a long key, and the import still refuses one from another system unless the operator
says that it is meant, since its winner could never retry. `verify` reads each line with the parser of the restore.

**Tests.** `TestTheLongestKeysOfEarlierReleasesAreExportedAndImportedUnchanged`, `TestTheLongestKeysOfEarlierReleasesAreRestored`,
`TestVerifyPassesOnlyLinesThatARestoreWouldLoad`.

**Cost.** `verify`, and so the first step of a restore, unpacks and parses the whole folder.
