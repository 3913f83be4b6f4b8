# `once` recorded a killed program as a failure

**Found by** a tester of the fixes.

**How it showed.** An action ran a program with a timeout. The program took effect, hung and was killed, and Go and Node recorded a final failure.

**Cause.** Their errors for that name only the signal, and no timeout. Python had the same gap for a signal from elsewhere.

**Fix.** All three abandon the run if a signal ended the program, or if it exited with 129 to 159, by which a shell says the same of its child.
Java has no error for how a program ends. A tester of the clients then killed the worker of a `ProcessPoolExecutor`, so Python's `BrokenExecutor` abandons too.

**Test.** `TestOnceRecordsNoFailureOfAProgramThatASignalEnded`, `TestOnceRecordsNoFailureOfAPythonWorkerThatASignalEnded`.

**Cost.** A program that crashes before it has any effect, or that uses those codes for a failure, now needs a takeover.
