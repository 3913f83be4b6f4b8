# Slots under a half-done seal read as undecided until the cluster was opened

**Found by** reading, after [the stewards had begun to finish a recovery's seals](recovery-left-seals-half-done.md).

**How it showed.** After a recovery, under a seal that held a long log of `once`, proposals got `410` and reads `404` until `verdict open`.

**Cause.** Such a seal stays only closed until then, since to finish it decides the plan's bridges. A read took a closed span for an open one.

**Fix.** A read that finds the slot closed and no vote runs the round that a proposal would, which makes that one slot void. The bridges stay votes, and `--seal-later` takes back the void records as before.
To refuse such reads would have stopped `once` under the seal. To send them as proposals was unsafe, since a round that began before the seal could take up their value.

**Test.** `TestARecoveredClusterFinishesAHalfDoneSeal`. The checker still proves its three rungs with a seal and a read, and finds the eleven planted bugs that need both.

**Cost.** While a seal is half done, the first read of an undecided slot takes two flushes, and leaves a record. Those three proofs take 89 s in place of 49 s, on three cores.
