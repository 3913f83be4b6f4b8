# A log whose last slot was retired before the opening was not bridged

**Found by** a model-run reading of [the late bridges](restore-bridged-too-early.md).

**How it showed.** A restore brought only `last/once/17`, which was retired before `verdict open`. The first sixteen slots stayed undecided, which `once` takes for a name that never ran.

**Cause.** With no record to copy, a node offered no bridge. A recovery uses the same code.

**Fix.** It offers empty bridges, as for a conflict. To bridge before the retirement instead would copy a value that is to be erased, and take slots that an import may still fill.

**Test.** `TestALogIsRetiredOnlyAsAWholeBeforeTheOpeningAndThenNotBridged`, since such an order is [now refused](../once-ends-and-releases.md#retiring-part-of-a-log).

**Cost.** A log that is retired whole is offered bridges too, which all lose.

**A wrong guess.** An opening reads the map twice, so a restore that ends in between seemed to let it skip the bridges. But that end overtakes the opening's ticket,
as `TestAClosedClusterAnswersNoClientInAnyProtocol` now checks.
