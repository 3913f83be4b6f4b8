package node

import (
	"errors"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// With TLS a key is decided as IDENTITY:KEY, and without it as KEY. A winner's retry therefore has another key than
// its win if TLS has been turned on or off since, or the slot was imported across that. So the node that has the
// decision compares the two:
//
//   - A decided key that cannot be IDENTITY:KEY, or has the [access.PlainMark], was won without TLS. It belonged to
//     whoever had it, and still does. No identity owns it.
//   - Any other is an identity's, unless release 0.1.0 took it without TLS. With TLS, a caller who spells it out is taken
//     for a rival if that identity exists and the store has never run without TLS.
//   - Without TLS, KEY may be that of the identity that won, or of another that chose the same and lost.
//
// Where either answer could be wrong, the proposal is refused.

const (
	unknownWinnerWithTLS = "this value won the slot, but the node cannot tell whether this proposal did: the key was decided as it is written, " +
		"either before TLS was turned on, or for the identity that it begins with. 'verdict inspect' shows when"
	unknownWinnerWithoutTLS = "this value won the slot with a key of the form IDENTITY:KEY, and without TLS the node cannot tell whether that identity is the caller's: " +
		"put your own identity and a colon before the key"
)

// WinnerUnknown reports whether a proposal was refused for that reason. Its value has then won, under another key.
func (r Result) WinnerUnknown() bool {
	return r.Reason == unknownWinnerWithTLS || r.Reason == unknownWinnerWithoutTLS
}

// reconsider returns the outcome and value of the answer to a proposal whose value was decided, under its key or another.
// The value of a refusal is its reason.
func (n *Node) reconsider(outcome replica.Outcome, asked, decided paxos.Proposal) (replica.Outcome, string) {
	plain := access.IsPlain(decided.At)
	if outcome == replica.Won {
		if n.cfg.Guard == nil || plain == access.IsPlain(asked.At) { // with TLS, only an import has the mark
			return replica.Won, decided.Value
		}
	} else if n.cfg.Guard == nil {
		if !plain && isOwned(decided.Key, asked.Key) {
			return replica.Refused, unknownWinnerWithoutTLS
		}
	} else if isOwned(asked.Key, decided.Key) && !access.IsPlain(asked.At) {
		switch identity, _, _ := strings.Cut(decided.Key, ":"); {
		case plain || !access.MayBeOwned(decided.Key):
			return replica.Won, decided.Value
		case n.ranWithoutTLS.Load() || !n.cfg.Guard.HasIdentity(identity):
			return replica.Refused, unknownWinnerWithTLS
		}
	}
	return replica.Lost, decided.Value
}

// isOwned reports whether key is bare with an identity before it.
func isOwned(key, bare string) bool {
	_, rest, _ := strings.Cut(key, ":")
	return rest == bare && access.MayBeOwned(key)
}

// storedPlainText is the key under which the store notes that it has run without TLS.
const storedPlainText = "plain text"

// recallPlainText reads that note, or writes it. A full disk leaves it for the next start.
func (n *Node) recallPlainText(s *store.Store) error {
	note, err := s.Meta(storedPlainText)
	if n.ranWithoutTLS.Store(note != nil); err == nil && note == nil && n.cfg.Guard == nil {
		if err = s.SetMeta(storedPlainText, []byte{1}); errors.Is(err, store.ErrFull) {
			return nil
		}
	}
	return err
}
