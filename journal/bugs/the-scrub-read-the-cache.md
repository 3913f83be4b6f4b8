# The scrub read the kernel's cache

**Found by** a model-run test of the store.

**How it showed.** A bit that flipped on the device went unseen in a store that fitted into memory. Three nodes got one each, minutes apart, and after one loss of power all three were damaged at once.

**Cause.** The scrub made ordinary reads, which also kept the tables cached. It never read the manifest or the logs.

**Fix.** It reads with `O_DIRECT` (`store/failstop/direct.go`). Dropping the cached pages was proposed, but would send look-ups, and writes of the log, to the device; that is only the fallback.
A pass also checks the manifest, the commits since, and the logs' end markers. Memory has all that the first two hold, so a checkpoint mends them. What is still wrong after that is damage.

**Tests.** `TestTheScrubFindsRotBeneathTheKernelsCache`, which needs root, and `TestTheScrubMendsRotInTheLogAndTheManifest`.

**Cost.** A store that fits into memory now reads its device as a larger one always did: up to 1 MiB a second, and 32 MiB a second for its newest 2 GiB after a start.
