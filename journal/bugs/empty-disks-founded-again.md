# Empty disks founded a cluster that had run

**Found by** the review of 0.1.0.

**How it showed.** Five machines rebooted with their volumes unmounted, formed the cluster again, and gave a second `201`.
That took only the default flags, the shipped unit or the chart.

**Cause.** The rollback counter was the only sign of an earlier run, and by default it is in memory.

**Fix,** from both sides.

- A lasting counter on the machine's own disk (`store/lasting.go`). It is written in the background, so that this disk never delays a
  vote, and can therefore only show a store to be old.
- A cluster file founds a cluster for two hours (`topology/founding.go`). The time is in the cluster's id. A key of its own would be refused by
  0.1.0, in a file and from a peer, and a comment is lost by whatever rewrites the file.

A file of 0.1.0 has no time, and may be minutes old, so it goes by its time of modification. The chart and `verdict node map` add a line
that stops it. The chart keeps the lasting counter in an `emptyDir` on disk: a StatefulSet cannot be given another claim by an upgrade.

**Tests.** `TestFiveMachinesThatRebootWithoutTheirVolumesFoundNothing`, `TestNewMachinesWithAnOldClusterFileWaitForAnOperator`, and
the like for the chart's pods. The simulator draws both faults, and finds `lasting-counter-ignored` and `old-file-founds-again`.

**Cost.** A file of 48 bytes outside the data directory, written at most twenty times a second. A late first start needs a new `init` or `accept-loss`.
So does a first start by a clock that is two hours ahead or a day behind. An id has 64 random bits, not 128.
