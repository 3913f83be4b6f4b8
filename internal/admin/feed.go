package admin

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Event returns the decision as an administrator's feed has it, with all that an export has.
func (d Decision) Event() stream.Event {
	listed := stream.Listed{Slot: d.Slot, Value: []byte(d.Value), Winner: d.Owner, Key: d.Key, At: d.Time()}
	return stream.Event{Kind: stream.DecisionEvent, Listed: listed, Joined: d.Format4 == paxos.Joined}
}

// DecisionOf is the reverse of Decision.Event.
func DecisionOf(e stream.Event) Decision {
	d := Decision{Slot: e.Slot, Proposal: paxos.Proposal{Owner: e.Winner, Key: e.Key, Value: string(e.Value), At: uint64(e.At.UnixMilli())}}
	if e.Joined {
		d.Format4 = paxos.Joined
	}
	return d
}
