# Each page of a scan read the ended change logs again

**How it showed.** About one simulated run in a few thousand ended with a feed that was not complete after a minute, with no fault at all. Its consumer asked another node for each page,
over links of 25 ms, and the run had drawn answers of one name each. It got on by two decisions in four seconds.

**The cause.** A group whose change logs do not reach back to the cursor is scanned, and that shows only once the logs have been read. The cursor said where the scan had got to, but not that it was a scan.
So each new connection spent 3.8 s of its 4 on the logs, and came to the same end.

**The fix.** A scan that is half done marks its group in the cursor, as one does that follows three short connections. `TestAScanGoesOnWithoutReadingTheEndedLogsAgain`.

**The run's other group** had logs that do reach back. Each page read all of the group's names again before it gave more, so a reader that never returned to one node crawled if those took most of a page's time.
Three connections that were too short for the names led to a scan, but one decision after them began that count anew. Now it begins anew only once a connection has given decisions for a quarter of the time that the names took.
So a reader either spends a fifth of its time on getting on, or goes on from its place by a scan. `TestPagesGetOnIfEachEndsJustAfterAChangeLogHasBeenRead`.

A place in the replicas' logs was [rejected before](feed-did-not-get-on.md). The scan's cost is that it repeats the group's older decisions, which the feed may do.
