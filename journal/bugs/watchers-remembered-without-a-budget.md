# Watchers that caught up took memory that nothing counted

**Found by** a model-run review of the feed's budgets.

**How it showed.** In a test, 50 watchers that stood still within a backlog held 102 MiB, and had reserved 3.

**Cause.** While it catches up, a watcher remembers up to twice 65,536 names, so as not to be given them again. No budget counted them.

**Fix.** All of a node's watchers share 32 MiB for that. Beyond it, each remembers only its last 256 to 512 names. To forget a name can only repeat a decision.

**Test.** `TestWatchersThatCatchUpShareTheMemoryForNames`.

**Cost.** With more than eight watchers in large backlogs at one node, some get more repeats.
