# The warnings for operators that stay

The manual warns of some harms that default settings allow. We went through those that concern operators, to make the default safe or to refuse wherever a node can tell.
Two could be refused: [a first watermark from wrong clocks](bugs/a-first-watermark-trusted-two-clocks.md), and [a long rule beneath a short one](bugs/a-long-rule-protected-nothing.md). The rest were judged by reading, and no fix was built.

| warning | why it stays |
|---|---|
| A ZFS rollback, an LVM merge or a clone is not seen as a copy | To refuse those file systems would protect nobody from the same rollback of ext4 by a hypervisor, and would stop sound clusters at an upgrade. The counters and stamps guard all of them, up to [what no node can tell](what-no-node-can-tell.md). |
| A mistaken `vouch` can decide a slot twice, unseen | The command is the statement that no node can check. The vote that is left [looks like that of any proposal that lost](bugs/withdrawn-decision-after-settle.md#what-no-protocol-can-mend), so a list of suspects could only advise, and to refuse them would stop slots that were decided once. |
| A win of 0.1.0 can go to an identity that is named like its key | [The two records are the same bytes](bugs/plain-key-passed-for-an-identitys.md). An administrator's statement in the map needs a default. One that refuses takes the `201` from every old winner until somebody acts, and the other changes nothing. |
| `retire batch/1` also deletes `batch/10` | A prefix is bytes in every command and right. A caller who means `batch/1`, `batch/10` and so on sends the same request, and the command shows what it covers before it asks. |
| `2027/01/12-x` counts as a date | It is one, for a caller who meant it so. |
| A mistyped `--data` on a majority stops its groups | The contract lets a node start on an empty directory with the same line. It then does not vote, the log names the flag, and the right path brings everything back. |
| `helm rollback` across a change of size deletes a member's pod | Helm renders no template for a rollback, so the chart's check does not run. A hook could refuse it, but we have no cluster on which to test one. |
| `bootstrap` founds a cluster again on all-new machines | [Every input equals the first founding's](founding.md#what-remains). |

## Two stops that stay

**A founder that is lost before its groups form.** Such a group has decided nothing, so the cure is `verdict init` again, and an export if callers came before `bootstrap` had ended.
We believe that a group could safely form without a seat that is declared lost: any earlier decision would need a majority to have forgotten. But that changes the rule that a group forms only once, the record of `bootstrap`,
and the model, which keeps founding and lost machines apart. We did not try it.

**A new holder that dies just after its claim.** [The small cure gave two winners](leads-in-the-core.md#passing-over-a-dead-new-holder), and the sound one needs a second former holder in every header and page, which 0.4.0 would drop during an upgrade. We did not try again.
