# A Java client stood still for ever

**Found by** a model-run test of the clients of release 0.4.0, which saw it twice. It then showed once more in a replay of that test, and in 5 of 42 runs with 1,800 watches on busy cores.

**How it showed.** No call of the client ended, not even at its deadline. A dump showed the client's thread asleep in its queue, with 1,801 callers waiting.

**Cause.** A watch without a timeout set its timer to the largest `long`. The JDK orders tasks by the difference of their times, which then overflows for a task whose time was read just before, on another thread. That task was put behind the timer, and later ones behind it.

**Fix.** No timer is set for more than 31 years. Python's and Node's timers are not kept in such a queue.

**Test.** `TestAJavaCallWithoutADeadlineHoldsUpNoOther`.

**Cost.** None.
