# An import guesses nothing

**The problem.** Three ways in which an import decided something that nobody meant, each shown on real processes:

- An export to a pipe met an outage, and left whole lines. Its import exited 0, and rivals won the missing slots.
- Two lines for one slot raced within a batch, and the later one sometimes won.
- A token `billing:7` from another system was taken for the key `7` of the identity `billing`. The winner's retry lost, and a rival won.

**A cut export.** It now has a header, and a trailer with the count of its lines. A checksum was left out: an operator rightly
replaces a conflict's line, and editors change line ends. Empty input fails, since that is what an export leaves that could not begin.
The lines before the cut are imported, because they are true and a pipe cannot be read twice.

**Two lines for one slot.** Batches were sent in turn already, so the node now proposes one slot's lines in turn too. To refuse
such a file would have needed every name in memory.

**The owner** is a field of its own. The hard case is a line without it, since older exports have no header and look like foreign lines.

| a line with the key `billing:7` and no owner | who gets a wrong answer |
|---|---|
| split it if that identity exists (the old rule) | the winner from another system |
| take it as it is | the winner in an older export |
| tell the two by their spacing, or by the time | whoever's file went through `jq`, or had no time |
| store that the owner is in doubt | nobody, but the winner gets `503` for ever |
| **refuse until the operator says which** | nobody; it costs one flag |

Without TLS nearly every file is a foreign one or has no owners, so there the refusal was at first only for lines that also have a time.
But a line that was itself imported without a time is exported without one. It passed with its identity in the key, and the winner's retry lost. So the time no longer matters there.

**Tests.** `TestAnExportThatLacksAnythingDoesNotPassForWhole` cuts at every byte from both ends, `TestAmongImportedLinesForOneSlotTheFirstWins`, `TestAnImportNeverGuessesAnOwner`.
