// Package stream carries calls between the Go client and a node: any number at
// once over one connection, answered in any order.
//
// A stream begins as an HTTP/1.1 request to switch protocols, so it shares the
// node's port and passes through proxies as a WebSocket does. From then on each
// side writes frames: a length, and one Call or Reply. Where a proxy drops the
// Upgrade header, each call is posted by itself instead (post.go), as is every Request.
package stream

import (
	"math"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// MaxWait is the longest that a read may wait. It bounds what a client that has gone leaves behind.
const MaxWait = 10 * time.Second

// Kind says what a call asks for.
type Kind uint8

// The kinds of call.
const (
	Propose Kind = iota
	Read
	GetMap // the reply's Value is the cluster file
	Probe  // a Direct Read that needs no right, and says Undecided whatever it finds
	Cancel // ends the wait of the Read with this ID, and has no reply of its own
)

// Ping is a Probe of no slot, which a node answers at once. Its outcome means nothing.
var Ping = Call{Kind: Probe}

// Behind is the value of the reply to a Ping, if more calls at once would only wait longer at the node.
const Behind = "behind"

// ProbePrefix begins the slot of every Probe.
const ProbePrefix = "probe/"

// Call is a client's request.
type Call struct {
	ID   uint64 // chosen by the client, and repeated in the reply
	Kind Kind
	// Direct says that the client has passed over the replicas before this one,
	// so the call must not be forwarded to them.
	Direct           bool
	Slot, Key, Value string
	Wait             time.Duration
	// Timeout is how much longer the caller waits, if it is not zero.
	Timeout time.Duration
	Trace   *Trace // nil for most calls
	// Batched says that others are about to follow, and should share its packet. It is not sent.
	Batched bool
	// Web, unless nil, is sent in place of a frame. Of the other fields only ID, Wait and Timeout then reach the node.
	Web *Request
}

// Trace is how a caller names a call, for a node's log of slow calls. Neither field may have over MaxTraceID bytes.
type Trace struct{ Parent, RequestID string }

// MaxTraceID is far more than a traceparent or a UUID takes.
const MaxTraceID = 512

// Outcome says how a call ended.
type Outcome uint8

// The outcomes. From Unavailable to Conflict, a reply's Value says what is wrong.
const (
	Won     Outcome = iota
	Decided         // for another proposal, if the call made one
	Undecided
	Unavailable
	Overloaded
	Invalid
	Denied
	Conflict
	Sealed
	Retired
	Cancelled // a Poster's own reply to a Request that was cancelled, which is no sign of the node
)

// Reply is a node's answer to one call.
type Reply struct {
	ID      uint64
	Outcome Outcome
	Value   string
	// MapVersion lets a client see that its map is stale, without polling.
	MapVersion uint32
	// Web is for a call that has one, unless nothing has come back.
	Web *Response
}

func (c Call) paired() bool  { return c.Kind != Cancel }
func (p Reply) paired() bool { return p.ID != 0 }

func (c Call) isAlone(balance int64) bool { return balance == 1 && !c.Batched }
func (Reply) isAlone(balance int64) bool  { return balance == 0 }

// Notice returns the reply to no call by which a node says that it has stepped aside, or that it is back. While it is aside it
// answers as ever, but others would be quicker. A client of release 0.3.0 ignores such a reply, as it does any that it does not wait for.
func Notice(aside bool, mapVersion uint32) Reply {
	if aside {
		return Reply{Outcome: Unavailable, MapVersion: mapVersion}
	}
	return Reply{Outcome: Undecided, MapVersion: mapVersion}
}

// Notice reports whether the reply is one, and what it says.
func (p Reply) Notice() (aside, ok bool) { return p.Outcome == Unavailable, p.ID == 0 }

// WithStarved returns a notice that also names the other nodes which only vote, by their addresses. A client of release 0.4.0 ignores those.
func (p Reply) WithStarved(addresses []string) Reply {
	p.Value = strings.Join(addresses, " ")
	return p
}

// Starved returns those of a notice.
func (p Reply) Starved() []string { return strings.Fields(p.Value) }

func (c Call) append(b []byte) []byte {
	b = wire.AppendUint(b, c.ID)
	b = wire.AppendUint(b, uint64(c.Kind))
	b = wire.AppendBool(b, c.Direct)
	b = wire.AppendString(b, c.Slot)
	b = wire.AppendString(b, c.Key)
	b = wire.AppendString(b, c.Value)
	b = wire.AppendUint(b, uint64(c.Wait))
	if c.Timeout > 0 || c.Trace != nil {
		b = wire.AppendUint(b, uint64(c.Timeout))
	}
	if c.Trace != nil {
		b = wire.AppendString(wire.AppendString(b, c.Trace.Parent), c.Trace.RequestID)
	}
	return b
}

// The strings of a call of up to maxSharedBytes are one allocation. The name of a larger one must not keep its value alive.
const maxSharedBytes = 512

func decodeCall(b []byte) (Call, error) {
	r := wire.NewReader(b)
	if len(b) <= maxSharedBytes {
		r = wire.NewSharingReader(b, string(b))
	}
	c := Call{
		ID:     r.Uint(),
		Kind:   Kind(r.UpTo(uint64(Cancel))),
		Direct: r.Bool(),
		Slot:   r.Text(),
		Key:    r.Text(),
		Value:  r.Text(),
		Wait:   time.Duration(r.UpTo(uint64(MaxWait))),
	}
	if r.Len() > 0 {
		c.Timeout = time.Duration(r.UpTo(math.MaxInt64))
	}
	if r.Len() > 0 {
		c.Trace = &Trace{Parent: r.Text(), RequestID: r.Text()}
		if max(len(c.Trace.Parent), len(c.Trace.RequestID)) > MaxTraceID {
			return c, wire.ErrMalformed
		}
	}
	return c, r.Finish()
}

func (p Reply) append(b []byte) []byte {
	b = wire.AppendUint(b, p.ID)
	b = wire.AppendUint(b, uint64(p.Outcome))
	b = wire.AppendString(b, p.Value)
	return wire.AppendUint(b, uint64(p.MapVersion))
}

func decodeReply(b []byte) (Reply, error) {
	r := wire.NewReader(b)
	p := Reply{
		ID:         r.Uint(),
		Outcome:    Outcome(r.UpTo(uint64(Retired))),
		Value:      r.Text(),
		MapVersion: r.Uint32(),
	}
	return p, r.Finish()
}
