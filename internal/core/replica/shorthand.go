package replica

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Every message bears its sender's epoch, which takes 56 bytes or more and seldom changes. So once a peer has shown the
// same epoch, a message about a slot bears only the epoch's stamp, a hash of eight bytes. The receiver looks the stamp
// up among its own latest epochs, and its replica gets the whole message, exactly as it was made.
//
// A stamp names an epoch by its content, so loss, reordering and restarts cannot give it another meaning. Two epochs of
// a group share a stamp about as seldom as two boots share an id. A message with an unknown stamp is lost, and its
// sender is told to write the epoch out again.

// ErrUnknownStamp reports a message whose epoch the receiver does not have.
var ErrUnknownStamp = errors.New("the message names an unknown epoch")

// Shorthand encodes and decodes the messages of one replica. It changes no message, so it is kept apart from Replica,
// where it would multiply the states of every search.
type Shorthand struct {
	shared  paxos.Seats // whose holders showed epoch in their latest messages
	stamp   uint64
	epoch   Epoch
	earlier [3]Epoch // for the messages that are under way while the epoch changes
}

// Stamp names the epoch, and is never 0. Each step is one-to-one, so epochs that differ only by a renewal differ before the last.
func (e *Epoch) Stamp() (h uint64) {
	for _, l := range e {
		for _, word := range [...]uint64{uint64(l.Term)<<32 | uint64(l.Holder), uint64(l.Count), l.Boot} {
			h = paxos.Mix(h ^ word)
		}
	}
	return max(h, 1)
}

func (s *Shorthand) follow(r *Replica) {
	if s.epoch != r.header.Epoch {
		copy(s.earlier[1:], s.earlier[:])
		s.earlier[0], s.epoch, s.stamp, s.shared = s.epoch, r.header.Epoch, r.header.Epoch.Stamp(), 0
	}
}

// Readers returns the seats to whose holders a message of r may go with a stamp.
func (s *Shorthand) Readers(r *Replica, m *Message) paxos.Seats {
	if m.Epoch != s.epoch {
		s.follow(r) // the answer may bear the stamp
		return 0
	}
	if m.Kind == Pull || m.Kind == Page {
		return 0
	}
	return s.shared
}

// RunReaders is Readers for a slot that r is about to put in a run.
func (s *Shorthand) RunReaders(r *Replica) paxos.Seats {
	if s.stamp != r.inRuns.stamp {
		return 0
	}
	return s.shared
}

// Append is like Message.Append, for one of the message's Readers.
func (s *Shorthand) Append(b []byte, m *Message) []byte { return m.encode(b, s.stamp) }

// IsStamped reports whether an encoded message needs a Shorthand to decode it.
func IsStamped(b []byte) bool { return len(b) > 1 && b[1]&withStamp != 0 }

// Peek returns the kind and the slot of a stamped message, and nothing for any other. It does not check the message.
func Peek(b []byte) (kind Kind, slot []byte) {
	if !IsStamped(b) {
		return 0, nil
	}
	r := wire.NewReader(b[2:])
	r.Word()
	return Kind(b[0]), r.Bytes()
}

// Decode decodes a message into m, which must be zero but for From and To.
func (s *Shorthand) Decode(m *Message, in *wire.Reader) error { return m.decode(in, s) }

// Expand sets e to the epoch that has a stamp. A nil Shorthand knows none.
func (s *Shorthand) Expand(stamp uint64, e *Epoch) bool {
	if s == nil {
		return false
	}
	if stamp == s.stamp {
		*e = s.epoch
		return true
	}
	for i := range s.earlier {
		if s.earlier[i].Stamp() == stamp {
			*e = s.earlier[i]
			return true
		}
	}
	return false
}

// NewShorthand returns the Shorthand of a replica that has just started.
func NewShorthand(r *Replica) (s Shorthand) {
	s.follow(r)
	return s
}

// Hear notes the epoch of a message that r has just received.
func (s *Shorthand) Hear(r *Replica, m *Message) {
	same := m.Epoch == s.epoch
	if !same {
		s.follow(r)
		same = m.Epoch == s.epoch
	}
	if same && m.From == s.epoch[m.Seat].Holder {
		s.shared = s.shared.With(m.Seat)
	} else {
		s.Forget(m.From)
	}
}

// Forget has the epoch written out for a node, until the node shows it again.
func (s *Shorthand) Forget(node NodeID) { s.shared &^= s.epoch.SeatsOf(node) }

// SeatsOf returns the seats whose latest holder is the node.
func (e *Epoch) SeatsOf(node NodeID) (seats paxos.Seats) {
	for seat := range e {
		if e[seat].Holder == node {
			seats = seats.With(paxos.Seat(seat))
		}
	}
	return seats
}
