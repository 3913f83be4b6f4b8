package admin

import (
	"context"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// Inspection is what a slot's replicas hold for it.
type Inspection struct {
	Slot  string `json:"slot"`
	Group uint32 `json:"group"`
	// Home is the node where proposals meet, and Rule the home rule that chose it, if one did.
	Home string          `json:"home"`
	Rule *paxos.HomeRule `json:"home_rule,omitempty"`
	// Decision is nil if no replica that answered knows of one. The slot may be
	// decided all the same; only a read can tell.
	Decision *Decision `json:"decision,omitempty"`
	// Conflict takes the place of Decision if the replicas hold several between them.
	Conflict *Conflict `json:"conflict,omitempty"`
	Replicas []Holding `json:"replicas"`
}

// Holding is one replica's record of a slot. One that knows the decision has
// dropped its ballots.
type Holding struct {
	Node     string                 `json:"node"`
	Seat     paxos.Seat             `json:"seat"`
	Home     bool                   `json:"home,omitempty"`
	State    diagnosis.ReplicaState `json:"state,omitempty"`
	Error    string                 `json:"error,omitempty"` // why nothing more is known
	Decided  bool                   `json:"decided"`
	Stage    string                 `json:"stage,omitempty"` // closed, sealed or retired, if a marker covers the slot
	Promised string                 `json:"promised,omitempty"`
	Voted    string                 `json:"voted,omitempty"`
	Proposal *Decision              `json:"proposal,omitempty"` // voted for, or decided; nil if it holds conflicting decisions
}

// Inspect asks a slot's replicas what they hold, and changes nothing.
func Inspect(ctx context.Context, n *node.Node, slot string) Inspection {
	layout := n.Map()
	route := layout.Locate(slot)
	home, _ := layout.Node(layout.Groups[route.Group][route.Order[0]].Node)
	inspection := Inspection{Slot: slot, Group: route.Group, Home: home.Name}
	if rule, _ := paxos.RuleFor(layout.HomeRules, slot); route.Zoned > 0 {
		inspection.Rule = &rule
	}
	var merged paxos.Record
	for _, found := range n.Records().Inspect(ctx, slot) {
		record := found.Record
		h := Holding{
			Node: found.Node, Seat: found.Seat, Home: found.Seat == route.Order[0], State: found.State,
			Decided: record.Decided, Promised: ballot(record.Promised), Voted: ballot(record.Voted),
		}
		if record.IsVoid() {
			h.Promised, found.Stage = "", max(found.Stage, seal.Sealed)
		}
		if found.Stage != seal.Open {
			h.Stage = found.Stage.String()
		}
		if found.Err != nil {
			h.Error = found.Err.Error()
		} else {
			merged = merged.Merge(record)
		}
		if record.Decided && !record.Conflicted() || record.HasVote() && record.Proposal != (paxos.Proposal{}) { // not a vote for void
			h.Proposal = &Decision{Slot: slot, Proposal: record.Proposal}
		}
		inspection.Replicas = append(inspection.Replicas, h)
	}
	if merged.Conflicted() {
		inspection.Conflict = new(ConflictOf(slot, merged))
	} else if merged.Decided {
		inspection.Decision = &Decision{Slot: slot, Proposal: merged.Proposal}
	}
	return inspection
}

func ballot(b paxos.Ballot) string {
	if b.IsZero() {
		return ""
	}
	return b.String()
}
