package paxos

import "math"

// A slot can also be decided to stay empty for ever. That is Paxos like any other, with the zero Proposal as its value:
// see replica/sealing.go.

// SealRound is above every round in which a client's proposal can be put forward for the first time.
const SealRound = 1 << 62

// SealBallot returns the one ballot of SealRound. All replicas share it, which is safe because it proposes only void.
func SealBallot() Ballot { return Ballot{Round: SealRound} }

// Void returns the record of a slot that will never have a decision. It is not Decided, and has no vote, so that
// whatever looks for decisions passes over it.
func Void() Record { return Record{Promised: Ballot{Round: math.MaxUint64}} }

// IsVoid reports whether r is the record that Void returns.
func (r Record) IsVoid() bool { return r.Promised.Round == math.MaxUint64 }
