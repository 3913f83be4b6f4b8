# `verdict check` exited 0 without searching its bounds

**Found by** the review of 0.1.0.

**How it showed.** The budget ended just as a sampled rung took its last sample. The check said "safe" and exited 0, and had never begun the bounds that it was given.

**Cause.** The ladder stopped after any search that was not safe once time was up, and concluded from the searches so far. None of those was incomplete.

**Fix.** It stops early only after a search that is incomplete, which then decides the result.

**Test.** `TestACheckThatIsStoppedBetweenTwoSearchesIsNotSafe`.

**Cost.** None.
