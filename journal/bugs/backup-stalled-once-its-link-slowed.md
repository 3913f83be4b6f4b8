# A backup stalled once its link slowed

**Found by:** a model-run test of backups.

**How it showed.** At 4 Mbit/s all its requests timed out, and were sent again, for over a minute.

**Cause.** Only a success could narrow the window.

**Fix.** So does a slow failure, unless a node has refused.

**Test.** `TestABackupEndsThoughItsLinkSlowsOnceItAsksForMuch`.

**Cost.** None.
