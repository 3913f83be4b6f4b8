# The scrub lost a store that it could have mended

**Found by** a model-run test of [the scrub of the device](the-scrub-read-the-cache.md). No release had it.

**How it showed.** A sector of the manifest or of a log became unreadable on three idle nodes. The scrub met it, all three set their stores aside, and the cluster stopped. Memory had held everything.

**Cause.** The check read through the fuse, so the failed read stopped all writing before the checkpoint that was to mend it. It also dropped the good pages from the kernel's cache.

**Fix.** The check reads past the fuse, and keeps the cache. A checkpoint alone leaves a bad sector in a log, which the next start reads whole. So both logs are now overwritten, each after a checkpoint, as in an erasure.
Only wrong bytes after that count as damage.

**Test.** `TestTheScrubMendsABadSectorInALogOrTheManifest`.

**Cost.** Two checkpoints and a write of both logs, in a pass that finds a fault.
