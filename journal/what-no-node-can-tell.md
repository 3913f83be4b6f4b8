# What no node can tell

Two runs that look the same to every node in reach get the same answer. Each case below has an honest twin that is owed an answer.

**A majority put back block for block, to a moment after the others last heard from them.** An earlier snapshot is [disproved by stamps](stamps.md). In one run, d and e go away, and then a, b and c lose power, and return. In the other they go on, decide a slot, and are
put back to that moment: the same bytes, inodes, devices and counters. All five hold the same in both. The first run is owed a decision for that slot, so the second gets one too.
Only storage that is never put back tells them apart, which is what `--sync-rollback-counter` on such a device is. Four or five put back are no different.

**Files written over in place, after a kill.** A tool that writes each file's bytes back and truncates none leaves every inode and length as they were at the moment
of the backup, and `chown` then covers the times. Only a name can show that, and [one changes every ten seconds](bugs/restored-in-place.md). Within those, only the lasting counter can tell.

**Disks that drop a confirmed flush** are put back by each loss of power, to a moment that they choose.

**A snapshot of memory.** A node that is resumed from one is, to itself, a node that was frozen. With two others that have been away since before the snapshot, it is a
majority that was frozen or cut off, and is owed an answer. A clone that keeps its inodes, serial numbers and synced counter is the same case.

**New machines with a new file.** Five empty machines and a file of ten minutes ago are a first start, which must need no operator. Whether five other machines
ran with that file is not among the things that they can see. A file of 0.1.0 that has just been written may equally have come from its `init`.

**A node that lies** can tell each of two majorities that share only itself that it voted with them. Quorums must then share two nodes, which takes four of
five, and two failures would stop a group.

**A plan that is applied again to a machine that was put back whole.** Of a, b and c, only a has records. In one run a and c take the plan and start, and b is late: they owe answers.
In the other, a and b have decided a slot first, and a was then put back and given the plan again. Nodes a and c hold the same in both. To wait for every planned node would mend that, but
one machine that dies after `apply` would then stop every recovery. Like `vouch`, `apply` is an operator's statement that a disk is current.

**Plain HTTP after a recovery.** A request with no `Verdict-Cluster` is the same bytes whether its caller knows of the recovery or not, and such requests must work.
