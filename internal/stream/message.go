// Package stream carries calls between the Go client and a node: any number at
// once over one connection, answered in any order.
package stream

import (
	"time"
)

// MaxWait is the longest that a read may wait. Calls cannot be withdrawn, so it
// bounds what a client that has gone leaves behind.
const MaxWait = 10 * time.Second

// Kind says what a call asks for.
type Kind uint8

// The kinds of call.
const (
	Propose Kind = iota
	Read
	GetMap // the reply's Value is the cluster file
)

// Call is a client's request.
type Call struct {
	ID   uint64 // chosen by the client, and repeated in the reply
	Kind Kind
	// Direct says that the client has passed over the replicas before this one,
	// so the call must not be forwarded to them.
	Direct           bool
	Slot, Key, Value string
	Wait             time.Duration
}

// Outcome says how a call ended.
type Outcome uint8

// The outcomes. With the last three, a reply's Value says what is wrong.
const (
	Won     Outcome = iota
	Decided         // for another proposal, if the call made one
	Undecided
	Unavailable
	Overloaded
	Invalid
)

// Reply is a node's answer to one call.
type Reply struct {
	ID      uint64
	Outcome Outcome
	Value   string
	// MapVersion lets a client see that its map is stale, without polling.
	MapVersion uint32
}
