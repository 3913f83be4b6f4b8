# An export that leaves nothing out

An export is reconciled against the books, so a missing line reads as "never decided". It must hold every decision that
a client was told before it began. With a log that would be a snapshot at an index. Here there is no log, and a client
is told as soon as three votes are flushed: the mark "decided" is written lazily, and two replicas may hold nothing.

We built the cautious version, and then took each precaution out again (with `go test -overlay`) to see whether it is
needed. The process test exports 24 times under load, each time just after a kill, a wipe, a pause or a restore.

| version | stories in `internal/node` | `TestEveryExportIsCompleteWhileNodesFailAndForget` |
|---|---|---|
| one replica's disk | 3 fail | loses a decision in the third export, after two nodes return |
| a majority, but only records marked decided | 2 fail | passes 15 exports, and loses a decision after all five are killed |
| a majority of any replicas, caught up or not | 1 fails | **passes** |
| a majority of voters, and a read of each unmarked vote | pass | passes |

The second row is the dangerous one: it is right nearly always. The third shows the limit of the process test, whose
wiped nodes catch up too quickly to be caught out; only the story that holds three ignorant disks together finds it.

Two more cases were found on paper, and are closed in `replica/attestation.go`. A replica that has just caught up votes
while its copy still waits for the flush, so its disk may lack what it knows; no test reaches that window. And a node
that has lost its seat may not know yet, so the epochs of the three are compared as in a read. The model checker did not
drive either rule then. `verdict check --export` now does, and finds a [planted bug](../internal/lab/plant/bugs/README.md) in each.

## Pages in order, rather than the copying that exists

The first plan was to reuse the pages with which replicas catch up. They follow a change log, so a slot can come twice
and in any order: the exporter would need a set of all names in a group, and a cursor that is valid on only one disk.
A sorted scan of three disks merges a page at a time, and its whole position is the last name written. That makes a
request stateless, so any node can serve the next one, and `--resume` needs nothing but the file.

`--resume` was first meant to be automatic. But a nightly job would then pick up yesterday's partial file, and its early
groups would be a day old under a promise of today. So it has to be asked for.

## Cost

A million decisions with 64-byte values, on five nodes of one machine that was also busy with other work (load average
80 to 160 on 32 cores), one run: import 56 s, export 21 s, and the sorted files were equal. An export that was killed
after 3 s resumed to the same bytes. A prefix of 111 slots took 0.25 s. The command itself used 16 s of processor in
those 21, so it is the place to look for speed. Groups are read one after another, which is slow enough to be gentle;
its effect on the waits of other clients was not measured.

## The time of a decision

Nobody observes the moment at which a value is chosen, and a time stamped by each replica as it learns would differ
between them and be lost in a copy. So the first node stamps the proposal, with a clock reading that it takes anyway,
and the time is decided with the value: six bytes a record. The price is that a retry is no longer equal to the winner,
and is matched by key and value.

## Wrong guesses

Both are told above: that the pages of catching up would do for an export, and that `--resume` should be automatic.
