# A sealed election called a live term over, and then held it again

**Found by** a model-run test of the day's fixes.

**How it showed.** A leader had a lease of an hour in a sealed election, and three of five nodes restarted. Of 300 looks, 27 said that the term was over. One renewal got `409`, and the next `200`.

**Cause.** With nowhere to store an end, the term counted as over if no keeper in the poll remembered a beat. That depended on who answered first. The model did not require that a live term is never called over.

**Fix.** Only a stored end is ever told: see [the design](../silence.md). The model has the missing rule, and has lost its exception for seals.

**Tests.** `TestASealedElectionCallsNoTermOver`, and the search `seal` with two planted bugs.

**Cost.** A look at a sealed election whose last holder is silent gets `410`, where it got `"held":false`.
