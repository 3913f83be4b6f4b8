# A proposal that had waited for a rival was refused

**Found by** the simulator, in one seed of 400 with one-way cuts.

**How it showed.** A home that could hear nobody had sent its vote request. The call went on to a sound replica, which set it aside behind that round. When the round had been silent for a second, the replica
refused the proposal, and the call spent its last half second at another replica that was cut off. It missed promise 4, with a sound majority up.

**Cause.** A replica keeps the record of each slot that is open, but a proposal that is set aside has not reached it. A checkpoint took the slot's vote out of memory meanwhile, and a record that is not in memory
makes a replica refuse. The bug is in 0.3.0 too. We first suspected the rule by which a replica with bad links stands back, which turned out to have no part in it.

**Fix.** The record is pinned in memory while its slot has such a proposal.

**Test.** `TestAProposalThatWaitedForARivalIsNotRefusedBecauseItsRecordLeftMemory`.

**Cost.** One entry of a table for each slot with rivals. It was not timed.
