# A `recover apply` that was killed twice forgot that it had begun

**Found by** `TestTheRecordedDataOfEveryReleaseIsRecoveredWhole`, once, in CI.

**How it showed.** After several kills, `recover apply` said that the directory had changed since its survey. The file `RECOVERING-…` was gone, so a node would
also have started on the half-recovered directory. A single kill at each system call never showed it. Kills at random times did, in the 44th recovery.

**Cause.** Each run leaves that note again, and the file system library creates a file that exists by removing it first. The second kill fell between the two
calls. The notes of damage and of lineages were open to the same.

**Fix.** `failstop.Note` leaves a note that exists alone.

**Tests.** `TestANoteThatIsLeftAgainIsNeverGoneInBetween`.

**Cost.** None on the path of a call.
