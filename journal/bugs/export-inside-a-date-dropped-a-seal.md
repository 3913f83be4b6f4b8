# An export that ended inside a date dropped a seal

**Found by** a model-run test of the operator's tools.

**How it showed.** A retention step of `pay/` had sealed its names, and never retired them. The export of `pay/2027-` exited 0 without that seal, so those names could be won after its import.

**Cause.** A watermark cannot be cut inside a time, and the export dropped any seal that reached beyond its prefix.

**Fix.** The node refuses such an export, and names the prefix that works. It does not if the export's retirements or other seals cover those names. While a step may yet retire them, the refusal is a `503`, and the command asks again.
To carry the whole seal, as a retirement is, would call the decided slots beyond the prefix never decided. A seal for each day would also close undated names, and cannot describe ids.

Listings and feeds state no seals, and a backup has no prefix, so none of them has this mistake.

**Test.** `TestAnExportThatEndsInsideADateHasItsSealOrIsRefused`.

**Cost.** Such names are exported only by the day, or under the rule's whole prefix.
