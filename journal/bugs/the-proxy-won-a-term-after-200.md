# The proxy won a term for nobody after it had answered `200`

**Found by** a model-run test of recent fixes.

**How it showed.** One node froze for a second. A caller of the proxy was told that another leads, and left. The leader resigned, the node woke, and 61 of 300 elections named that caller as their leader for a whole lease.

**Cause.** The proxy had hedged the campaign, and its first copy lay at the frozen node. The proxy cancels such a copy, but a waking node reads the request first.

**Fix.** As [for `once`](the-proxy-stranded-a-name-after-202.md). Each copy carries the header `Verdict-Before-Term`, and begins a term only while the latest is lower. The proxy begins with 1, and raises it only when it has been told that the latest term is over. After a `200` that term has begun, so no copy can win.
The bound is on the term that is followed, since a new one leaps after a restore. A copy that may not win looks instead, and so records the end of a silent term before it tells of it.
The Go client's own campaigns carry the header too, so one that is given up while it waits leaves nothing behind.

**Test.** `TestACampaignWinsNothingOnceTheTermThatBoundsItHasBegun`, `TestACampaignThatMayNotWinIsNeverToldThatItsOwnTermIsAnothers` and `TestACampaignMayWinOnlyTheTermThatComesNext`.

**Cost.** To win an election's second or later term takes one more round trip through the proxy, and for a Go client that has not been waiting for it.

**What remains.** Nodes of 0.4.0 ignore the header. The packages for Python, Node and Java do not send it: they [take up such a term](a-late-campaign-won-a-term-for-nobody.md) while they campaign, and a campaign that is given up may leave one, as the manual says.
