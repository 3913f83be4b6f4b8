# Backup and restore by tables

**A backup begins with a sorted table of each group, read from a majority. A restore writes those to the replicas' disks, with no ballot.**

## The problem

The [first backup](continuous-backup.md) took everything from the feed, one group after another and as JSON, at about 200,000 slots a second. A restore proposed each slot,
at 50,000 a second in all. For 25 billion slots that is over a day, and almost six. A resumed restore first verified everything again.

## Options

Only the last of each was built.

| to save | why not, or why |
|---|---|
| Nodes upload their own table files | Every node would hold keys to the archive, and a folder on the operator's machine would stop working. The files mix groups, and hold votes. |
| One replica's shipment | It may lack a decision that a client was told, or hold only a vote for it. |
| The shipments of a majority, all stored | Three times the bytes, and a vote can only be resolved while the cluster runs. |
| **A node merges the encoded records of a majority** | Nearly all are equal, and are only compared. The rest are read, as in a listing. |

| to restore | why not, or why |
|---|---|
| Write the stores while the nodes are stopped | It needs access to every machine, and a second way to found a cluster. |
| Load one replica, and let the others copy | A replica that votes copies by pages, at 140,000 a second. |
| **Each replica ingests the same table while it votes** | The core does not change. To it the range is unreadable for a moment, and then holds decisions. |

## Why nothing is lost

The backup makes a cursor "from now" durable, and only then reads the tables. So a decision is in its table, or follows that cursor. A table leaves out a retired slot only if
a whole majority has the marker, and only a watch that began after the last table may state a time. That watch has therefore given the marker.

A decision without a ballot is safe only if nothing else can be chosen for its slot. Clients are shut out, and imports are refused while the map says that tables are loading.
Earlier imports and seals are found by reading a majority first, and those slots are proposed instead. A load counts once a majority has it, by attestations that are taken after the write.

That first design left a window. An import that was under way as the tables began, or that came to a node with a stale map, could win at three replicas while the other two took the table. So could a seal.
To wait for every node's imports to end would let one dead node stop a restore, and a timer proves nothing. So an import into a closed cluster now first *claims* its slots in the control group, and then reads the latest map.
A load has that map first, then reads the claims, and proposes whatever is claimed. A claim is of one of 16,384 classes of names. Whole groups would send 125 million slots through Paxos for one settled conflict,
and single names would double what the segments cost. A seal claims all classes. Ten rounds of a real import against a real load did not hit the window, so the tests hold an import at that point instead.

A command that is stopped leaves its last loads at a minority. The next run repeats them, so it must have the same tables, and any others are refused. An older backup would leave those slots open at the majority.
A second reading found four more ways to leave a load there:

| the way | what closes it |
|---|---|
| The piece is damaged afterwards, and `--accept-damage` leaves it out. | That is refused. To refuse after every earlier run was simpler, but damage is only found by loading, so the flag would always have needed a new cluster. A run that meets damage now lets its loads end, and marks the tables as at rest if no other run can have left any. |
| A run that was still verifying overwrites the mark of one that began later. | A request that changes the mark must name the one that it replaces. |
| A claim is decided too late, and the next run proposes the slot. The one replica that has it answers at once. | The first load fixes the claims that all loads heed. |
| An import's retirement, which ends as a seal if it finds a decision, made no claim. | It claims. The claim lapses once the names are retired, so a restore's own retirements do not slow it. |

A third reading found a fifth. A plain retirement seals without a claim, and retires nothing until every group has sealed. While one group was stopped, two replicas sealed a slot that an interrupted load had brought to the third.
The next run proposed it there, was answered at once, and ended. The opened cluster said *sealed*, and later gave the decision. To refuse retirements would stop a resumed restore, which gives its own.
So the tables' mark stays until no retirement is under way. A retention rule's steps are in no ledger, and could be cut short in the same place, so they wait for the opening.
And an opening proposed its gap fillers without a claim, and went on if a further restore overtook it. It now claims like an import.
An import of release 0.3.0 made no claim either. Its vote at one replica, and an interrupted load at another, could have had the next run propose the slot and be answered at once. We found that by reading, and did not play it.
A cluster that is upgraded while it is closed now claims every class first. Its restores therefore stay as slow as they were in that release.
In 59 runs on real processes, with kills, freezes, two commands at once, seals and retirements amid the tables, no answer was wrong. None of those runs could have stalled a retirement for long enough.

A recovery forgets the mark, which is safe: no replica votes until it has merged every surviving disk.

Replicas do not copy from each other during the loading. Each would see its peers a table ahead, and fill that range by pages.

## Another number of groups

A slot keeps its hash modulo the greatest common divisor of the two numbers. The command merges the old tables of one such remainder, and deals the slots out in order.
So every new group still gets one sorted stream. To split each table by itself would have left a group with hundreds of overlapping runs, which are never merged.
Shares divide the new groups, so with coprime numbers each copy of the command reads all tables.

## A bucket, and a public key

A bucket has no lock and no rename. A segment's name therefore no longer has its checksum, but a hash of the segment that it follows, and the checksum is at its end. Two writers ask for the same name, and one gets it.
A claim before each segment was the alternative, but after a crash nobody could tell whether the claimant still ran.

The writer has no private key, and must still resume and merge. Headers stay readable, and the parts of them that name slots are encrypted by themselves. A cursor could name the slot
at which a catch-up stood, so such places are dropped from it. For the same reason a table is resumed as a whole: its place would be a name.

Only post-quantum keys are taken. We first took age's classic ones too, but it has deprecated them for files that must stay secret for years. That costs some 1.6 KB for each piece, and an `age-keygen` newer than Debian's.

## Figures

`BenchmarkTables` in `test/`, with TLS, 20 groups and one copy of the command for each set of five nodes, and no other load. These are single runs on one quiet machine
(AMD EPYC, 32 cores), whose one disk all nodes and the folder shared. The sources were in the page cache. A full record has 95 bytes, and a tiny one 15.

| records a node | sets | cores a node | million saved a second | restored | the command's µs for each: saving; restoring |
|---|--:|--:|--:|--:|---|
| 100 million tiny | 1 | 4 | 17.6 | 4.3 | 0.38; 0.17 |
| 15 million full | 1 | 4 | 4.8 | **0.89** | 1.53; 0.65 |
| 15 million tiny, into 21 groups | 1 | 4 | 13.4 | 2.6 | 0.39; 0.24 |
| 15 million tiny | 1 | 2 | 9.2 | 2.4 | 0.38; 0.19 |
| 15 million tiny | 2 | 2 | 11.3 | 3.5 | 0.44; 0.21 |

The goal was a million a second for each set. The restore of full records misses it. Its five nodes then write 420 MB a second to the one disk, which is the likely limit, but we did not show that.
A second set added 44% to the restore and 23% to the backup. Separate machines, a bucket's speed and the cost to callers were not measured. A full record took 39 bytes in the backup.

## Tests

In a quarter of its seeds the simulator backs up through the faults, and restores into a cluster of another shape, with faults again. Four planted bugs were each found:
a table that overwrites held records (seed 18), a load that ends at one replica (40), a resumed restore that skips one decision (128), and a table that leaves votes out (568).

**A wrong guess:** that large requests could all be sent at once. In the simulator a load that took longer than its timeout was sent again for ever. An operator's slow link would do the same, so the number and size of
the requests now begin small, and follow their duration.

## What is left

An interrupted `--accept-damage` of a damaged table needs a new cluster. To go on, it would have to show that the damage has not grown.

Segments are still restored through Paxos. They are in no order, so as tables they would overlap everything. A backup that has run since the cluster was empty therefore gains nothing, and the manual says to begin a new one regularly.
The command could do that by itself, with a second set of tables in the same folder. A resumed restore also still reads the segments that it has loaded, for their logs of `once`, though it does not parse them.

## A claim of which a restore has a part

The feed and an export read each group by itself. So a claim from after the stated time can come back with some of its names. Its retry completes it, unless a rival has taken one of the others first.

| option | why it was not built |
|---|---|
| Complete it. | No record lists a claim's names, and its id is a hash that includes its key. A list could take 500 KiB. |
| Drop every claim from after the stated time. | While one group is stopped that time stands still, so hours of whole claims would be free to win again. |
| Count the names in each win, and drop a claim that lacks some. | A whole claim lacks some too once one of its names is retired, and must keep the others. So it also needs a sure sign that the claim is later than the stated time, which no segment gives. It would also free names that were paid for. |

The last [was built later](bugs/restore-had-a-part-of-a-claim.md), with a sign that needs no time.
