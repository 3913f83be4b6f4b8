# A watcher that was slower than the cluster was never told `complete`

**Found by** reading the feed, after a model-run test at the limits had seen a backup and a watch not end under flat-out load.

**How it showed.** A watcher took ten decisions a second while twenty were made. After ten minutes it had long had all those from before it began, and still no `complete`. So `--until-complete` would never end.

**The cause.** Its queue lapsed again and again, and each lapse began a new catch-up. Only a catch-up that came to its own end said `complete`.

**The fix.** The cursor already says which catch-up last read each group. Once that is none before some catch-up of this connection, the watcher is complete up to that one's start (`completeAcrossLapses`).

**The test.** `TestAWatcherThatIsSlowerThanTheClusterStillBecomesComplete`. **The cost.** None.

**The first report** no longer showed, even before this fix. Five nodes on twelve cores decided about 120,000 slots a second, and `backup --until-complete` ended within 5 s with 6.3 million.
A `watch` from the beginning never lapsed there, but had not ended after 80 s: the new decisions come first, and took about two thirds of what it could print.
