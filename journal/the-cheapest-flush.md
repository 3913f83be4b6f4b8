# The cheapest flush

## The problem

With all five disks held to 20 operations a second at the peak, an audit counted 50,156 requests that were not answered
in time. A flush took about 450 ms there. Rented disks ration operations far more tightly than bytes, so we counted
operations.

On such a disk (ext4 on a loop device, in a virtual machine), twelve times each:

| | operations | ms |
|---|---|---|
| append 5 KB, `fdatasync` | 9.9 | 492 |
| overwrite 8 KiB, `fsync` | 9.1 | 447 |
| rename a file, sync its directory (six times) | 8.0 | 400 |
| **overwrite 8 KiB, `fdatasync`** | **3.1** | **158** |
| the same with 256 KiB; with 1 MiB | 5.9; 3.1 | 342; 158 |
| `O_DIRECT` and `O_DSYNC`, 8 KiB; 256 KiB; 1 MiB | 3.1; 3.1; 4.0 | 150; 150; 194 |

The least is three, whatever the size, and direct writes gain nothing that we could rely on. Whatever touches the file
system's journal costs three times that.

## What a flush did

We wrote zeros ahead of Pebble's log [already](store-speed.md#the-tail), and took the matter for settled. By Pebble's
source, it was not:

- Pebble recycles no log from an earlier run, and its memtable starts at 256 KiB. After *every* start it makes seven new
  logs, and we grew each by 512 KiB at a time. At the peak a slow flush carries that much, so nearly every one was an
  append.
- Each time a memtable fills, the commit in hand waits for the old log's last sync, a rename and a sync of the
  directory: 14 operations.
- A memtable became several tables of 2 MiB, at ten operations each, and on all five nodes at the same moment.

The mark costs the disk nothing, unless `--sync-mark` is given. A decision at its home waits for the flush in progress
and then its own, which no design of the log changes.

## The options

1. **Spare logs, written beforehand, for Pebble to rename.** That ends the appends and leaves the 14 operations. Not
   built.
2. **A log of our own, with Pebble's turned off** (`fa24dfe`, kept). Two files are overwritten in turn, and keep their
   names and lengths through restarts. The log moves to the other file once the tables hold all that is there; until
   then it goes on where it is, so no commit waits for a turn.
3. **Pausing tables while the log is slow.** Not built: it would make slow flushes rarer and no shorter, and could end
   in a stall of all writes. Instead (`b02651a`) a memtable becomes one table, its size differs from node to node, and a
   quick disk keeps each log half as long again as it need be.

The price of the second is about 300 lines of recovery that used to be Pebble's, and disk format 4. A frame begins with
the store's random lineage, so a reader finds whole commits among old ones and zeros, and after a damaged one. A gap is
damage; only the last commit can be torn, and the [mark](evidence-of-a-current-disk.md) says whether it had been
confirmed. Salvage now reads past a flipped bit in a log, where it used to stop.

## Measured

Five two-core machines with TLS, all held to 20 operations a second throughout, under `verdict bench peak`. One run
each; a miss is a wait of 5 s.

| | store | for | decisions a second | proposal p50, ms | p99 | longest | missed |
|---|---|---|---|---|---|---|---|
| `ddfa012`, Go client | new | 30 s | 1,221 | 5,000 | 5,000 | | 156,916 |
| our own log | new | 30 s | 2,859 | 697 | 4,862 | | 2,877 |
| that, with large tables | new | 30 s | 2,486 | 1,632 | 5,000 | | 35,673 |
| `e5df0d1`, Go client | 30 s old | 45 s | 2,980 | 286 | **689** | 795 | **0** |
| `e5df0d1`, HTTP | 75 s old | 45 s | 2,979 | 259 | **593** | 829 | **0** |

**The log alone was not enough.** In the middle rows any flush of 400 to 700 ms set off rival rounds, from which the
cluster took ten seconds or more to recover. We cannot say why large tables did worse in their one run. Two earlier
runs, of about 2,600 a second, are left out because our script restarted the nodes out of step. The last two rows also
have the [new timers](admission.md#the-second-slow-is-not-overloaded), and logs that had grown before the disks slowed, so they do not show
what each change is worth.

In those two rows, 86% of the five nodes' 1,991 flushes took 100 to 200 ms, 12% took 300 to 400 (while a table was
written), 2% took up to 700, and four took a second or a little more. A log that must grow on such a disk costs a flush
of 600 ms for each 4 MiB, as in the first 20 s of a new store.

On a quick disk the gain is two wake-ups a flush. Five nodes on 12 cores, three runs in turn:

| | Pebble's log (`1a9f0c6`) | ours |
|---|---|---|
| `peak` p99, HTTP, ms | 3.7, 3.0, 2.9 | 3.0, 2.9, 2.9 |
| `peak` p99, Go client, ms | 2.8, 2.6, 2.5 | 2.5, 2.4, 2.5 |
| `flat-out`, Go client, thousands a second | 64, 75, 86 | 75, 77, 92 |
| processor seconds for all three | 231, 228, 225 | 217, 215, 215 |

## Is it durable?

`store/replay_test.go` cuts the power before every sync of a life, and keeps a random part of the blocks that were not
synced. The older tests of damage pass as they were, except that they find the log in use by its contents. We broke the
log in four ways. Tests caught a turn that came too soon, a missing sync of the log, and one of its directory. With the
check for a gap removed they still passed, because the tally notices the same. `verdict chaos` catches the missing sync
too.

On the five machines (`e5df0d1`, 200 operations a second, the peak from `verdict chaos --endpoints`) we cut the power of
all five at once, three times. We left the marks standing, so each store was checked against its last confirmed commit:
all 15 had reached it. All 367,152 decisions were read back from every node. Those disks drop unsynced writes and never
tear a block, so torn commits are shown only by the test.

## Wrong guesses

- *"Zeros ahead of the log have dealt with this."* They had on a quick disk, where one flush in a thousand grows the
  file.
- *"Reusing a file through Pebble's `ReuseForWrite` is the natural way."* A test of a failed sync then hung: Pebble's
  wrapper for injecting faults does not wrap that file. So until now a recycled log had escaped the slow and failing
  disks of our own fault runs. Ours are opened in a way that it does wrap.
