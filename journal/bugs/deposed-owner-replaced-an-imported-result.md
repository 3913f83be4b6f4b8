# After an import, an owner that was taken over replaced a name's result

**Found by** a model-run test of exports.

**How it showed.** An export had a first claim and the second run's result, and lacked the takeover between them. The first owner repeated its end at the new cluster. That filled the gap, and callers who had been told *succeeded* were now told *failed*.

**Cause.** An end read only its own claim, and a search stops at the first result.

**Fix.** An end looks ahead as a search does, and proposes nothing before a later record. It need not if the claim [was made in this cluster](end-needed-unrelated-groups.md).

**Tests.** `TestAnEndDoesNotFillTheGapBeforeAResult`, and the search `import`.

**Cost.** The end of an imported run reads 15 more slots, and needs their groups.
