# The rig caused some of the misses that it reported

**Found by** the review of 0.1.0.

**How it showed.** With `--pin`, seeds that add a node missed deadlines, and passed with a core for each. `peak-replace` with TLS was
blamed for refusals by the node that it had removed. One run ended with "too many open files" and no report.

**Cause.** `--pin` counted only the first members, so a newcomer shared a core. Mending the faults at the end started every node that had
not left yet, the dead one included. Only the load's own connections were limited, and not those of the probes or to the proxy.

**Fix.** `--pin` counts the nodes that will join. A node that is down and leaving stays down. The probes and the proxy have a share of the process's files, and a request beyond it is recorded as unsent. If a fault still fails for want
of files, what was recorded is judged, and the run is inconclusive.

With TLS a removed node [now loses its links at once](removed-node-is-never-told.md), on purpose, and is no part of any majority. So with TLS, a node that has been
asked to leave owes only a refusal within 2 s. This is the one thing that the judge asks less than before. Without TLS it still owes every answer, and so do
the Go client and the proxy, which must turn to another node.

**Tests.** `TestARemovedNodeMayRefuseOnlyWithTLS`, `TestPinSetsACoreAsideForEachNodeThatWillJoin`, `TestADeadNodeThatWasReplacedIsNotStartedAgain`,
`TestARecorderWithFewFilesReportsThatItsRunIsInconclusive`.

**Cost.** With `--pin`, the load has one core fewer for each newcomer.
