# A repeated campaign won beside a rival

**Found by** a model-run test of elections.

**How it showed.** A campaign was repeated with its token as its lease ended. It got `201`, and so did a rival, for the next term. Both led for a lease.

**Cause.** The repeat read the silence and then beat, and the rival judged between the two. A copy could also take an older copy's entry for its own.

**Fix.** A repeat appends an entry that confirms its term, so it competes with the rival for one number. Each entry names the attempt that made it.

**Tests.** The searches `repeats` and `renewals`, with three planted bugs.

**Cost.** One entry for each repeat.
