# A cut during a partial partition costs an answer

**Found by** the simulator.

**How it shows.** Two nodes of five could not be heard by two others, for over five seconds. Then one of those lost the other. A call at the fifth node, which had been in a majority all along, was refused after 1.85 s.
One of some 2,000 new seeds had that, and 6 of 200 that were all given these faults, with 25 ms between the nodes.

**Cause.** The call asks a replica every half second. The first two had lost their majority and did not know it yet. Their rounds outranked that of the third, which then needed a second ballot.

**What was tried.** To ask the node's own replica second. The same six seeds failed. [The tries for failing links](failing-links-on-slow-disks.md) are about the same rules.

**Fix.** A replica that has lost its majority does know something: its echoes are late. Each row adds to the one above.

| change | seeds that missed an answer | with an owed call of over 1.6 s |
|---|---|---|
| none | 8 of 300 | |
| A replica with sound links to no majority waits for a rival, though it suspects the rival (`standsBack`). | 0 of 400 | 16 of 800 |
| It waits half a second longer than a sound one, and does not repeat its round, which had kept the others waiting. | 1 of 3,000 | 34 of 3,000 |
| A connection that ends after three silent beats leaves its new dial two beats. The unheard end of a cut had taken 2.1 s to notice. | 0 of 2,400 | 25 of 2,400 |

Two more were tried on the second row, and left 11 and 9 slow seeds of 800, which was too little gain: to look at a slot as soon as its rival abandons it, and to refuse in place of waiting.
The margin is thin. Two of the last 2,400 had a call of over 1.8 s, since a call still spends half a second on each replica that is cut off.

**Tests.** The job `simulation` requires 400 such seeds to pass. `TestAReplicaWhoseOwnLinksFailLeavesARivalItsRoundUnlessThatIsDown`,
`TestARoundThatReachesNoMajorityDoesNotKeepTheOthersWaitingByAskingAgain` and `TestANodeThatCannotBeHeardDoesNotWaitOutItsDialsToNotice` have one rule each.

**Cost.** If a rival freezes while a replica's other links are unwell too, that replica waits up to 1.5 s for it.
