# A late page of 0.2.0 counted in a catch-up

**Found by** a reading of [an earlier fix](old-release-hid-a-loss-from-a-catch-up.md). It was shown in the core, and not on real processes.

**How it showed.** b ran 0.2.0, and its page said that it was empty. Before that page arrived, b caught up, and e was put back. The upgraded a believed the page, and voted without a decision that only b held.
A second loss at one node of 0.2.0 went unnoticed too.

**Cause.** A page of 0.2.0 does not repeat the doubts of its pull, so it counted whenever it came. It has no boot id either, so two processes looked like one.

**Fix.** `replica/lastrelease.go`. That release does repeat the boot id of a pull, whose top byte was free. A pull to such a node now numbers its doubts there.
And the link's handshake, which has always named the process, stands in for the source's boot id.

**Tests.** `TestALatePageOfTheLastReleaseDoesNotCount`, `TestASecondLossAtASourceOfTheLastReleaseIsANewDoubt`.

**Cost.** One more round of probes for each such source that does not vote, during the upgrade only. The catch-ups that a node of 0.2.0 makes itself are beyond any fix.
