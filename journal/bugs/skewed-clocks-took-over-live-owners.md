# With clocks that differed, `once` took over from live owners

**Found by** a model-run test on fifteen machines, whose clocks jumped.

**How it showed.** 20 of 30 actions ran twice, although their owners lived and the takeover time was 60 s.

**Cause.** Until its first beat, a claim was silent from the time of day that it stated, by another node's clock.

**Fix.** A claim's age is [how long some node has known of it](../silence.md), by that node's monotonic clock.

**Tests.** `TestNoTakeoverDependsOnTheClockOfTheNodeThatClaimed`, and the searches of package silence, whose keepers' clocks differ and jump.
On five real processes, four of whose clocks jumped by two hours and ten minutes in both directions, no live owner was taken over, and each dead one just as its lease ended.
A node that *starts* with a clock beyond 2157 gets no monotonic readings from Go, and is not covered.

**Cost.** Each claim is announced to its group, in one message to each node. If that is forgotten, the first rival waits for the whole takeover time.
