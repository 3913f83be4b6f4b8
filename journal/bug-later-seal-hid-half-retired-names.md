# A later seal hid half-retired names

**Found by** a model-run test of the operator's tools.

**How it showed.** After the import of [a half-done step](bug-tools-took-a-loose-step-for-all-groups.md), a deleted name read as retired. After a later loose seal it read as never decided, and a listing
ended as if it were whole. A plain `verdict seal` of the prefix, or of a shorter one, had the same effect.

**Cause.** Such names were known by a loose seal whose strict part is retired. A set of markers drops each one that another covers, so any wider seal removed that evidence.

**Options.**

| | |
|---|---|
| Keep a loose seal although another covers it. | Not built. Nodes of 0.2.0 would drop it, and it would never be stored if the wider seal came first. |
| **Start from the retirement.** | Chosen. It needs no new marker, and mends clusters that have lost the evidence already. |

**Fix.** `Markers.HalfRetiredSpans` takes the loose form of each retirement by date, as far as one seal covers it. Reads, listings, counts and exports all use it.

**Tests.** `TestALaterSealDoesNotHideHalfRetiredNames`, `TestNoLaterMarkerHidesAHalfRetiredName`.

**Cost.** A cluster that never had a loose step looks the same once a prefix with a watermark is sealed whole. There an undecided name such as `r/2024/03/01HR7` now reads as retired, where it read as sealed.
Decisions are served as before, but an export of only such names needs `--wider-retirements` to be imported.
