# A node in Kubernetes could read every node's key and an administrator's

**Found by** the review of 0.1.0.

**How it showed.** By reading the chart. One flaw that let a caller read a node's files would have given away the cluster.

**Cause.** A StatefulSet's pods have one template, which cannot name a Secret for each. And the hook that delays a stop ran as `admin`.

**Fix.** The keys are mounted only in two containers that listen on no port. They copy the pod's own to a volume in memory, which the node
can only read: once before it starts, and then whenever a file changes (`verdict node copy-keys`). The hook runs as `pod.observer`.
A `subPath` would have needed no copy, but it never shows a renewal or a revocation.

**Tests.** `TestANodesContainerHoldsOnlyItsOwnKeyAndFollowsItsChanges`, `TestWithoutCertManagerAnUpgradeAsksForTheSecretThatItLacks`.

At first a rollback to the chart of 0.1.0 took `pod.observer` out of the rights of running pods. Each hook would then wait out its ten minutes, and the
pod stop whether it was needed or not. So the rights are in a ConfigMap that Helm is told to keep (`TestAPodMayStillAskWhetherItCanStopDuringARollback`,
which plays Helm's part). An uninstall leaves that behind.

**Cost.** One more small container in each pod, and up to half a second until a change of rights is in force. Commands that administer need
`kubectl exec -c admin`. Without cert-manager an upgrade needs one more Secret. The chart no longer runs the image of 0.1.0.

**What remains.** The pod, and so its machine, is still given all the keys (`TestKnownIssueAPodHoldsKeysThatAreNotItsOwn`). To end that takes a StatefulSet for each node,
which an upgrade cannot make of the installed one and which has no rolling update; or a CSI driver that issues a key for each pod, which
every cluster would have to install. The administrator's key stays in `admin`, since it adds nothing to every node's.

**Since then.** [Each pod holds only its own key](../a-pod-holds-one-key.md).
