# A release, and Kubernetes

Verdict could only be cloned, called itself "(devel)", and had twice changed its disk format and refused the data before.
Imitating a StatefulSet with processes had shown four traps: pods started in order never became ready, the mark was lost
with the pod, names clashed with ordinals, and cert-manager's files were refused.

## Where the mark goes

The mark is the rollback counter. It is safe only if nothing that restores the data restores it too, and if the node
never runs on while an old mark stands still somewhere.

| the mark is | a pod's volumes are restored | outcome |
|---|---|---|
| on a volume of its own | Backup tools restore a namespace's claims together, and the two agree. | **One restore decides a slot twice.** Kept as an option, for it spares a new pod its catch-up. |
| on the machine (`hostPath`) | A pod that moved left a mark behind, which vouches for a backup of that time if the pod returns. | Not built. |
| in the pod's memory | There is no mark, so the node catches up before it votes, as after a reboot. | The default. |

The argument for the default is that claims are exchanged only between pods, and the mark ends with the pod. So a mark is
only ever compared with the volume that it was written beside, and a new pod is never "current". The rules for a reboot
then apply unchanged, with their limits. Nothing in the core changed.

Three tests run the same story: a slot is decided on three pods, two of them stop, and the third is restored beside the
two that never knew. With both volumes restored, the slot that had said "capture" says "void". With the default, or with
only the data restored, all three refuse until a fourth is back, and then say "capture".

**Wrong guess: that the story was harmful as first written.** It stopped the pod to take the backup. The test that was
meant to decide twice then could not, so the other two had passed without testing the mark. A restart begins a new
incarnation, which the others remember, and they told the restored node that it was stale. The backup is now of a
running pod, as real ones are.

## Names and ordinals

| option | why not |
|---|---|
| A name apart from the pod's, found by its address | A pod that comes back meets the claim, the certificate and the address of a removed node. It also needs a new flag. |
| One StatefulSet for each node | Helm would update all of them at once. |
| Let names be used again | A repeated `node remove` could then hit another machine. |
| **Never use an ordinal again:** `spec.ordinals.start` | Chosen. Only the oldest node can be removed, but a dead one needs no removing. |

The cluster file is the chart's input, made once by the operator. A job that founded the cluster could run a second time.
The file gives the range of pods, so no count can disagree with it, and the cluster's id, which certificates must name.
So cert-manager needed only its file names accepted, and what a certificate has to prove is unchanged.

## Updates

A disruption budget does not bind a rolling update. With `Parallel`, and without the feature that counts unavailable
pods, the controller waits only for the pods that it has updated: it would delete pod 4 while 0 and 1 are down. A check
before the upgrade would miss failures during it. So each pod asks for itself, in a `preStop` hook, and votes meanwhile.
The imitated controller is that weakest one.

Sixteen callers raced for 11,888 slots through an install, an upgrade, a lost volume and three changes of size, with no
wrong answer. The longest wait in any step was 97 ms, in one run on a busy machine
(`go -C deploy/release test -v -run Install .`). The tests fail if the mark's default is turned round, the hook is
removed, or pods start in order.

## The release

GoReleaser is the convention, and was not tried: its images need a container engine or a base from a registry.
A script of 30 lines calls its packager, nFPM, and writes an image without a base through go-containerregistry. Two
builds of one commit gave the same checksums. The package was installed and purged by `dpkg` in a scratch root, without
systemd. Helm, Kubernetes and cert-manager are dependencies of `deploy/release` alone.

The version is a constant in the source, since a tag is missing from most builds. The commit comes from the linker, the
repository, or the version that `go install` made up.

## Fixtures

Each release leaves 52 KiB: the data and marks of three nodes, one stopped and two killed, and the bytes that a peer and
a Go client exchanged with the first. Comparing a whole conversation would pin timing and retries, which may change. So
the replay asks only for what must not: the hello, the answers about decided slots, and that every message is read.
Decoding and encoding again would miss two fields that swap places on both sides, so each kind of message also has a
sample with no two fields alike.

Six planted changes were each caught: two ballots swapped in a message, a slot and a key swapped in a client's call, two
tags swapped, another first byte for records' keys, and a raised disk format or peer protocol. The bodies of answers to
inquiries are not compared; the upgrade from a release's own commit, under load, covers those that status uses.
