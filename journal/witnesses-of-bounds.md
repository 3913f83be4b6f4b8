# A witness for every bound

**The problem.** A report said "3 competing proposers" of a model that offered only two ([the bug](bugs/three-proposers-were-proved-with-two.md)). The search was right, and so was the verifier.
The goals, such as "a ballot pre-empted", were all reached by two.

**Options.**

- *More goals.* A goal is a step of one node, and a bound is a total over all nodes. The monitor could count, but each count multiplies the states, and goals also steer the sampler. Not built.
- *"Cut some runs short"* in a report says that a budget was spent. It said so of the two runs, so it would not have shown this bug.
- *A run that is sought apart from the search.* A complete search covers every run of the system, so any one run that reaches a bound shows that the search did. It costs no states, and the verifier can repeat it. This was chosen.

**Finding the runs,** for the 756 scenarios of the whole ladder, with at most 200 tries each:

| walk | scenarios without a witness for a reachable bound | processor time |
|---|--:|--:|
| any step, by weights drawn for each run | about 30 | 250 s |
| actions only, after which the group often settles | 13 | 39 s |
| also shunning some kinds of action, and letting all rivals propose at once | 1 | 25 s |

The last one needed a crash, two copies and a proposal at one node. That bound now asks only that the copies have ended. The hardest then takes 109 tries, and the limit is 2,500.

**What it found.** Over forty rungs printed a budget that no run could spend, such as unnoticed rollbacks beside `--wipes`. Those budgets are gone.

**What it does not show.** Each bound has its own witness, so none shows that two bounds are reached in one run. The proposers' ballots are for one slot in one run.
