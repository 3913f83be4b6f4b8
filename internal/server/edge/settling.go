package edge

import "time"

// After an outage all callers come back at once, and often at one node. In HTTP/1.1 each call that finds the connections
// taken dials another, which can be more handshakes than a small node computes in time, in any order. But for five seconds
// promise 4 owes them only a prompt refusal. So in that time a node with a crowd at its port refuses the calls that would
// hold the connections. Those are free for the next calls, the dials end, and the crowd's own calls are answered.

// NewMajority is for how long calls make way after a majority has come back. That outlasts the second for which a
// balancer avoids a node. Any longer, and callers that retry a refusal at once keep the node from clearing its backlog.
const NewMajority = 2 * time.Second

// MustMakeWay reports whether a call should be refused rather than hold this connection while the replicas decide.
// Each call that comes meanwhile would dial another, and join the crowd.
func (c *Conn) MustMakeWay(majorityIsNew func() bool) bool {
	hs := c.set.handshakes
	if !hs.pools.crowded(c.address()) || !majorityIsNew() {
		return false
	}
	hs.storm.end() // it would leave dials in the kernel until they are owed an answer
	return true
}
