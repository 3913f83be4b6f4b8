# The feed repeated one page for ever, and a stopped group held back the others

**Found by** model-run tests of the feed, the clients and the backup.

**How it showed.** A reader whose pages went to the nodes in turn, or came over 10 s apart, got the same 15 MiB each time. So did a package's `watch` under a rate limit.
While one group had no majority, a watch and a backup lacked decisions of the sound groups.

**Cause.** The cursor had one position in the order of groups. A catch-up stayed at the first group that it could not read. From change logs it moved the position only
after eight whole groups. And each new connection first gave all the news of the groups before the position, which moved nothing.

**Fix.** The cursor has bookmarks for each group, which most groups share. A catch-up goes round the groups in laps, passes over a stopped one, and goes on with the lap
on the next connection. It reads a group's names first and gives them in order, so one slot marks its place, as in a scan. That place comes with its decisions, before any pause
for a rate limit. A first page lasts until the cursor has moved, and is sent early rather than refused if memory is short.

A written cursor has at most eight sets of bookmarks. A group whose set is left out gets an older one, which only repeats decisions. The outer form is that of 0.2.0, with the oldest set for all groups,
so a watcher can go between old and new nodes in an upgrade.

| rejected | why |
|---|---|
| Places in the replicas' change logs | They end with a restart or another majority, and each decision would come once for each replica. |
| Scanning every group with a long backlog | It repeats all the group's old decisions. It is the last resort, after three connections that were too short to read the names. |
| Keeping feeds between polls for longer | It helps at one node only, and only up to some pause. |

**Found later,** by the simulator's reader of pages: a first page ended after 1.5 s because it held a `retired` line, which each new connection repeats. So a slow lap never came to `complete`.
The page now uses the caller's wait, up to 4 s (`TestAFirstPageUsesItsWaitToCatchUp`). Where a lap takes longer, a reader that changes nodes with each page got every decision, but [no `complete`](pages-were-never-complete.md).

**Tests.** `TestAFeedGetsPastABacklogOverShortConnectionsToEachNodeInTurn`, `TestAStoppedGroupHoldsBackNoOtherInAFeed`, `TestAFirstPageMovesTheCursorIfThatIsSlowOrMemoryIsShort`.
`TestPagesSkipNothingAndGetOnWhileGroupsStopAndDecide` draws slow consumers, short connections and stopped groups at random. `TestCursorsOfTheLastReleaseKeepTheirMeaning` has cursors that 0.2.0 wrote.

**Cost.** A cursor is longer while it catches up, and a first page may have 8 MiB and take 4 s. Each new connection reads the names of its group again, and so does one connection for each 8 MiB of them.
A node of 0.2.0 that is given a new cursor in the middle of a catch-up begins that again, and lists group 0.
