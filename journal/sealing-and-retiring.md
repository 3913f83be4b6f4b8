# Sealing and retiring, in the core

A payments team wants to say that yesterday is final, and to delete last year. To refuse proposals is not enough for the
first. After a freeze, a listing of 100 decisions later grew to 127, because reads finished votes that only a minority
held. To delete records is not enough for the second, since a late rival then wins the slot again.

The rules and their arguments are in [sealing.go](../internal/core/replica/sealing.go) and
[retiring.go](../internal/core/replica/retiring.go). This entry says how they were chosen.

## Options for the seal

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| A closed replica's lack of a vote counts as a vote for void. | With a down, b holding x and c nothing, either x or void may have been chosen. Nobody can tell until a is back. |
| One driver, with a ballot of its own for the whole span. It lists a majority, stores each decision on a majority, and has the rest voted void. | It is safe. But drivers duel, each marker needs a ballot, and the span has no answers from a driver's death until another takes over. |
| A sealed replica votes void only for slots of which it has no record. | A copy cannot carry "no record". A replica that lost its disk would copy an old vote from c, and so forget its vote for void. |
| **One ballot that all share, and that proposes only void.** Each replica runs its phase one by copying, as a home does. | |

A ballot needs an owner only so that it has one value. This one can have no value but void, so it needs no owner, and
there is no takeover to get wrong. A slot that is in doubt gets an ordinary round in a higher ballot. The same round
answers a request that meets a half-done seal.

So a caller can be told "sealed" before the group has ended the seal. That answer still rests on a majority's flushed
votes for void, for that slot, and is final. It does not say that the rest of the span is final: only the attestations do.

A slot that such a round makes void keeps a record without a vote and without a decision. A decision for a special value
would have been simpler in the core. But the listing, the export and the feed would each have had to skip it, and one
that forgot would have shown a payment that nobody made.

## What it costs

| | measured by | |
|---|---|--:|
| a look-up, with no markers | `BenchmarkStage` | under 1 ns |
| with 3,650 sealed days, in a warm cache | | 74 ns |
| of a UUID under a watermark | | 234 ns |
| adding a marker to 3,650 | `BenchmarkWith` | 0.44 ms |
| a decision at five replicas with no markers, before | `BenchmarkHomeBallot`, three runs each, in turn | 8.6, 12.3, 9.0 µs |
| and after, with the same 19 allocations | | 8.9, 10.0, 9.2 µs |

The machine was crowded, and the last two rows differ by less than its noise. Three scenarios without a seal have as many
states as before: 699, 535 and 131.

Markers are not in the header, which is stored whenever a cursor moves. A pull bears a digest of them in 32 parts, and a
page brings only the parts that differ.

## Wrong guesses

- **A majority that is sealed makes the count final.** It does not. A replica may have promised a higher ballot for one
  slot just before, and that ballot's accept can arrive at any later time. Hence the second sweep.
- **Any final answer ends a sweep's read.** "Retired" is final, but does not say whether the slot was decided. The replica
  would vote void for a decided slot, and a caller would be told "never decided".
- **A page can bear the markers of any one moment.** A server reads a page's records later than the replica makes the
  page. "Sealed" must be from before that read, and "retired" from after it.
- **Every late proposal meets the marker before it begins a round.** At the slot's home it skipped phase one, and so cost a
  write and a timeout. The checker showed that at its first run, as a goal that it could not reach.

The first three were found by argument, and each is now a planted bug.

## What the checker could do

With one proposer, one retry and a seal, the merging search took 242,045 boxes and 54 s of processor. The proof by cases
took 5 s, so the ladder uses that. It did not end with a seal and two proposers, or with a seal, a crash and writes that
wait for a flush; those are only sampled.

Two planted bugs were missed by 40,000 random runs each, and found by a proof by cases in 13 s and 38 s:
`deletion-overtakes-a-page` and `overtaken-sweep-seals`.

## The time in a name

`20270108` is not taken for a date, because an order number of eight digits would be deleted with it. A ULID or UUIDv7 from
before 2016 does not count either: 26 digits with leading zeros are a valid ULID of 1970. A name that does not fit is kept.
