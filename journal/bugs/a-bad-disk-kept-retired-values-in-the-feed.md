# A bad disk kept retired values in the feed, and stalled backups

**Found by.** A model-run audit.

**How it showed.** One disk of five hung or was full, and a prefix was retired. A watcher with an earlier cursor got all 50 retired values, after the line that called them retired. No new backup completed.

**The cause.** The bad disk could not store the marker, but could still be read. The feed held only votes to the retirements that it knew, and passed on any decided record.
A backup's table needs three replicas that have retired the same, and always asked the same three.

**The fix.** Every decision reaches a watcher through one function, which now drops those that are retired. That covers pushes and queues too.
A table goes on asking until some majority agrees, and nodes that abstain are asked last.

**The test.** `TestAFeedGivesNoRetiredDecisionThatABadDiskStillHolds`, `TestTheTablesOfABackupAreReadBesideABadDiskAndARetirement`.

**The cost.** One look-up in the markers for each decision that is given, if anything is retired.
