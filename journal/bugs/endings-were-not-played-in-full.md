# The library passed a system whose ending should have failed

**Found by** a model-run test of the checker.

**How it showed.** Three endings had one name, and the third failed. The report said "from each all 3 endings", and "safe". On a FIFO network, an ending was offered one vote again and again, so a system that lacked a vote passed too.

**Cause.** A step finds its ending by name, and nothing required the names to differ. The run of an ending did not get the system's network. Reading that code showed a third false pass: a panic or a broken promise within an ending was lost, unless `Play` returned it.

**Fix.** Every search refuses endings or lemmas that share a name, or that lack a part. An ending runs on the system's network, is offered no step of a node that it leaves out, and fails if any of its steps does.

**Test.** `TestAnEndingOrLemmaThatCouldNeverBePlayedIsRefused`, `TestAnEndingHasTheSystemsNetwork`, `TestAnEndingIsOfferedNoStepOfANodeThatItLeavesOut`, `TestAViolationWithinAnEndingCountsThoughItsPlayPassesOverIt`.

**Cost.** A system with such names now gets an error.
