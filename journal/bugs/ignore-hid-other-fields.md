# `check.Ignore` hid more than its path

**Found by** a model-run test of the checker.

**How it showed.** `Ignore[replica]("stats.n")` also left out `round.n`, of the same type. The search never got past the first round, and a broken system was "safe", with a certificate that held.

**Cause.** Only the path's last struct and field were kept, since each type had one plan of comparison.

**Fix.** A plan belongs to a type together with the paths that are still to be followed into it. If one object is reached both by an ignored path and by another, the search ends in an error that names the other. A pointer back to an owner is no such path.

**Test.** `TestAnIgnoredPathHidesNoOtherFieldOfItsType`, `TestMemoryThatIsIgnoredOnOnlyOneOfItsPathsHasNoKey`.

**Cost.** A program that relied on the wider effect must give each path, or call `Ignore` on the inner type.
