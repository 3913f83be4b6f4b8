# Parking before a reboot, and machines that are lost

## The problem

Thirty nodes in three zones were rebooted a zone at a time, while one machine was dead. The first zone stopped 33 of 200 groups until an operator vouched
for disks. After a loss of power, each machine that stayed dark cost three `vouch` commands. [No protocol can do better](bugs/waiting-after-reboots.md#why-no-protocol-can-do-better)
for a reboot that comes unannounced. But most reboots are announced.

## Parking

A parked disk has stopped voting, so a snapshot of it lacks nothing of its incarnation. The others only have to show that no later one has voted. The rule and its argument are in `replica/parking.go`.

| option | outcome |
|---|---|
| Each witness durably grants the parked incarnation one successor | Not built. Two claims of one count already tie, and the epoch is flushed before a page leaves. So parking needed one bit in the header, and nothing on the wire. |
| Keep the mark until the replica votes again | Unsafe: a snapshot from after the claim passes for parked. Now the planted bug `parking-outlasts-the-claim`, found in 2,073 runs. |
| Claim at the start, and drop the mark with the claim | Safe as far as we could reason, but a node that boots twice before its peers are up loses the mark. Not built. |
| **Claim only once three witnesses have answered** | Chosen. It costs one more round trip, and only a stop during that loses the mark. |
| Undo a drain by clearing the mark | Unsafe, since a snapshot may have been taken meanwhile: `parking-undone-without-a-claim`, 14,925 runs. |
| Two witnesses of four, or one of two in a group of three | Unsafe: 2,487 and 95 runs. With both witnesses a group of three gains nothing, so there a replica only pauses. |
| Copy from the witnesses, as a catch-up does | Not needed, and a group would wait for minutes of missed records. A probe is enough. The home ballot still waits for a real catch-up. |

With the rule, all groups decided again about 1 s after each zone's return.

A `vouch` at first took only two other seats, also for a parked disk. [That was unsafe](#a-vouch-for-a-parked-disk).

## What the checker could do

Our first scenario began with two parked machines and let them come back, vote and be put back. It passed, and so did a replica that ignored every later claim, in 400,000 runs.
There were two reasons. The trace is long, and every pull brought the missing record along, which hid the fault. The model now offers probes, and `--resumed` starts after the first return,
with as few witnesses as the code under test accepts. That bug then showed in 945 runs, and the proof by cases ends in some seconds.

With a moving seat besides, it took 22,766 cases and 11 minutes. Two searches at five replicas did not end in two to five minutes on a crowded machine: from before the first return, and with a spare machine.

The lemma that a disk is behind until it has caught up broke twice, and both times the lemma was at fault. A replica may catch up, park and claim again within one flush.

## Lost machines

| option | outcome |
|---|---|
| Record the loss in the map | The control group may be among those that wait. Not built. |
| Tell each replica only not to wait | The old disk would still count if it came back. Not built. |
| **A last incarnation, which nobody holds** | Chosen. Epochs already spread, fence and are stored, so a returning disk retires at its first message. |

An empty stand-in can later vote under the old name, and a lost node cannot. That is the price of "never again" without a machine to make the claim.
Nodes also keep the set of lost ids, and tell it to each node that connects. Healing needs it, and so does a claim of the lost node that turns up later.
With 49 of 50 machines back from a loss of power, every group decided 0.1 s after the command had returned.

## The command

A drain is announced at every named node, checked again, and only then carried out. So the control group still votes while it records the maintenance, and two commands cannot both overlook each other.

Our first version sent both steps to a node that was down, under `--force`. They waited in the link, and drained the node just after its boot. The simulator found that in 2 of 7,400 seeds that drew many drains.
Now only a node that has answered the announcement is told to park, and it obeys only in the process that answered.

## At a shutdown

The unit asks `systemctl is-system-running` in `ExecStop`, and sends `SIGUSR1` if the machine is stopping. A signal needs no credential, and no route that a local user could call.
A second unit, ordered before `shutdown.target`, would have been one more file to install and enable. The test runs the unit's line against a stand-in for `systemctl`; no real shutdown was tried.

## A second reading

A model that had not written the code read the rules and the code around them, and ran the commands on three to eight processes: with TLS, on data of `d01b7dfa`,
and with lists of nodes in CRLF, UTF-16, with a BOM, a duplicate or nothing. It found no new wrong answer. What it found in healing is [there](healing.md#a-second-reading).

| suspicion | outcome |
|---|---|
| A snapshot has the mark, and a loss of power takes it from the disk | Safe. The reboot claims the next count, so the parked one never votes again. |
| A parked witness is put back, and forgets the claim that it witnessed | Safe. Its own three witnesses include one that has that claim, or its new claim ends the epoch in which it was counted. |
| A lost disk returns, and serves as a witness | Safe. Its page counts only in the epoch that has the loss, and a disk that has heard of that says that it is behind. |
| The seat moves on while the snapshot waits | Safe. Three of the other four have flushed the new holder's claim. |
| A learner is drained together with a voter of its group | **A fault.** The check took the learner for stopped. But a drained node still claims its seat, which ends the old holder's vote, and then parks. Such a drain is now refused if the group needs that vote. |
| A drained node returns by a `vouch`, and then two machines are put back | **A slot is decided twice,** in ten runs of ten. |

The ladder keeps parking apart from most other settings. Eight searches of random schedules at five replicas, of 70 s each, mixed it with a change of homes, seals, retirements,
spare machines, vouches, exports, tables and crossing moves. They found nothing, which is no proof.

## A vouch for a parked disk

Say that d and e are drained, and vouched for while a and b are away. They decide with c. Then d and e are put back, and c is away.
The four disks in reach are the very ones of a planned reboot beside a dead c, which has to go on. So we listed this among the things that no protocol can mend.

That was a wrong guess. The vouch was truthful and only two disks had forgotten, and `d01b7dfa`, which waits for c, was safe. Parking had weakened promise 1.
The last state cannot be told apart, but the vouch that leads to it can be refused.

| option | outcome |
|---|---|
| Count no rebooted disk as a witness | Not built. A zone that reboots beside a dead machine would stop again. |
| Refuse every vouch for a parked disk | Not built. A drain that meets two dead machines would cost a recovery. |
| **Let the vouch wait until at most one seat is missing** | Chosen. A seat that is declared lost or emptied is not missing, and is no witness later. So two dead machines cost one more command. |

The mark goes with the next claim, which two seats may never hear of. So a second bit, `Unwitnessed`, stays until the seat votes again, and a new holder inherits it.
The checker proves the case above in 5 s, and finds the old rule as the planted bug `vouch-hides-from-a-parked-snapshot`. It first missed that bug, since its snapshot
of e was the last parked one, which had d's claim. With `--vouches` it now takes the first. A spent mark, a lost seat and a new holder have only stories.
