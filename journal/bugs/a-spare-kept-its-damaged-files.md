# A spare kept retired values in its damaged files

**Found by** a model-run review of erasing.

**How it showed.** A spare whose files were damaged was away while a span was retired. It kept those files for good.

**Cause.** A node compares its damaged files with its groups' markers, and a spare has no group.

**Fix** (`node/host/damage.go`). A spare removes them once a majority of each group has a full copy, as it already purges all its other files. A node that was removed keeps them.

**Test.** `TestASpareThatWasAwayRemovesDamagedFilesThatMayHoldRetiredRecords`.

**Cost.** A spare's damaged files go even if nothing is retired.
