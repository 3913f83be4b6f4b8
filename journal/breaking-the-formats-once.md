# Breaking the formats once

## The problem

Disk format 4 and peer protocol 4 had no room for a new field, and every fix had to run beside 0.1.0. So six fields hid inside others:

| field | where it hid | where it is now |
|---|---|---|
| the generation of an accepted loss | the upper bits of an incarnation's count | `Header.Floor`, and in each page |
| a succession | a cursor in the header, and the summary of a page's pull | a tagged field of both |
| "this key has no owner" | an offset of 2⁴⁷ ms in the time | an empty `Proposal.Owner` |
| the owner of a key | before a colon in the key | `Proposal.Owner` |
| the checksum of a cluster file | a YAML comment | `checksum:` |
| the time of `init` | the cluster id | [gone](founding.md) |

A survey put 16 bug entries and 6 known issues down to this (model-labelled). Old peers also have bugs that give two winners, so running beside them was no longer safe.

## Converting the data

Digests, sketches, set hashes, the change log and the scrub all hash a record's bytes, and replicas convert at different times. Only the last option was built.

| option | for | against |
|---|---|---|
| Write a new database | one format in the code | It needs twice the room, and its time grows with the store. New files look like a copy, so every node would be behind at once. |
| Rewrite each group in place | likewise | Every digest and cursor must be rebuilt, with a state to resume from. An old key `job:7` still needs a flag that says "owner unknown". |
| **Let each old record keep its bytes** | Nothing can be half done, and equal records stay equal | A reader of format 4 stays, and a proposal has one more byte in memory. |

An old proposal began with the length of its key, which is never zero, so a new one begins with a zero and a tag. That costs two bytes a record.
An old header began with its seat, 0 to 4, and no protobuf tag is below 8. So both say by their first byte what they are, and the conversion is one rename of a directory, which keeps old binaries out.

Three nodes with 200 groups were stopped and started on a machine that was heavily loaded by other work. Each figure is one run: the time until all were ready, and one node's processor time by then.

| data | old binary's restart | first new start | second new start |
|---|---|---|---|
| `d01b7dfa`, 823,000 slots | 2.2 s (0.72) | 1.2 s (0.71) | 2.2 s (0.75) |
| `21d62ee`, 1,321,000 slots | 0.8 s (0.70) | 4.8 s (4.12) | 1.0 s (0.73) |

Data of `21d62ee` has no set hashes, so it is read once, as it was by `d01b7dfa`.

## Tags

Headers, pulls, pages and hellos use protobuf's wire format through `protowire`. Generated messages were ruled out: the checker compares and copies headers as plain values.
A type lists its fields once, for both directions, and a test fails if a field has no tag. Numbers from 1000 must be understood.
Messages about a slot keep their fixed layout, and may end in tagged fields, which costs nothing until one exists. Records cannot skip unknown fields, since they would then hash differently.
The bodies of the other questions between nodes, and the store's cursors and summaries, keep their fixed layouts.

`BenchmarkDecision`, four alternating runs of 20,000 on three cores of that busy machine: 358, 448, 436 and 369 µs at `d01b7dfa`, and 386, 373, 493 and 370 µs after this and the other changes of that day.
Both make 76 or 77 allocations. That shows no difference, and could not show one under about a tenth.

## Who won

`replica.Judge` gives the answers that `d01b7dfa` gave, now as a pure function of the core. A table tests it; the checker's proposals have no owners, so it reaches only the first two cases.
It would be simpler never to ask whether the cluster has run without TLS. But then an identity that proposes the winner's value with the key `job:7` would get `503` for ever, on old records of a cluster that always had TLS. So the node passes that fact in.

## Wrong guesses

- *A conversion has to rewrite the records.* It only has to read them.
- *Counts can lose their generation bits.* Disks convert at different times, and incarnations must keep their order across them. The counts stay.
- *Killing the nodes once the old holder reports a lost seat records an unfinished move.* With 0.1.0 the move had ended by then, in twelve recordings out of twelve, and the test passed on the first. A test now looks inside the recordings.
- *Only golden bytes depend on the encoding.* The records that were crafted to share a digest do too. They are now kept in format 4.
