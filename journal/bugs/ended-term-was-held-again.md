# A term that was over was held again after restarts

**Found by** a model-run review of the design.

**How it showed.** Observers had been told `held=false`, and the token had got `409`. After a rolling restart the term was held for another lease, and could be renewed.

**Cause.** The end of a term was derived each time from beats in memory.

**Fix.** The end is appended before anybody is told of it. It is the entry of a resignation, so nodes of 0.4.0 read it rightly.

**Tests.** `TestATermThatIsOverStaysSoThroughRestarts`, and the search `forgetting`.

**Cost.** The first look at a lapsed term writes an entry, even if its caller may only read.
