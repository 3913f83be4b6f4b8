# What the storage said, and what a backup is

**Problem.** Seven faults had one cause: any answer of S3 was taken at its word, each in another place. Four more had another: a backup's files did not say which
key, which tables or which backup they belong to.

## Evidence

`internal/archive/evidence.go` alone reads the answers. All that is not listed here is a passing error, which `internal/backup/patience.go` waits out.

| finding | needs |
|---|---|
| A listing is whole. | It reaches a marker that sorts after every file. A writer makes the marker before it lists. |
| A file is absent. | `NoSuchKey` in S3's own words, three times, each with a whole listing that lacks the file. |
| A segment is missing. | Four listings, a second apart, lack it. Its name is a hash, so it cannot be asked for. |
| A file is damaged. | Two reads find it so. |
| A name is taken. | `PreconditionFailed`, and then another writer's file. |
| The storage refuses taken names. | It does so three times for the marker. |

| option | |
|---|---|
| Never delete segment 1, so that its name refuses a second backup. | Not built. It mends one script, and an empty listing still ends a running backup as damaged. |
| Use the old test file as the marker. | Not built. Its name sorts first, so it says nothing of a listing that ends early. |
| After a failure, start the whole run again. | Not built. It would read up to 256 MiB of small segments each time, and take its own late write for a rival's. |
| **Repeat the one step, with the same segment.** | Chosen. A name that is taken by a file with the same random end is a success. |

**Cost.** A start makes three or four more small writes. An absent file takes 0.6 s to find. A listing of the tables lists the whole prefix.
With keys that cannot delete, the prefix gains a file each second, so an audit that takes over a second is followed by a rest ten times as long.

## Names

Two needs conflict. Two writers that go on from one segment must ask for one name, so that one loses. And `rsync --ignore-existing` needs other names for other contents.
A folder has a lock, so there each name has a random salt. A bucket has only its names, so there only the first segment has a salt, which is the marker's random id.
A second object for each segment would serve both needs, but a writer that is killed between the two could not be followed without a deletion.

**What remains.** In a bucket, a segment that is deleted from the end and written again has its old name. So has the first of a new backup, if the old one was deleted without its marker.
Copy buckets with a tool that compares sizes and times.

## Identity

Each segment has the fingerprint of the public keys, and a sum of the tables for which its time speaks. This is format 3. Release 0.4.0 cannot read it.
Its own backups go on in the same folder. Their key is not known, so the first run warns, and records the key that it was given.

## Speed

A folder, 180 MB in 53,000 slots, three nodes and the command on three shared cores, three runs of each in turn. A backup took 1.11 to 1.14 s with 0.4.0, and 0.63 to 1.16 s with these changes.
Its restore took 1.75 to 2.02 s, and 1.43 to 2.05 s. That shows no cost. Buckets were not timed.

After the later fixes, among them [a note before each load](bugs/interrupted-restore-met-damage.md), it was timed again: 255 MB in 154,000 slots and 20 groups, five nodes and the command on twelve cores, in turn. Both releases restored the same backup of 0.4.0.

| seconds | 0.4.0 | now |
|---|---|---|
| backup of a cluster of 0.4.0 | 1.77, 1.78, 1.72 | 1.76, 1.73, 1.74 |
| restore | 3.09, 2.92, 2.89 | 3.13, 2.93, 3.05 |
| the same restore, in an earlier and noisier series | 3.07, 3.49, 4.23 | 3.28, 4.09 |
| import of the 150,000 small slots, in that series | 15.3, 16.2 | 15.8, 15.4 |

So a restore takes about 2% longer, which is within the spread. That series ran out of time before its third runs. A backup with claims, whose [restore reads more](bugs/restore-had-a-part-of-a-claim.md), was not timed.
