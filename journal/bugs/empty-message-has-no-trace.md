# A violation with an empty message had no trace

**Found by** the review of 0.1.0.

**How it showed.** The trace did not parse back, which breaks promise 5. Nor did one with an empty event, or a message
with a line break or a space at its end.

**Cause.** Text was written into its line as it was.

**Fix.** Text that would not come back is written as a Go string. Other traces are unchanged.

**Test.** `TestEveryMessageAndEventHasATrace`.

**Cost.** None.
