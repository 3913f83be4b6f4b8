# Founding a cluster once

## The problem

Five empty disks look the same whether their cluster is new or has lost everything. The nodes guessed, by three rules: a lasting counter on each
machine, a cluster file that was good for two hours after `verdict init`, and asking a node's other groups whether they remembered it.
Five new machines within those two hours passed all three. On real processes they founded the cluster again under the same id, and a pinned caller
won slots that were decided. That is what making pods and volumes anew does, and the first two hours are when people do it most.

No rule inside the nodes can mend that, since nothing that they have differs between the two cases. The difference has to be kept outside them.

## The options

| option | why not |
|---|---|
| A flag of `serve` for the first start | It stays in the unit or the chart, and then founds on every empty disk. |
| A command that says "found now" | A job that is repeated, or a request that arrives late, says it to the next disks too. |
| That command, with a "done" file written afterwards | A kill between the founding and the file leaves a used cluster and no file. |
| That command, with the file written first | A kill after the file leaves a cluster that can never be founded. |
| **A command that records the disks first, and permits only those** | Chosen. A rerun is safe at every point, and can finish. |

The argument is at the top of `replica/founding.go`.

**What names a disk.** A blank replica's incarnation would have done, with no new state. But the record would then have five entries for each group, and would rest on
when a replica claims. A random number in the store is one entry for each node.

**The permit is not stored.** So disks that are all put back to a time before they joined form nothing, once the record says that the groups have formed.

**The record is named after the cluster's id,** not after the cluster file. People run `verdict init > cluster.yaml` twice in one directory.

**In the chart** the record is a ConfigMap that the job makes. A volume would be deleted along with the nodes' volumes. One that Helm rendered would
be emptied by a forced upgrade. The job is no hook: with `--wait`, Helm runs a post-install hook only once the pods are ready, which they are not before it has run.
A release from an earlier chart has run and has no record, so there the job only records.

## What it costs

| on a busy machine | |
|---|---|
| five nodes and 200 groups, on three cores | all are ready 0.33 s after the command begins (three runs) |
| a node of those while it waits | 2% of a core |
| `verdict dev --nodes 1000`, with the data in memory | 6.2 s until all have started and are recorded, and 2.6 s more until all are ready (one run). A rerun takes 0.24 s |

## What went

The clock, the time inside the cluster's id, the line in the cluster file, and the rule that asked other groups. That rule was the last user of "gone", a seat that no replica
had reached for 3 s. So the core no longer hears of any timeout, and a page no longer says whom its sender reaches.

## What remains

The command marks all that it is given: the cluster file, the directory of the credential, and its user's state directory. It founds the cluster again only if every node's machine is new, the record is gone, and none of those marks
is in sight. Its every input is then what it was at the first founding. Three other ideas fail:

- **An id derived from the founders' disks.** `init` prints the id before there are disks, and clients and certificates are pinned to that one. A second id that clients learned would not protect a client that starts afresh.
- **The age of the cluster file.** A first founding may come weeks after `init`, and a second one ten minutes after it.
- **A ticket that `init` leaves and `bootstrap` uses up.** The two may run on different machines, and a ticket that is copied along is as old as the file.

A node that loses its disk between the record and the forming of its groups ends that cluster. It needs a new `verdict init`.

## Wrong guesses

- **That the checker would finish a search in which three machines are replaced.** Nothing forms in it, so it looked small. It had 50,000 states after 8 s and was far from
  its end, since each new machine may catch up from those that are left. Both rungs are sampled. They find the two planted bugs in 20 and 25 steps.
