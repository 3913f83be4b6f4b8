# Waits made a storm of handshakes in HAProxy

**Found by** a tester of the clients.

**How it showed.** On busy cores and with no fault, a Node client held 200 waits through the shipped HAProxy. That opened 15,000 connections in 40 s, and most of the client's proposals failed.

**Cause.** The waits began together, and needed 400 handshakes. Those took longer than HAProxy's limit of 1 s, so it gave them up and began them again, for ever.
And every 5 s the client cancelled each wait's twin, which in HTTP/1.1 closes the connection to the node. So the burst came back.

**Fix.** HAProxy gives a connection 10 s. After "undecided" a package lets the twin end by itself. The first change brought the run to 2,000 connections, with calls of up to 1.9 s, and both to 680 and 0.1 s.

**Tests.** `TestHAProxyDoesNotGiveUpASlowHandshake`, `TestAWaitThatIsStillUndecidedCancelsNoRequest`.

**Cost.** A request for which HAProxy dials a node that has just fallen silent no longer moves on after 1 s. It is ended when the checks fail, like those on kept connections.
A wait may hold a third stream for a moment, or for 3 s at a frozen node.

## What remains

nginx has a storm of its own, with these fixes and without them. Three nodes were frozen for 5 s under 200 calls a second, and one worker on a shared core was still behind 20 s later.
It seems to begin more handshakes than it can finish before the clients give their requests up. A longer `proxy_connect_timeout` did not help. With four workers no call missed promise 4.
On busy cores, bursts of 1,000 calls that found no connection open did the same with no outage, and with four workers too.
So did 450 waits that began together, and there the packages did worse with these fixes than before: 104 to 254 of 260 proposals failed, in place of 0 to 81. The cause of that is not known.
In six more runs of Java with each package, on three shared cores, proposals were late in all twelve. Most of them failed in two runs with the fixes, and in none without. But they also did in the one run
that had only the three changes to Java undone, so chance plays a large part. Wherever nginx's log was read, it had given up hundreds or thousands of handshakes at its limit of 700 ms, which [two frozen nodes](nginx-waited-for-two-frozen-nodes.md) need.
`TestKnownIssueAnNginxThatIsShortOfProcessorStaysBehindAfterAnOutage`, `TestKnownIssueWaitsThatBeginTogetherPutNginxBehind`

## A new Java client

With no balancer, 450 waits that began together held up a new JVM's proposals: their 1,350 requests went first, through code that was not compiled yet. Now two waits begin at a time, and one more for every 16 that have begun.
On two busy cores that also ran five nodes, the slowest proposal went from 1.6 to 2.2 s to 0.8 to 1.4 s. On twelve quiet ones it takes 0.2 s. If no wait is ever sent, the first proposal takes 0.3 to 0.4 s there on the two.

Eight at a time left the first proposal 0.9 to 1.4 s, against 0.7 to 0.9 with two. A pool of two threads for the JDK's client gained nothing. To hold a turn for 250 ms in place of 50 gained nothing either, and would cost distant clients more.

**Since then.** nginx [passes TLS through](../balancers.md), and so neither balances single requests nor shakes hands with the nodes.
