package node

import (
	"errors"
	"strings"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// What replica.Judge is told of this node's use of TLS, and what a caller is told if its outcome is Unclear.

const (
	unknownWinnerWithTLS = "this value won the slot, but the node cannot tell whether this proposal did: the key was decided as it is written, " +
		"either before TLS was turned on, or for the identity that it begins with. 'verdict inspect' shows when"
	unknownWinnerWithoutTLS = "this value won the slot with a key of the form IDENTITY:KEY, and without TLS the node cannot tell whether that identity is the caller's: " +
		"put your own identity and a colon before the key"
)

// WinnerUnknown reports whether a proposal was refused because its outcome is replica.Unclear. Its value has then won, under another key.
func (r Result) WinnerUnknown() bool {
	return r.Reason == unknownWinnerWithTLS || r.Reason == unknownWinnerWithoutTLS
}

// unclear returns the result of a proposal whose outcome is replica.Unclear. Every replica would say the same.
func (n *Node) unclear() Result {
	if n.cfg.Guard == nil {
		return Result{Outcome: Unavailable, Reason: unknownWinnerWithoutTLS}
	}
	return Result{Outcome: Unavailable, Reason: unknownWinnerWithTLS}
}

// security returns the facts by which a proposal with this key is judged.
func (n *Node) security(key string) replica.Security {
	if n.cfg.Guard == nil {
		return replica.WithoutTLS
	}
	if name, _, joined := strings.Cut(key, ":"); joined && !n.ranWithoutTLS.Load() && n.cfg.Guard.HasIdentity(name) {
		return replica.AlwaysTLS
	}
	return replica.WithTLS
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
