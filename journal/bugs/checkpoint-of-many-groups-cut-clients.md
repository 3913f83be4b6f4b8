# With 10,000 groups, each checkpoint made a node close its clients' connections

**Found by** a model-run test of the store.

**How it showed.** With 1.7 million slots and no fault, the nodes logged that memory was short, and refused a third of the planned peak.

**Cause.** A group of over 128 records has 14 kB of sums. A checkpoint held them three times: as they were, encoded for each group, and in the manifest. The server took that for its clients' memory.

**Fix.** A checkpoint keeps only the edits since it began, and undoes them for one group at a time while it writes the manifest. It copies a group's sums only after 256 edits, or before a retirement is taken out of them.
To drop only the manifest's copy was not enough: the heap still reached 614 MB.

**Test.** `TestACheckpointHoldsNoCopyOfTheSumsOfItsGroups`. `TestAManifestHasTheSumsOfItsCheckpointThoughWritesAndACutFollow` and `TestThePastIsEncodedAsItWasWhateverHasChangedSince` check the undoing.

**Cost.** A checkpoint hashes up to 256 records of each group a second time. The format is the same.
