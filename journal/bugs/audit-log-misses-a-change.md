# A change of homes was in no audit log

**Found by** the review of 0.1.0.

**How it showed.** A rule was set at one node, unset at another, and set again at the first. The logs had two lines.

**Cause.** A node leaves out a request that equals the last that it saw, since the command polls with it.

**Fix.** A repeat is also recorded whenever it makes the node propose a new map, and before that.

**Test.** `TestAChangeThatWasUndoneAtAnotherNodeIsLoggedWhenItIsMadeAgain`.

**Cost.** A change that had to wait for another has two lines.
