# A watch from now skipped decisions, or gave all the old ones

**Found by** model-run tests of the clients and of the feed.

**How it showed.** A node froze a second after it had begun a package's feed: Python, Node and Java each skipped 13 of 20 decisions.
With one node of five cut off, 6 to 9 of 30 runs of `verdict watch --from-now` printed all 1,000 old decisions.

**Cause.** An empty first page was held for the whole wait, so the client had no cursor, and asked the next node for a later "now".
And "now" was the hub's oldest point, with whatever bookmarks that had. At a cut-off node it had one, and beside a stopped group it was as old as the outage.

**Fix.** The first page goes out with the first cursor. That cursor has the newest bookmarks, and later ones never fall behind it.
A node that hears a majority of no group answers 503 at once. Decisions that were pushed before the first cursor are fetched again, and no longer dropped.

To wait for a majority of every group was rejected: one stopped group would keep every watcher from starting, and each would miss what the other groups decide meanwhile.
So a node that hears a minority of the nodes, but a majority of some group, waits 1.4 s, in which the Go client asks three others, and then begins.

**Not mended.** A group that has no majority at the start gives its old decisions when it returns. A cursor has no way to say "from now" for one group.

**Tests.** `TestTheFirstPageFromNowComesWithTheFirstCursor`, `TestAMinorityGivesNoCursorOfNow`, `TestNowIsNotWhereAStuckHubStands`.
`TestAFeedFromNowBeginsBesideStoppedGroups` guards against the rejected fix.

**Cost.** One more request at the start of a polled feed. No watch from now begins while every group is stopped.
