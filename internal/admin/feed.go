package admin

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Event returns the decision as an administrator's feed has it, with all that an export has.
func (d Decision) Event() stream.Event {
	listed := stream.Listed{Slot: d.Slot, Value: []byte(d.Value), Winner: d.Owner, Key: d.Key, At: d.Time()}
	return stream.Event{Kind: stream.DecisionEvent, Listed: listed, Joined: d.IsJoined(), Doubted: d.Format4 == paxos.Doubted}
}

// DecisionOf is the reverse of Decision.Event.
func DecisionOf(e stream.Event) Decision {
	return Decision{Slot: e.Slot, Proposal: stream.ProposalOf(e)}
}
