# Three proposers were proved safe with two

**Found by** a model-run test of the checker.

**How it showed.** With `--proposers 3 --stand-ins 1 --runs`, the planted bug `last-vote-adopted` was "Proved safe: 3 competing proposers", and its certificate held.

**Cause.** All three could be the home, so all proposed in runs, of which the budget allowed two. Nothing compared the printed bounds with what the model offers.
Likewise `--runs --anywhere` never let two nodes other than the home both propose, and several reports printed budgets that no run could spend.

**Fix.** The budgets follow from who proposes in runs. [Every bound needs a witness](../witnesses-of-bounds.md), or `check` exits 1 and `verify` refuses.

**Test.** `TestThreeProposersWhoShareTwoRunsHaveNoWitness`, `TestEveryCountHasABoundToReach`, `TestEveryBoundOfEveryRungHasAWitness`.

**Cost.** Some tens of milliseconds for a proof, and some seconds for bounds that no run reaches. Those now exit 1 where they exited 0.
