# A newcomer that was removed after its claim counted as dead

**Found by:** not recorded.

**How it showed.** A new node claimed a seat, stopped, and was replaced. Another node rebooted. With every machine up again and every disk whole,
a group of three refused until an operator vouched.

**Cause.** The newcomer may have voted, so the older holder's disk no longer stood for the seat. Only the newcomer's disk could show whether it had,
but the map dropped it at once, and it ran no replica.

**Fix.** The map keeps a removed node as leaving while a hand-over goes on, and it runs the replicas whose seats it had claimed. If the next holder has not
claimed yet, the newcomer simply ends its catch-up. If that has, the newcomer's page says that it never voted. The heir then passes it over and inherits from the holder
before, for which each replica remembers two former terms (`replica/succession.go`). A node that gets its own seat back does the same. The status counts the newcomer's vote.

Such a seat cannot count as current. No majority need have the newcomer's claim, so after losing its disk it may vote under a lesser one, which the greater hides.
The story `an_heir_passes_over_one_that_never_voted` plays that. So the seat counts like a rebooted disk, which is enough when every machine is up.

**Tests.** `TestARebootNeedsNoOperatorThoughANewcomerWasRemovedAfterItsClaim` and the three after it. The checker now requires a change to end
in this case too, and finds `heir-never-passes-over-another`. With a lost disk besides, it only samples.

**Cost.** Some 15 bytes in a header or a page for each seat that has changed hands twice. With TLS, the removed node's certificate is good until the hand-over ends.

**What remains.** An heir passes over one holder only: `TestKnownIssueARebootNeedsAVouchAfterThreeNewcomersStoppedInOneSeat`. Each more would take one more term in every header.

**Since then.** [Moves were designed anew](../moving-a-seat.md#what-it-costs). The wait for a `vouch` is still open, and now takes only one such holder: `TestKnownIssueARebootNeedsAVouchAsASeatMovesOnFromADeadNewHolder`.
