# One burst caused a checkpoint every second

**Found by** a model-run test of the store. It was never released.

**How it showed.** After one burst of 45 KB values, each node made a checkpoint every second until it was restarted, even when idle. No answer was wrong.

**Cause.** [The early checkpoint after a mark](salvage-of-a-damaged-vote.md) notes the first commit with a mark, and nothing cleared that note.

**Fix.** A checkpoint clears it as it takes over the young writes.

**Test.** `TestAMarkCausesOneCheckpoint`.

**Cost.** None.
