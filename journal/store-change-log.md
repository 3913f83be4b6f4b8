# Copying what was missed

A replica that was away for ten seconds must not read all that its peers store, and one that missed nothing should read nothing.

Each group keeps a digest, the sum of its records' SHA-256 hashes, and a log of which slot each write touched and the digest after it.
A cursor is a place in that log together with the digest there. It is honoured only where the log agrees, so it needs no tie to a disk or
a boot, and a rollback invalidates just the cursors that it must. Any other cursor starts a scan. A caller whose own digest is one of the
last 128 jumps there, which makes repair free between equal replicas, and a wiped node's second source nearly so.

A fast hash would do against accidents, but clients choose the input, and a record that hashed to zero would never be copied. Hashing is
6% of the store's time.

The log keeps a quarter as many changes as the group has records, and at least 1,024. Whoever falls off it has missed so much that the scan
reads at most four records for each missed write. A fixed length would be either too short for a large group or larger than a small one.

## A key for each write, or chunks

The first log had a key for each write (up to 1657df8). Pebble's cost goes by keys, and these were half of them. A key for each group
and commit would save little, since even flat out a group has only one or two writes in a commit. One log for all groups would make each
reader skip 199 parts in 200.

Now a log's tail stays in memory until it has 32 changes, and becomes one key. To survive a crash, what a commit adds to all tails goes
in one key of a ring of 128; a tail becomes a chunk early if the ring is about to overwrite its beginning. With the look-ups that
changed at the same time, this took a decision from 28 to 22 µs (store-speed.md). We had expected it to be the largest gain; it was not.

## What it does not do

Digests are all or nothing. Two replicas that differ in one record, and have no usable cursor, scan the whole group. Digests of ranges
would bound that, at the price of more round trips in the protocol.
