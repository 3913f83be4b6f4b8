# A restore and a backup gave up at a 429 that they had caused

**Found by:** a model-run test of backups.

**How it showed.** A restore of 600 MB through one endpoint, or three shares of a backup, exited 1 on an idle cluster.

**Cause.** Every status below 500 was final, and a restore sized its window by the map alone.

**Fix.** The commands ask again after 429. A restore has at most seven loads under way for each endpoint.

**Test.** `TestAnOverloadedNodeIsAskedAgain`.

**Cost.** A command that meets only 429 now ends after its timeout, as unavailable.
