# A later seal hid half-retired names

**Found by** a model-run test of the operator's tools.

**How it showed.** After the import of [a half-done step](tools-took-a-loose-step-for-all-groups.md), a deleted name read as retired. After a later loose seal it read as never decided, and a listing
ended as if it were whole. A plain `verdict seal` of the prefix, or of a shorter one, had the same effect.

**Cause.** Such names were known by a loose seal whose strict part is retired. A set of markers drops each one that another covers, so any wider seal removed that evidence.

**Options.**

| | |
|---|---|
| Keep a loose seal although another covers it. | Not built. Nodes of 0.2.0 would drop it, and it would never be stored if the wider seal came first. |
| **Start from the retirement.** | Chosen. It needs no new marker. |

**Fix.** `Markers.HalfRetiredSpans` takes the loose form of each retirement by date, as far as a loose marker covers it. Reads, listings, counts and exports all use it.

**Tests.** `TestALaterLooseSealDoesNotHideHalfRetiredNames`, `TestOnlyALooseMarkerMakesANameHalfRetiredAndNoLaterStepHidesIt`.

**Left open then.** A seal of the whole prefix still hid these names, and [is now refused](../half-done-steps-are-refused.md). The first fix counted that seal too, and
[lost decisions](a-seal-passed-for-a-loose-step.md) in clusters that never had a loose step, whose markers are then the very same.
