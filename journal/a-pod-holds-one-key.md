# A pod holds one key

## The problem

The chart ran the nodes as one StatefulSet. Its pods share a template, and a template cannot name a Secret by the pod's ordinal. So each pod
was given all five nodes' keys, the administrator's and an observer's: seven Secrets. Two helper containers copied the right one to the node.
Whoever could `exec` into a helper, or was root on any of the five machines, owned the cluster.

Installed clusters had to keep their claims (`data-verdict-0`), their addresses (`verdict-0.verdict.NAMESPACE.svc`) and the certificates for those.

## The options

None of these was run on Kubernetes. They were judged by what the controllers are known to do.

| option | why not |
|---|---|
| `subPathExpr` on the shared volume | The machine still gets every key, and such a mount misses renewals. |
| Each pod reads its Secret from the API | The pods share a service account, so each may read all five. |
| cert-manager's CSI driver | Another thing to install, and no use with certificates made by hand. |
| A StatefulSet for each node | Its pod's host name would be `verdict-0-0`, which changes every address and certificate. |
| A Deployment for each node | It may set its host name. But an upgrade restarts all five at once. |
| **A ReplicaSet for each node** | It may set its host name, and leaves its pod alone when the template changes. Something else must then replace the pods. |

## The choice

ReplicaSets, and a job that evicts outdated pods. The eviction API keeps to the disruption budget, so the job is a loop of 25 lines with no idea of
Verdict. A StatefulSet's update ignored the budget, which is why each pod had a `preStop` hook, and an observer's key for it. Both are gone, as are
the helper containers and the command that copied keys. A pod has one Secret, and a change of members no longer restarts the other pods.

It costs these:

- `kubectl delete pod` no longer waits until the group can spare that node.
- The job may evict any pod of the namespace, since a role cannot name pods by label.
- A ReplicaSet may start a new pod before the old one has ended. The claim is `ReadWriteOnce` and the data directory is locked, so the new one waits.
- Commands need a pod of their own, `adminPod`. It is off by default, so that no machine holds the administrator's key for longer than a job runs.

The lasting counter moved from an `emptyDir` to a claim at the same time. An `emptyDir` ends with its pod, and volumes are only ever swapped between
pods, so the counter was gone whenever it was needed.
