# The judge excused breaches

**Found by** the review of 0.1.0.

**How it showed.** `verdict chaos slow-disks` exited 0 with 141 refusals while all five nodes were up. So did a run that left 102,903
requests unsent, and one in which a stall of the recorder hid 870 missed answers.

**Cause.** A node counted towards no majority if a flush took over 150 ms, a read any time at all, or its files had ever been damaged. A link
counted as cut if it lost one packet. No deadline was judged from a stall of the recorder until 5 s after it, during the reading back, or at the proxy.

**Fix.** A disk or a link counts as down only if it alone uses up the two seconds. Three things are new in a report.

- *An impaired majority* and *the proxy* have lines of their own, and a breach of either makes the exit 3. They are apart because
  Verdict is known to miss them, and CI must still fail on one miss by a sound majority.
- A breach is *in doubt* if it would be none had the nodes stood still for as long as the recorder, or if the request was never sent. It is counted all the same.
- A run whose recorder stalled, ran out of files or left requests unsent is *inconclusive*, and exits 4, unless some breach is beyond doubt.

CI lists an inconclusive run in its summary, does not count its job as passed, and does not run it again. Safety, and every deadline away from the stall, still fail it.
So do a run that was cut short, which has read nothing back, and an unsent request that was owed an answer. A second reader found that these passed,
as did a wrong answer in one run of many if another stalled and a third ended in an error. With TLS a node that is being removed was excused for the
whole of its hand-over; it now owes answers up to the last one that shows that it still had its links.

**Tests.** `TestOnlyWhatLeavesNoTimeForAnAnswerExcusesAMajority`, `TestARecorderThatFellShortGivesNoPassAndHidesNoBreach`,
`TestCIPassesOverAStallAndTheKnownIssueAndNothingElse`, `TestARemovedNodeMayRefuseOnlyWithTLS`.

**Cost.** A script that runs `verdict chaos` on a busy machine now meets exit 4. Nothing changes in a node.
