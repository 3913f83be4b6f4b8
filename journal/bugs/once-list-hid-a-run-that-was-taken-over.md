# `once list --open` hid a run that was taken over

**Found by** a model-run test of the clients.

**How it showed.** Run 1 was taken over by run 2, which declared that it did nothing. The list of open runs was empty, so the prefix looked safe to seal. After the seal, `once` said that run 1 was unfinished.

**Cause.** Only the last run of a name was listed.

**Fix.** A claim that a later run follows is listed as `taken over`, if the name's log ends with a release.

**Tests.** `TestListRunsGivesTheLastRunOfEachName`.

**Cost.** The log of such a name is read once more. `ListRuns` gives the name more than once.
