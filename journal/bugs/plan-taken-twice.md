# A machine that was put back took its plan again, and counted as current

**Found by** a model's reading of the recovery.

**How it showed.** A machine took a plan, voted, and was put back whole to before `apply`. It took the plan again, and its disk passed for current without those votes.

**Cause.** Only the counters of the new id showed that a plan had been applied, and they went back with the machine. `apply` then made fresh ones, which hid the reboot too.

**Fix.** A survey leaves a witness beside the rollback counters, which lasts for one boot, and the plan names it. If `apply` misses the witness, it marks the replicas as rebooted.
They then copy the others before they vote. To mark every recovered disk so would have made each recovery from a bare majority wait for `vouch`.

**Test.** `TestAMachineThatIsPutBackWholeAndTakesItsPlanAgainIsNotCurrent`.

**Cost.** A reboot between the survey and `apply` now costs what one after `apply` does. A majority that is put back, or a snapshot of memory, goes unnoticed as at any other time.
