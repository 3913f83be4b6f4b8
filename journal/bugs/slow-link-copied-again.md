# A catch-up over a slow link copied everything three or four times

**Found by** the review of 0.1.0.

**How it showed.** A node with an empty disk, behind 20 Mbit/s, received several times the 61 MB that it lacked.

**Causes.** A page that had queued for a second was taken for lost, and its records were fetched from another seat. When it came after all, it led to a
second pull, and two were out from then on. A fetch of up to 16 records counted as small, whatever their size, so the next seat sent them again before they were flushed.
And the connection was given up if its echo was 10 s behind the pages.

**Fix.** A pull is lost only if its connection has broken, or has delivered all that the other node sent in the second after it (`Network.Underway`). An earlier pull's page leads
to no pull. Bytes count towards a large fetch, and as a sign of life on that connection. Hand-overs and background repair use the same code.

To wait for every late page would tie a catch-up to one slow source. So a fetch whose first page is late tries another seat, one fetch at a time for each node, and others
follow if that page beats the link that was left four times over. Our first try moved them all at once, and copied 1.8 times the data when the slow link was the node's own.

**Tests.** `TestACatchUpOverASlowLinkDoesNotCopyEverythingAgain`, `TestACatchUpOverASlowLinkCopiesEachRecordOnce` and `TestACatchUpLeavesASourceWhoseLinkIsSlow`.

**Cost.** A fetch stays with a source that becomes slow after its first page. If only the connection for copying falls silent, that takes 10 s to notice, and not one.
