package admin

import (
	"crypto/sha256"
	"fmt"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Conflict is a slot that was decided more than once. In an export it is a line
// that an import refuses, since only an operator can choose among its decisions.
type Conflict struct {
	Slot    string   `json:"slot"`
	Choices []Choice `json:"conflicting_decisions"`
}

// Choice is one of a Conflict's decisions.
type Choice struct {
	ID string `json:"id"` // see ChoiceID
	proposal
}

// Conflicts is a node's answer to a request for a group's conflicts.
type Conflicts struct {
	Conflicts []Conflict `json:"conflicts"`
	Next      string     `json:"next,omitempty"` // empty on the last page
}

// Settlement asks that a slot keep the decision with an ID.
type Settlement struct {
	Slot string `json:"slot"`
	Keep string `json:"keep"`
}

// Settled is the answer to a Settlement.
type Settled struct {
	// Unconfirmed are the slot's nodes that did not answer. They learn of it from the others.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// ConflictOf describes a record that is Conflicted.
func ConflictOf(slot string, record paxos.Record) Conflict {
	c := Conflict{Slot: slot}
	for _, p := range record.Decisions() {
		c.Choices = append(c.Choices, Choice{ChoiceID(slot, p), proposalOf(p)})
	}
	return c
}

// ChoiceID names one decision of one slot, in a form that is easy to type whatever its bytes.
func ChoiceID(slot string, p paxos.Proposal) string {
	sum := sha256.Sum256(wire.AppendString(wire.AppendString(wire.AppendString(nil, slot), p.Key), p.Value))
	return fmt.Sprintf("%x", sum[:8])
}

// String returns the conflict for a terminal.
func (c Conflict) String() string {
	text := fmt.Sprintf("slot %q\n", c.Slot)
	for _, choice := range c.Choices {
		text += fmt.Sprintf("  %s  value %.80q, key %q, proposed %s\n", choice.ID,
			either(choice.Value, choice.ValueBase64), either(choice.Key, choice.KeyBase64), choice.At.Format("2006-01-02 15:04:05.000 MST"))
	}
	return text
}
