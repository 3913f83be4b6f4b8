# Python's `once` recorded a cancellation as a failure

**Found by** a tester of the clients.

**How it showed.** The caller's task was cancelled. The action caught that, and later raised an error of its own, which was recorded for good.

**Cause.** Only the error was looked at. The other three clients also look at the caller's context.

**Fix.** The run is abandoned if the task has been asked to cancel since the action began.

**Test.** `TestPythonsOnceRecordsNoFailureOfAnActionWhoseTaskWasCancelled`.

**Cost.** Such a run needs a takeover. In Python 3.11 so does one whose `TaskGroup` fails, as another tester found: the group cancels its own task, and never takes that back.
To run every action in a task of its own would tell the two apart, but break actions that keep state by their task. Python 3.10 keeps no count of cancellations, so there nothing has changed.
