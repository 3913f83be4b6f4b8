# Under a longer prefix, half-retired names passed for never decided

**Found by** a model-run test of the operator's tools.

**How it showed.** After the import of [a half-done step](tools-took-a-loose-step-for-all-groups.md), a deleted name read as retired. But a listing, a seal or an export of one payment's prefix showed neither decision nor retirement.
On the original cluster such an export had the opposite fault: it retired the whole prefix, and its import dropped the decisions that were kept.

**Cause.** Only reads knew of half-retired names, and a span that was cut to a prefix was no longer loose.

**Fix.** Listings and counts name such spans. An export retires its prefix only if it has no decision, and otherwise carries the loose span.

**Test.** `TestAHalfDoneStepShowsUnderALongerPrefix`.

**Cost.** An export of the second kind needs `--wider-retirements`. Under a loose span, a page of a listing walks the markers that sort before its prefix.

**Left open.** The feed was not told, since a reader that got the prefix as retired might drop the decisions that were kept. [It now is](watch-missed-half-retired-names.md). A later seal hid these names, which is [mended in part](later-seal-hid-half-retired-names.md).
