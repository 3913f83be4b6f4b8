# CI passed tests that had not run

**Found by** a model-run review of the design.

**How it showed.** A job whose only test lacked its cores or its memory ended as "0 passed, 0 failed, 1 skipped", and `.ci/run` exited 0. Four known issues of late answers also excused a node that never caught up, and a recorder that was cut short.

**Cause.** One word, *inconclusive*, stood both for a stall and for a test that never began. The scenes excused every promise about time, and bounded only four.

**Fix.** A job or a test that cannot run is `NOT RUN`, which fails the run on any machine. A stall makes a job *excused*, and the summary counts those. The scenes excuse only the deadlines that their ceilings bound, unless the machine stalled.

**Test.** `TestWhatDidNotRunFailsTheRunAndAStallDoesNot`.

**Cost.** A machine with fewer than 16 cores must name the jobs that fit it.
