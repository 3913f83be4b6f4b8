# Flushing what a start finds

## The problem

`cp`, `rsync` and `tar` flush nothing. A node that was started on their work voted on it, and a loss of power then
emptied its tables. [An audit met that](auditing.md#the-round-that-stopped) on two nodes at once; on three it could lose
decisions. `96955f4` flushed a directory that the mark showed to be old, and no other: a moved directory has no mark,
but neither has any after a reboot, and nobody knew what it costs to flush hundreds of clean files on a slow disk.

## What a clean file costs

One request to the device, each. These are 300 clean files on ext4 on a loop device, once each, with writes capped in
two ways. A cap *beneath* the device is like a slow disk. A cap *above* it is a cgroup's, as systemd or a container
sets.

| seconds | no cap | beneath, 200 a second | beneath, 20 | above, 200 | above, 20 |
|---|---|---|---|---|---|
| `fsync`, one by one | 0.08 | 1.5 | 14.9 | 1.6 | 15.0 |
| `fsync`, 64 at once | 0.02 | 0.09 | 0.5 | 1.5 | 15.0 |
| `syncfs` | 0.001 | 0.007 | 0.1 | 0.002 | 0.0003 |

The kernel merges flushes that wait together (300 became 10), but a cgroup has counted them by then.

## The options

1. **`syncfs`.** The cheapest above, but it waits for all that anyone has written to that file system, so a neighbour
   would decide when a node votes. The file system in memory, on which the crash tests run, has none. Not built.
2. **Pass over files that are older than the boot.** It trusts the clock: one that is set forward after a copy makes the
   copy look old. Not built.
3. **Pass over files with no dirty pages.** A copy by reflink has none, and is not durable. Not built.
4. **Flush everything, 64 at once** (`9d197f5`).
5. **The same, but for files that the node knows it has flushed** (`ab4190e`, kept). It knows them by inode, time of
   change and size, which a copy cannot keep, and compares those only for equality. The list is a key that the next
   commit carries whenever the tables have changed, so it costs the disk no operation. Whatever is wrong with the list,
   short of a collision in 64 bits, only makes a start flush more. A file system that makes up both
   inodes and times, as some do through FUSE, could fool it.

Seconds for `Open`, with no mark and about 375 tables, the builds in turn. The tables were made small to have so many.
Only writes were capped, and the system's cache was warm. Medians of three, or one run where marked.

| writes a second | before | everything (4) | with the list (5) |
|---|---|---|---|
| 200, beneath | 0.26 | 0.53 | 0.37 |
| 20, beneath | 3.3 | 4.3 | 3.3 |
| 10, beneath | 6.9 | 8.8 | 6.9 |
| 200, above | 0.25 | 2.1 (one) | 0.22 |
| 20, above | 2.9 | 21.2 (one) | 2.5 |
| 10, above | 5.7 | | 5.9 |

At 200 the first and last columns overlap (0.22 to 0.40, and 0.25 to 0.44). The middle column is what a start still pays
once after a copy, a `chown -R`, or an upgrade from a build that kept no list. It is what every start pays on a system
other than Linux.

## What else had to be flushed

- **The way to the files:** each directory above them, and above the target of each symbolic link. A directory that an
  operator had just made with `mkdir` could be lost with a new store in it. One that the node may not open or flush is
  logged and passed over.
- **The second log.** Restored in place, it could turn back into the later one that it replaced, which reads as damage.
  That flush is paid for by one of the directory, which is needed only when the logs are new.
- **Not the manifest, nor a commit that a kill left unflushed.** Every start writes those anew, in a manifest and a
  table of its own, before it moves the mark. Nothing is deleted until then (`files.Kept`).

A flush that fails counts as damage. Otherwise the node would exit, be started again, and find that the second flush
succeeds, as it does on Linux once the pages have been given up.

## Does it hold?

`adopt_test.go` copies a directory without a flush, starts on it with each kind of evidence, and cuts the power; it also
kills the first start at each of its writes. For a real trial we copied a store to ext4 with `cp -a`, opened it,
committed, and took the image of the device while it was still mounted:

| tables left empty | before | after |
|---|---|---|
| a current copy | 383 of 384 | none |
| a copy with no mark | 384 of 385 | none |

## A second reading of the store

We then read the whole package for other ways to lose or misreport a record, and found three things.

- A mark directory was refused inside the data directory only by its spelling. Through a symbolic link it passed, and a
  restored copy would then bring its own mark and be taken for current (`db8840a`).
- Salvage learnt a log's lineage from its first eight bytes. If those had rotted it read none of the log, where other
  rot costs one commit. It now takes the lineages that the tables name, too.
- An export and a credential were synced and renamed, but the new name was not synced (`22df374`). No test shows that
  one.

We found nothing in the stored filter, the cache of writes or the pause of compactions. That is by reading.

## Wrong guesses

That flushes side by side would be enough, since the kernel merges them. It does, but not before a cgroup's cap.
