# When the disk fails, rots or fills

## Pebble is never told

Pebble answers a failed write with `Logger.Fatalf`, a tight loop of retries, or a panic, depending on the file. If
`Fatalf` returns, a failed commit reports success. Recovering the panic does not work either: when a log is rotated it
is raised with a mutex released, and the deferred unlock is a fatal error of the runtime (read in `db.go`; we did not
provoke it).

So the store gives Pebble a file system that cuts out, like a fuse. The first failure is recorded; after that every
write is dropped and reported as done, and every call of the store returns the failure. The disk stays as a crash would
have left it, no sync is tried twice, and the database can be closed. Blocking the failed call for ever would do the
first two, but not the third.

With writes hidden, `Fatalf` is left with Pebble's broken invariants. It used to blow the fuse and return. No answer could be wrong, but Pebble
is not written to go on from those lines. It now notes the damage and exits. To exit also when the fuse has blown already was rejected: Pebble reports
a table that was cut short first as a background error and then as fatal, and a node mends that without a restart.

A test fails each of a store's writes in turn, from opening to closing, with EIO and with ENOSPC, and cuts the power. It
found two faults, both of which had a sound store treated as damaged:

- EIO from creating Pebble's directory or lock was taken for damage.
- Pebble creates a new manifest and the marker that names it, and only then syncs the directory. A power loss can keep
  the marker alone. The fuse now syncs in between.

## Damage

Each file of a small store is deleted, cut at 600 lengths and flipped at 600 bits (12 and 12 without the tag `long`).
The store must either hold every record, or say ErrDamaged, or report that it is an old copy.

Pebble's Open deletes the tables that a cut manifest no longer names. At first we opened read-only, checked, and opened
again, which replays the logs twice: with 16 MiB memtables a restart took 0.9 to 3.1 s on a busy machine. Now removals
are put off until the store is known to be whole, and the same restart took 0.5 to 1.8 s.

Format and owner are in the database directory's name. In a file, a flipped bit would leave a choice between refusing
our own data and taking another node's.

## A failed read is not damage

At first every error of a read counted as damage, unless its number was on a list of harmless ones. EIO was not, since a bad
sector gives it, and so does rot under ZFS or Btrfs. The [simulator](simulating-whole-nodes.md#100000-seeds) showed the price: one
passing error, and a node set a sound store aside. A fault of the storage network could do that to three at once.

| option | against |
|---|---|
| EIO is never damage, and the node exits | A bad sector becomes a loop of restarts that needs an operator. |
| Try the read again at once | An outage of a second fails both tries. |
| **Close the store, note the file, and judge it at the next opening** | A bad sector is set aside a second later. |

The next opening writes, syncs and reads the note, which shows that the disk works, and then reads the file. Only if that
fails twice more is it damage. While all reads fail, the note cannot be read either, and the node keeps trying or exits.

The error is caught beneath Pebble, in the fuse, because Pebble reports some failed reads as corruption and others as text
without their cause. The same review found four more places that drew a conclusion from one failed call:

- A file whose sync failed at a start was set aside. It is now written again in place, which also makes it durable.
- A failed `stat` of the note of damage meant that there was none.
- A salvage skipped a file that it could not open, and an accepted loss then went on without it.
- The rollback counter was synced as it was found. After a failed sync that saves nothing, so it is written again first.

A test fails each read of a start and a scrub in turn, once and ten times in a row. 3,000 seeds with 8,524 such faults were clean.

## Salvage

One flipped bit on each of three nodes should not lose a group. Records merge in any order, so salvage needs no
manifest: it reads every table from both ends up to a bad block, and every log up to its first error. Headers are
dropped, since their cursors vouch for records that may be gone. A group whose records contradict its digest is not
salvaged: there the checksums were wrong too.

At first it ran inside Open, where it took 19 s for 5 million records, and we accepted that for the sake of the data.
Wrongly: in a 30-minute fault run a node kept its port closed for 30 s, refused 1,130 requests that it should have
passed on, and then copied everything from its peers anyway. Now Open starts empty, and the node salvages in the
background only when a majority of some group has lost its disks, or an operator accepts a loss, which then waits for
the salvage (`internal/node/repair.go`).

## A full disk

Commit refuses when less than 256 MiB (or a quarter of a small disk) is free. If others take the rest, background writes
wait and try again every 100 ms. We kept no ballast file: waiting does the same job without costing each of a thousand
nodes its size.

We first let ENOSPC in the middle of a commit stop the node, thinking it too rare to matter. A run of random faults hit
it in about one of forty fills. It now ends that opening of the store with ErrFull, which to the protocol is a crash,
and the node opens it again when there is room. On a real 128 MiB file system that another writer filled and emptied for
25 s, 2,760 commits were refused and all 79,560 confirmed records were there afterwards.

## Wrong guesses

- *A disk that fills in the middle of a commit is too rare to matter.* It happened in about one fill of forty.
- *To set a store aside is always safe, so do it when in doubt.* It spends one of the two disks that a group can lose.
- *Salvage is worth 19 s at the start.* It kept a node's port closed, for data that its peers had anyway.
