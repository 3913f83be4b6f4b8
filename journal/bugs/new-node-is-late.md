# A new node is late as it starts under the peak

**Found by** the audit. **It is open.**

**How it shows.** In `peak-replace`, with TLS and a core for each node, 83 and 49 calls at the new node took up to 2.1 s. Two other runs had none. All were answered rightly.

**Cause.** It is not known. The node's one core is full for about a second while it copies, and the machine was busy.

**Not tried.** No fix was.

**Test.** `TestKnownIssueANewNodeIsLateAsItStartsUnderThePeak`. **Cost.** None, since nothing was changed.
