# A dead new holder held up the other seats of its group

**Found by** a model-run test of changes of members.

**How it showed.** f died just after it was granted e's seat. Then d died, and `verdict node replace d g` never ended, though three replicas voted.

**Cause.** A seat was granted out of turn only if the group had no majority without it.

**Fix.** It also is if every new holder that it would wait for is away, and a majority votes without the seat (`waitsInVain` in `moves/steps.go`).

**Test.** `TestANewHolderThatIsAwayHoldsUpNoOtherSeat`.

**Cost.** Two seats of a group of five move at once more often.
