// Package contract is the verifier of proofs that take one node at a time. It
// never forms a state of the system, so its work is the sum of the nodes' states,
// not their product.
//
// A [Contract] says which messages can exist at each stage of a run. The proof has
// two parts, and each is a few passes over each node's table:
//
//   - keep.go: each node, given all that the contract allows, sends only what it
//     allows. So every step of every run is an edge in the tables.
//   - cases.go: no run made of those edges breaks a promise.
//
// The package does not know how a contract was found. It may fail to prove a
// system that is safe, but no contract makes it prove one that is not.
package contract

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Stage is the number of a stage. Every run starts in 0.
type Stage = uint32

// stage is all that the nodes need to agree on: which leading messages have been
// sent (see [check.System.Leads]), and a lower bound on what has been spent.
type stage struct {
	leads []local.Output // sorted
	spent local.Spent
	moves []Move
	// messages are those that may exist.
	messages table.Bits
}

// Move allows a node to take a run from one stage to another.
type Move struct {
	From, To Stage
	Node     int
}

// Send allows a message from a stage on, in all the stages that moves lead to.
type Send struct {
	From    Stage
	Message local.Output
}

// Contract is what each node may do, and so what it must expect of the others.
type Contract struct {
	Graph  *local.Graph
	stages table.Index[string, stage]
	// Moves and Sends are its terms, none of which follows from earlier ones.
	Moves []Move
	Sends []Send
}

// New returns the contract that allows nothing.
func New(g *local.Graph) *Contract {
	c := &Contract{Graph: g}
	c.stage(nil, 0)
	return c
}

// Stages returns the number of stages.
func (c *Contract) Stages() int { return c.stages.Len() }

// stage returns the stage with those sorted leads, having spent that much.
func (c *Contract) stage(leads []local.Output, spent local.Spent) Stage {
	key := local.AppendKey(local.AppendKey(nil, leads), []uint32{uint32(spent), uint32(spent >> 32)})
	return c.stages.Intern(string(key), func(_ uint32, s *stage) {
		s.leads, s.spent = slices.Clone(leads), spent
	})
}

// Allow adds terms.
func (c *Contract) Allow(moves []Move, sends []Send) {
	for _, m := range moves {
		if from := c.stages.At(m.From); !slices.Contains(from.moves, m) {
			from.moves, c.Moves = append(from.moves, m), append(c.Moves, m)
			c.spread(m.To, from.messages)
		}
	}
	for _, s := range sends {
		if !c.stages.At(s.From).messages.Has(uint32(s.Message)) {
			c.spread(s.From, table.BitsOf([]local.Output{s.Message}))
			c.Sends = append(c.Sends, s)
		}
	}
}

// spread allows messages in a stage, and in all that follow it.
func (c *Contract) spread(from Stage, messages table.Bits) {
	if s := c.stages.At(from); !messages.Within(s.messages) {
		s.messages.AddAll(messages)
		for _, m := range s.moves {
			c.spread(m.To, messages)
		}
	}
}
