# Appends competed with their own hedges on slow disks

**Found by** a model-run test of the nodes.

**How it showed.** On five sound nodes 100 ms apart, with flushes of 100 ms, 13% of the appends to one chain got `503`.

**Cause.** An append went to a second sequencer after 500 ms, which a sound one needs there. Sequencers then competed for every batch.

**Fix.** The wait is sixteen times what a phase takes, if that is longer. A sequencer that falls silent, or whose link breaks, is still left at once. Eight and twelve were too few: at 100 ms an append that waited for one round took over 1.25 s.

**Test.** `TestAppendsOverLongLinksAreNotHedged`. **Cost.** On slow disks a sequencer that answers its echoes and nothing else is left later.
