# A slow campaign led beside the next leader

**Found by** a model-run test of the clients.

**How it showed.** A campaigner was paused for about one lease before it read its `201`. It was then told that it held term 1, up to 0.4 s after a rival had won term 2, in 14 of 80 elections.

**Cause.** After a slow win all four clients began the term with a renewal. A renewal only beats, so it can succeed just after a rival has found the term silent. That harms no holder whose lease still runs, but this one's had run out.

**Fix.** After a slow win the client repeats its campaign, which competes with the rival for one entry. It renews alongside, and leads only if that campaign wins and the renewals have kept the term since it was sent.
To count the lease from the repeat alone would never end where a campaign takes most of a lease, which was the bug that the renewal had mended.

**Test.** `TestARenewalDoesNotBeginATermWhoseLeaseHasRunOut` and `TestACampaignThatTakesLongerThanItsLeaseStillLeads`, in the conformance suite.

**Cost.** A campaign that takes over two fifths of its lease takes twice as long, and stores one more entry.
