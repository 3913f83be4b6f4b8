# A restore that went on in shares waited for ever

**Found by:** a model-run test of backups.

**How it showed.** Share 2 exited 1 for a false reason, and share 1 waited for it.

**Cause.** It took the mark of a stopped run for that of share 1.

**Fix.** It waits, and says for what, until the mark has changed or is its own.

**Test.** `TestNoShareJoinsARunThatHasNoneButEachWaitsForTheNext`.

**Cost.** A share with other options that starts after the first now waits with that advice, where it exited.
