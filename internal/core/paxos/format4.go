package paxos

import (
	"strings"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Disk format 4 stored a proposal as a key, a value and a time. With TLS the key was IDENTITY:KEY. A key of that
// shape which was given without TLS, such as job:7, had an offset added to its time to say so, except in release 0.1.0.
//
// Such a proposal is read into today's fields, and remembers how it was written. It encodes again to the same bytes,
// so no stored record is rewritten, and every digest of records stays true.

// Format4 says how disk format 4 wrote a proposal. It is zero for a proposal that was made since.
type Format4 uint8

const (
	// bare: the key cannot be IDENTITY:KEY, so it has no owner.
	bare Format4 = iota + 1
	// marked: the time said that the key has no owner.
	marked
	// Joined: the key was stored as Owner:Key. Either Owner proposed Key, or a caller without TLS proposed
	// the whole of Owner:Key to release 0.1.0. The record cannot tell which.
	Joined
	// Doubted: Joined, and imported from a cluster that knew that it had run without TLS. The record says so itself,
	// since its new cluster may always have had TLS. It has an encoding of its own, which release 0.2.0 cannot read.
	Doubted
)

// IsJoined reports whether the proposal is Joined or Doubted.
func (p Proposal) IsJoined() bool { return p.Format4 == Joined || p.Format4 == Doubted }

const (
	plainMark     = 1 << 47
	maxMarkedTime = 1<<43 - 1
	// The limits of format 4, which must not follow today's.
	maxPlainKey, maxIdentity = 128, 63
)

// JoinedKey returns Owner:Key, or the key alone if it has no owner.
func (p Proposal) JoinedKey() string {
	if p.Owner == "" {
		return p.Key
	}
	return p.Owner + ":" + p.Key
}

// SplitJoinedKey returns the parts of a key that has the shape IDENTITY:KEY, or false.
func SplitJoinedKey(joined string) (owner, key string, ok bool) {
	const alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	owner, key, _ = strings.Cut(joined, ":")
	return owner, key, key != "" && owner != "" && len(owner) <= maxIdentity &&
		strings.Contains(alphanumeric, owner[:1]) && strings.TrimLeft(owner, alphanumeric+"._-") == ""
}

// JoinedProposal returns a proposal that is Joined, from the parts that SplitJoinedKey gave. It is for the lines of
// an old export. It returns false if the time would pass for the offset.
func JoinedProposal(owner, key, value string, at uint64) (Proposal, bool) {
	p := Proposal{Owner: owner, Key: key, Value: value, At: at, Format4: Joined}
	return p, !isMarked(p.JoinedKey(), at)
}

func isMarked(key string, at uint64) bool {
	return at&^maxMarkedTime == plainMark && len(key) <= maxPlainKey
}

// readFormat4 reads the rest of a proposal whose key, which is never empty, has been read.
func readFormat4(r *wire.Reader, stored string) Proposal {
	p := Proposal{Key: stored, Value: r.Text(), At: r.Uint(), Format4: bare}
	if isMarked(stored, p.At) {
		p.At, p.Format4 = p.At-plainMark, marked
	} else if owner, key, ok := SplitJoinedKey(stored); ok {
		p.Owner, p.Key, p.Format4 = owner, key, Joined
	}
	return p
}

func (p Proposal) appendFormat4(b []byte) []byte {
	if p.Format4 == marked {
		p.At += plainMark
	}
	return wire.AppendUint(wire.AppendString(wire.AppendString(b, p.JoinedKey()), p.Value), p.At)
}
