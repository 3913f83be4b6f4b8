# Copying what was missed

**Replicas compute which records differ, from an invertible Bloom lookup table of each group.** This entry calls that table
a *sketch*. It came on top of a [log of changes](#the-first-design-a-log-of-changes), which remains for larger differences.
Later entries tell how replicas [compare under load](comparing-under-load.md), and what [replaced the budgets for waste](shipping-tables.md).

## The problem

After an outage, catching up should cost what was missed. In [the first design](#the-first-design-a-log-of-changes), each replica kept
a log of the slots that it had changed, and a *digest*: one hash of all its records. A replica that copies (the
*caller*) followed the log of another (the *source*) from a saved position, its *cursor*, and could skip to the log's
end, or *head*, only if the two digests were equal. So it copied all that had been written since the two last held
*exactly* the same, which under full load (a *flood*) is never. A node copied 350,000 records for 30,000 missed. On
[fifty machines](fifty-machines.md) a repair scanned 5 million to find 6,545, and a restart copied 7 million.

## Options

Only the last was built. The others were counted on paper.

| | why not, or why |
|---|---|
| Digests of ranges of names, which we had planned | Names come in no order. The 150 records that a group of 25,000 misses in ten seconds spoil a third of its ranges of 64, and ranges that fine cost memory for every slot. |
| Digests of ranges of time | A decision carries its time, so what was missed is one range. But nothing leads from a time to its slots, least of all on a disk that was filled by a scan. |
| A digest for each bucket of names, rewound along the log | It fails for any bucket in which the caller has something that the source has not, as everyone has after all lose power (a *blackout*). |
| Follow every peer's log all the time | Four more look-ups for each write. |
| **A sketch of fixed size** | An invertible Bloom lookup table of the records' hashes, 12 KiB a group. The difference of two names up to 350 records, on either side, however many they share. |

A routine comparison, or *probe*, still sends only the digest. If that differs, the caller sends its sketch, folded to
the width that the source last asked for, which is 768 bytes at the least. The source finds the names of the hashes in
its change log, sends those records, and moves the caller's cursor to its head. So cursors stay seconds old under a load
that leaves fewer than 350 records of a group in flight. A larger difference follows the log from that fresh cursor, and
one older than the log is found by a scan that sends only what the sketch names. In 10,000 trials each, 150 differences
were always read, 350 all but once, and 400 one time in ten.

The list of a group's last 128 digests is gone, as is the rule of three probes before a fetch. The core did not change,
but for the type of one field that it never looks into.

## Why it is safe

The core asks one thing (`Disk.Changes`): whoever is given a cursor holds the records that it stands for, and at `End`
that is all that was flushed before the call. The fence rests on that alone. Sketches move a cursor in two new ways.

**To the head.** The source takes its sketch and the head of its log under one lock, so they describe one synced set,
which includes the fence's flush. It moves the cursor only if every cell of the difference is accounted for, the counts
agree, and *every* hash that the caller lacks was found and its slot is in this very page. There is no partial credit. A
record in the page may be newer than the head, and then covers it. A record that is left out is held by the caller bit
for bit, promise and vote included, since the hash covers the whole record. The caller's sketch is of its synced
records, which only grow within a boot, and a page reaches only the boot that asked.

**Past a record, in a scan.** The difference is about the head, but Pebble's iterator may show a later commit. A promise
that has been raised since has a hash that is in nobody's difference, and would be skipped together with the older one
that the caller does lack. So records are left out of a page only if nothing has been written since the head. We saw
this on paper; it has a test.

**A wrong difference** needs hashes that cancel in all four of their cells, in 128 bits of sum and 48 of a check that is
not linear. By chance that is about as likely as the equal digests that we already trusted. Names give an attacker no
hold on the cells, since the hash is SHA-256 of the whole record, with the node's time in it. But sums of hashes are not
collision-resistant: one who could dictate dozens of whole records could make them cancel. That was true of the digest
too. The counts now rule it out for records that are merely missing. What is left takes one crafted set on the source
alone and another on the caller alone, at the moment of a copy. A [set hash](bugs/colliding-digests.md) has since closed that.

**Damage.** The sketch is stored every 1,024 changes, and Open replays the log from there. Each of its four rows must
then add up to the group's digest, which the scrub checks against the records. A sketch that rots in memory reads no
difference at all, and the copy falls back on the log.

The property test in `changes_test.go` has three stores write, roll back and copy with any cursor that they ever held,
against a model; it passed 3,000 runs. We broke the code in six ways (a page that lacks an unfound hash, one cut short,
a difference read in part, one not read at all, leaving records out during a commit, a replaced hash left in), and each
failed a test. The checker does not see any of this: its disks send no summary.

`verdict chaos` passed `old-disk` and seeds 25 to 114. Of seeds 1 to 24, run earlier, seed 3 reported a minority that
guessed. That was the rig, which went on before a paused process had stopped; it now waits, and the seed passes.

## Results

`go test ./test -run - -bench CatchUp -timeout 30m`, with 5 million slots. One run each, the first two side by side, on
a machine at a load of 60 to 170, so we give records and hardly any times. An outage misses 30,000 decisions. The
records are those that *all* nodes fetched.

| | before (42ec8cf) | after (77d5157) | later, alone (0ad9871) |
|---|---|---|---|
| a restart, straight after a flood | 135,072 | 33,427 | 33,058 |
| a restart | 108,829 | 43,430 | 31,510 |
| a reboot | 98,551 | 33,409 | 37,940 |
| a wipe | 8,301,457 | 5,273,543 | 5,235,769 |
| a blackout just after a wipe | 77,832 | none: calls took over 5 s, which then ended a case | 10,906 |
| frozen for 2 s in a flood | 23,517,086, and five copies 122 s after the flood | 525,201, and 0.1 s | 378,131, and 0.02 s |
| that again, and then a restart | 5,814,993 | 39,721 | 32,151 |

On fifty machines flat out, where a node has twenty busy groups, what is in flight outgrows a sketch, so a flooded node
now wastes less on following logs (0207004). We feared for the three cases with a flood, and they gave 32,431, 464,205
and 36,211. Lifting that limit for ten seconds after a link returns gave much the same, and was dropped.

The blackout was repeated on five machines of two cores, with 5.5 million slots, at the peak:

| | before | after |
|---|---|---|
| the wiped node votes after | 33 s | 32 s |
| records that the *other* four fetch meanwhile | 4,396,919 | 1,002 |
| all are rebooted at once when it does, and vote after | 1.5 s | 1.1 s |
| records fetched for that | 53,714 | 1,874 |

**A wrong guess:** that this blackout would show the full scan that a fault run had once met. It did not, in either
place. What it showed instead is that healthy nodes were copying a wiped one's records back from it as it filled. A
voter now leaves such a seat alone.

### A pause in a faster flood

The last case then gave 0.6 million on 0b48197 and 3.7 million on 12a4785, with no change to copying in between. A build
that logged what each node fetched, and how, gave 1.3 million, and showed why. The flood ran at about 60,000 decisions a
second, so the frozen node missed 135,000, or 675 in a group: more than a sketch tells. While flooded it may waste
little on following logs, and had got only 28,000 of them when its cursors fell out of those logs, 10 to 20 s later.
After its restart it therefore scanned, and fetched 1,331,000 records to learn 126,000. The other four fetched nothing
to speak of.

So the case sits on a cliff. Below 70,000 missed in all, sketches mend it at once. Above, a group is scanned until what
it still lacks fits a sketch, and the cost depends on how fast the machine floods that day. The node voted after 0.3 s
and no call waited over 47 ms, so we left it. On d0cc3f8 the case gave 4.1 million, and the pause alone 1.2 million.

## What it costs

Nothing for each slot in memory: 12 KiB and a few pending edits for each group. On the disk each change carries its
hash, and a store of 5 million took 89 bytes a record, against 86.

We wanted the write path to pay nothing, and it does pay. On five machines of two cores, flat out for 30 s with the
builds in turn:

| | the store's µs a decision (`-bench FlatOut`), median of the five | decisions a second |
|---|---|---|
| before (44c24b6) | 6.3 | 51,300, 49,300, 54,100; later 55,200, 56,200, 49,000, 56,500 |
| each edit made at once (ca61579) | 7.7 | 48,400, 50,100, 49,300 |
| **edits made in batches** | 7.5 | later 54,700, 50,700, 52,000, 50,100 |

So about 4% of the most that a cluster can do. One longer pair, filling 5 million slots some minutes apart, gave 47,700
before and 40,400 with ca61579; it was not repeated.

**A wrong guess:** that twelve additions a decision were free. Each is a miss in the cache, and together they were 4% of
a node's profile. Made 64 at a time, with a vote and its decision cancelled first, they are under 2%. That hardly showed
in the totals. The rest is compaction of the larger log, which went from 14 to 18% of the profile, partly offset by the
3% that wasted repair used to take. Storing a change's two hashes in place of its hash and digest would save 16 bytes
for each vote. It was not tried.

## One voter lagged, and all five copied

This was found on five machines with [a full store](store-speed.md#a-full-store).

A flood outruns the slowest node, which loses some messages, and then differs from the others by more than a
sketch tells. It has to scan them. But they differ from it just as much, so each of them scanned it too,
found nothing, and took from it the time that it needed. A page now says if its source holds far fewer records than the
caller, and a voter then leaves that source alone until it has caught up (`4bd3315`). Whoever holds less never waits, so
two cannot wait for each other. A replica that is catching up copies as before; the hint only sets a pace.

| | the slow node lacked | it copied | each of the others copied | five copies after |
|---|---|---|---|---|
| before | 287,000 of 6.2 million | 9.2 million | 8.6 to 9.6 million | over 130 s from the last flood |
| after, with the lag made by four freezes | 286,000 of 5 million | 5.6 million | 0.08 to 0.15 million | 50 s |

The first row had two more floods of 12 s in between, so its time is the weaker figure. Three times the budget for scans
changed nothing (50 s): the burst already covers four million records.

It is still a scan of everything to find a twentieth, and on five machines at the full peak it shows: the p99 was 18 ms
meanwhile, against 7. Sketches of ranges, made as the scan goes, would send only what is missing. They would need the
caller to read its disk for a summary, which it now makes from memory, and were not built.

## What it does not do

[Comparing ranges](comparing-ranges.md) has since mended this.

A replica that differs by more than 350 records in a group *and* has no cursor in the source's log is sent the whole
group. Short of an empty disk, that takes an outage in which an eighth of the group was written, or a long flood with
more than 350 records of one group in flight, as a cluster of very few groups can have. A blackout in the *middle* of a
wipe's copy makes the others read what that node has so far.

## The first design: a log of changes

Its log and cursors remain. Sketches have replaced the jump between equal digests.

A replica that was away for ten seconds must not read all that its peers store, and one that missed nothing should read
nothing.

Each group keeps a digest, the sum of its records' SHA-256 hashes, and a log of which slot each write touched and the
digest after it. A cursor is a place in that log together with the digest there. It is honoured only where the log
agrees, so it needs no tie to a disk or a boot, and a rollback invalidates just the cursors that it must. Any other
cursor starts a scan. A caller whose own digest is one of the last 128 jumps there, which makes repair free between
equal replicas, and a wiped node's second source nearly so.

A fast hash would do against accidents, but clients choose the input, and a record that hashed to zero would never be
copied. Hashing is 6% of the store's time.

The log keeps a quarter as many changes as the group has records ([later](store-speed.md#bytes) fewer, in a large one),
and at least 1,024. Whoever falls off it has missed so much that the scan reads at most four records for each missed
write. A fixed length would be either too short for a large group or larger than a small one.

### A key for each write, or chunks

The first log had a key for each write (up to 1657df8). Pebble's cost goes by keys, and these were half of them. A key
for each group and commit would save little, since even flat out a group has only one or two writes in a commit. One log
for all groups would make each reader skip 199 parts in 200.

Now a log's tail stays in memory until it has 32 changes, and becomes one key. To survive a crash, what a commit adds to
all tails goes in one key of a ring of 128; a tail becomes a chunk early if the ring is about to overwrite its
beginning. With the look-ups that changed at the same time, this took a decision from 28 to 22 µs ([the store's costs](store-speed.md)). We
had expected it to be the largest gain; it was not.

### What the log did not do

Digests are all or nothing. Two replicas that differ in one record, and have no usable cursor, scan the whole group.
Digests of ranges would bound that, at the price of more round trips in the protocol.

### On the running cluster

`go test ./test -run - -bench CatchUp -timeout 30m`: five local nodes with 5 million slots, at peak through the Go
client, on a busy machine. One node is down for 10 s, and so misses 30,000 decisions. One run, at `4afe1ac`:

| it returns with | votes after | records copied | longest wait of any caller |
|---|---|---|---|
| its disk | 0.3 s | 350,598 | 15 ms |
| its disk, after a reboot | 1.2 s | 66,148 | 12 ms |
| an empty disk | 18 s | 5,194,922 | 35 ms |

The first row copies ten times what it missed, and votes meanwhile. It comes straight after the fill, and flat out
digests seldom match, so the cursors were probably old. The cost follows what was written since two replicas last
agreed, which is what was missed only if the cluster had room to breathe. The worst case is a blackout within a second
or two of a wiped node's return: it has no cursors yet for the peers that it did not copy from, nor they for it, and
they scan in full. Digests of ranges of names would close that gap.

Two wrong guesses about pace. Sixteen fetches at once seemed plenty, but with 18 ms each way they allowed exactly
105,000 records a second, and 5.6 million took 61 s; there are now 48. And a rebooted node took 3.5 s, most of it
waiting for its next probe after a place had come free.
