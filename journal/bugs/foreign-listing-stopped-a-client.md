# One listing from a stranger stopped a Go client

**Found by:** not recorded.

**How it showed.** A balancer led one listing to another cluster. Every later call failed as invalid, though the balancer led home again.

**Cause.** Only a new stream could name the right cluster, and the old one was sound, so none was dialled. It lasted until that stream had been idle for a minute.

**Fix.** A listing from another cluster closes the endpoint's stream.

**Test.** `TestOneListingFromAStrangerDoesNotStopAClientForGood`.

**Cost.** The calls on that stream are made again, or fail while the endpoints disagree.
