# Waits of the Go client were repeated without a pause

**Found by** a model-run test of the clients.

**How it showed.** With 12,000 waits on three nodes, the client took over a core.

**Cause.** A wait that a node sheds becomes a plain read. That says "undecided" at once, and `Wait` asked again.

**Fix.** After an early "undecided", `Wait` pauses for up to 50 ms, and four times as long after each further one, up to 2 s. The three packages already paused.

**Tests.** `TestAWaitThatIsShedAsksAgainOnlyAfterAPause`, and for the packages `TestAWaitThatNoNodeHoldsIsNotRepeatedWithoutAPause`.

**Cost.** A wait that no node holds learns of the decision up to 2 s late.
