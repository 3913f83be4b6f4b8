# Small files pushed a scan off the change log

**Found by** the simulator's seed 1243, which had failed now and then before.

**How it showed.** A learner never caught up. Its scan began again every five seconds, just before its end, although only 30 changes had come since.

**Cause.** A small file of the log counts as 256 changes, so that restarts do not pile such files up. That count also decided whether a scan was too far behind to be worth its file. So four checkpoints ended any scan of a small store.
With the shipped sizes, that takes several small checkpoints during one scan.

**Fix.** For a file that is being read, the changes that really follow it decide.

**Test.** `TestSmallFilesDoNotPushOutOneThatAScanIsReading`. The seed itself shows little: any change of the code draws it anew, and eight variants of it passed with the fix and without.

**Cost.** While a scan lasts, a few more small files are kept.
