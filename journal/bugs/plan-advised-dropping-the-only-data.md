# `recover plan` advised leaving out the only disks with data

**Found by** a model-run test of the operator's tools.

**How it showed.** Three empty nodes were started on the new cluster file before any `apply`. A further plan was refused with either file, and told the operator
to survey empty directories in place of the other two. That gave a cluster with none of 1,000 decisions.

**Cause.** A directory was judged by the cluster in its name, even if it held nothing. The advice did not look at which side had the records.

**Fix.** A directory with no record and no marker, whose node has joined no group, counts as empty whatever its name. One that joined an abandoned plan's cluster later
counts as part of that plan. No refusal gives up a directory: it names the cluster whose file will do, or says to recover both histories and import one into the other.

**Tests.** `TestAnEmptyNodeThatStartedBeforeApplyIsStillEmpty`, `TestNoRefusalGivesUpADirectoryWithRecords`.

**Cost.** None.
