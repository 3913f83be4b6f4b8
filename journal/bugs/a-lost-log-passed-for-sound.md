# A store without its logs passed for sound

**Found by** the review of 0.1.0.

**How it showed.** Five nodes were stopped cleanly, `*.log` was removed, and the machines rebooted. All was well, and
2,000 of 2,000 slots were won again. A log that was cut short passed too.

**Cause.** A missing log read as an empty one, and a short one as a log with fewer commits. Only the rollback counter
could tell, and a reboot ends it. Even after a clean stop, up to 8 MiB of decisions were in the logs alone.

**Fix.** Each log ends in an end marker, and a commit is written only in front of a marker that is durable
(`wal/wal.go`). So a crash leaves a marker, and a cut that takes any byte of a commit leaves none. A log that is
missing or has no marker is damage. A clean stop moves everything to the tables, where a salvage finds it.

**What cannot be known.** A log of release 0.1.0 has no marker until this release has opened it once; until then only
a missing log, or an empty `a.log`, is noticed. If the last commits are overwritten and the marker is left, the bytes are
those of a crash before these commits, and only a rollback counter can tell.

**Tests.** `TestALogThatIsMissingOrCutShortIsDamageWithoutACounter`, `TestACleanStopLeavesNoDecisionOnlyInALog`,
`TestALogThatWasGrowingWhenThePowerFailedIsNotDamaged`, and the simulator's `end-marker-not-synced`.

**Cost.** A commit that outgrows the zeros ahead of it takes two syncs; the log grows early, so that is rare. A clean
stop writes one table. The disk format keeps its number: 0.1.0 passes over the markers and their key.
