# A node that started with its clock beyond 2157 hung once that was corrected

**Found by** a model-run test with real processes whose clocks were moved.

**How it showed.** Calls got neither an answer nor a refusal in 10 s.

**Cause.** After 2157, Go's `time.Now` has no monotonic reading. All that counted from the node's start fell by 138 years at the correction.

**Fix.** `verdict serve` refuses to start with such a clock, and says so.

**Tests.** `TestANodeDoesNotStartWithAClockThatCannotMeasure`.

**Cost.** None. A clock that passes 2157 while the node runs is not noticed.
