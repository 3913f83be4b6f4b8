# The model blamed sound code under two mixes of flags

**Found by** a model-run test of the checker, which sampled 2,800 mixes.

**How it showed.** `--went-back` with `--home-away` or `--floor` reported two decisions, of which the first was never made. `--replicas 5 --retries 1 --floor` reported a broken lemma.

**Cause.** The monitor assumed that the home had decided before the search, and nothing checked that. The lemma took a replica for able to vote below its floor.

**Fix.** The monitor starts from the decision that the home's disk held, whose absence is a bound without a witness, and those mixes are refused. The lemma knows the floor.

**Test.** `TestWentBackIsRefusedWhereTheHomeCannotDecideFirst`, `TestTheLemmasKnowThatAFloorRejectsTheHomeBallot`. **Cost.** None.
