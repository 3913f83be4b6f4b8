# Each page of a scan read the ended change logs again

**How it showed.** About one simulated run in a few thousand ended with a feed that was not complete after a minute, with no fault at all. Its consumer asked another node for each page,
over links of 25 ms, and the run had drawn answers of one name each. It got on by two decisions in four seconds.

**The cause.** A group whose change logs do not reach back to the cursor is scanned, and that shows only once the logs have been read. The cursor said where the scan had got to, but not that it was a scan.
So each new connection spent 3.8 s of its 4 on the logs, and came to the same end.

**The fix.** A scan that is half done marks its group in the cursor, as one does that follows three short connections. `TestAScanGoesOnWithoutReadingTheEndedLogsAgain`.

**What remains.** That run still fails, on its other group, whose logs do reach back. Each page reads all of the group's names again before it gives more, so a reader that never returns to one node is slow
if those take most of 4 s. With real pages that needs millions of names in one group. A scan in its place would read the whole group, which is dearer still.
