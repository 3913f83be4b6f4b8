# A listing through the proxy failed while one node was frozen

**Found by** the review of 0.1.0, which saw it once.

**How it showed.** With one of three nodes frozen, `GET /v1/decisions` at the proxy got `503`, once for each time that the frozen node was the one in use.

**Cause.** The Go client keeps to one endpoint for listings, and gave it 3 s for a page. The proxy gives the whole call 1.9 s.

**Fix.** After 0.5 s the client asks the next endpoint as well, up to three at once, and takes the first page (`client/list.go`).
It asks no endpoint twice at once, which could use up the attempts. And it passes over one that answers as no node does, such as a web server with `404`.
That ended the listing as invalid, and did so every time, since the client kept to that endpoint or to the silent one before it.

**Test.** `TestAListingAsksOtherNodesWhileTwoAreSilent`, `TestAListingAsksASilentNodeOnlyOnceAtATime`, `TestAListingPassesOverAServerThatIsNoNode`.

**Cost.** A page that is slow at every node is read up to three times, and counts against the rate at each.
