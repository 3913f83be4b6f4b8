package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// Over HTTP/1 a call that waits holds its connection, so the client's next call opens
// another, and a handshake costs as much as ten calls. Around an outage that feeds on
// itself: thousands connect, and the node is busy with them when it has a backlog to clear.
// So a crowd is not let wait during an outage, nor just after.

// recovery is how long after an outage or a start that lasts. It is half of the time that
// a majority has before it must answer all; the other half is for noticing that it is back.
const recovery = 2500 * time.Millisecond

// futile reports whether the call would only join a crowd that waits to be refused.
func (c *call) futile() bool {
	if last := c.node.outage.Load(); last == nil || c.began.Sub(*last) > pace.Deadline || !c.node.door.Busy() {
		return false
	}
	status, member := c.node.replicas.StatusOf(c.route.Group)
	return member && !status.Heir && status.Voters < paxos.Majority(c.route.Size)
}

// crowdsRecovery reports whether the call's wait would cost a handshake, when those can least be afforded.
func (c *call) crowdsRecovery() bool {
	n := c.node
	if !c.holdsConnection || n.cfg.Guard == nil {
		return false
	}
	since := n.began
	if last := n.outage.Load(); last != nil {
		since = *last
	}
	return c.began.Sub(since) < recovery && n.door.Crowded()
}
