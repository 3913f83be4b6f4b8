# A salvage of large values took 1.5 GiB

**Found by** the review of 0.1.0.

**How it showed.** Three nodes salvaged 12,000 values of 64 KiB. Each took over 1 GiB, and kept logs of hundreds of MiB.

**Cause.** Each record counted as 256 bytes of backlog whatever its size, so one commit took 4,096 values.

**Fix.** It counts with its size (`node/repair.go`).

**Test.** `TestASalvageOfLargeValuesIsFlushedInSmallCommits`.

**Cost.** More and smaller flushes during a salvage.
