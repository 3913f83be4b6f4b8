# Copying what was missed

> **Superseded in part.** This is the first design. Its log and cursors remain, and [sketches](sketches.md) have
> replaced the jump between equal digests.

A replica that was away for ten seconds must not read all that its peers store, and one that missed nothing should read
nothing.

Each group keeps a digest, the sum of its records' SHA-256 hashes, and a log of which slot each write touched and the
digest after it. A cursor is a place in that log together with the digest there. It is honoured only where the log
agrees, so it needs no tie to a disk or a boot, and a rollback invalidates just the cursors that it must. Any other
cursor starts a scan. A caller whose own digest is one of the last 128 jumps there, which makes repair free between
equal replicas, and a wiped node's second source nearly so.

A fast hash would do against accidents, but clients choose the input, and a record that hashed to zero would never be
copied. Hashing is 6% of the store's time.

The log keeps a quarter as many changes as the group has records ([later](a-full-store.md#bytes) fewer, in a large one),
and at least 1,024. Whoever falls off it has missed so much that the scan reads at most four records for each missed
write. A fixed length would be either too short for a large group or larger than a small one.

## A key for each write, or chunks

The first log had a key for each write (up to 1657df8). Pebble's cost goes by keys, and these were half of them. A key
for each group and commit would save little, since even flat out a group has only one or two writes in a commit. One log
for all groups would make each reader skip 199 parts in 200.

Now a log's tail stays in memory until it has 32 changes, and becomes one key. To survive a crash, what a commit adds to
all tails goes in one key of a ring of 128; a tail becomes a chunk early if the ring is about to overwrite its
beginning. With the look-ups that changed at the same time, this took a decision from 28 to 22 µs (store-speed.md). We
had expected it to be the largest gain; it was not.

## What it does not do

Digests are all or nothing. Two replicas that differ in one record, and have no usable cursor, scan the whole group.
Digests of ranges would bound that, at the price of more round trips in the protocol.

## On the running cluster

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
