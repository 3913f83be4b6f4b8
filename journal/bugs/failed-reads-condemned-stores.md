# Ten seconds of failed reads condemned five sound stores

**Found by** the review of 0.1.0.

**How it showed.** Every read of the shared disk failed for ten seconds. All five nodes set their stores aside and said
that they had salvaged them. The `accept-loss` that they advised lost 16,868 of 20,000 decisions.

**Cause.** The proof that "the disk otherwise works" read back a note from the page cache. The salvage then logged each
table that it could not read, and reported success.

**Fix.** The probe reads from the device, before and after each failure: a new file, and also both logs and the oldest
tables, since a device may cache what was just written (`store/recheck.go`). A salvage that met an error hands over what it has, and goes
back to those files every 2 s. An accepted loss waits for it. It does without a sector only if the same sectors have
failed for 20 s while the rest of the file and the probe could be read. A file of which more than 16 KiB cannot be read is waited
for until an operator removes it: without that bound, one page in the cache let an outage of 20 s cost the rest of a table.

**What is left.** The page cache is bypassed on Linux only, and not on a file system that ignores `posix_fadvise`.
There an outage can still set a store aside. The salvage then waits for each file of which it can read nothing.

**Tests.** `TestADiskThatFailsEveryReadOfItsMediumCondemnsNoStore`, `TestASalvageThatMetErrorsHasNotEnded`,
`TestASalvageDoesWithoutASectorThatStaysBadAndReadsTheRest`, `TestAnAcceptedLossWaitsUntilDamagedFilesCanBeRead`,
`TestASalvageWaitsForALargePartOfAFileHoweverLongItIsOutOfReach`. The simulator
draws both outages, and finds `probe-trusts-cache` and `salvage-drops-errors`.

**Cost.** With a bad sector in a damaged file, `accept-loss` takes effect 20 s later. A store in which a second file cannot
be read at either end is not set aside: its node passes requests on, and logs that the disk needs checking.
