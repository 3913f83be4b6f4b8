# Slow campaigns burnt terms and never led

**Found by** a model-run test of chains and elections.

**How it showed.** With round trips of 100 ms and a lease of 1 s, the only candidate won term after term, and used none.

**Cause.** Each client gave a campaign up after three fifths of the lease, since the lease counts from when it was sent, and drew a new token.

**Fix.** A campaign keeps its token until it is answered. If that has taken long, the term begins with a renewal, which is quicker, and counts from that. The packages also campaign again if they are told that the term has ended, where they used to fail.

**Test.** `TestASlowCampaignWinsTheFirstTerm` in the conformance suite.

**Cost.** One renewal more after a slow campaign.
