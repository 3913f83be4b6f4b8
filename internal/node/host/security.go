package host

import (
	"errors"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// security returns the facts by which a proposal with this key is judged.
func (n *machine) security(key string) replica.Security {
	if n.Guard == nil {
		return replica.WithoutTLS
	}
	if n.ranWithoutTLS.Load() {
		return replica.OnceWithoutTLS
	}
	if name, _, joined := strings.Cut(key, ":"); joined && n.Guard.HasIdentity(name) {
		return replica.AlwaysTLS
	}
	return replica.WithTLS
}

// RanWithoutTLS reports whether the node does or did, or any of its replicas has heard that the cluster did.
func (rs *Replicas) RanWithoutTLS() bool {
	return rs.node.Guard == nil || rs.node.ranWithoutTLS.Load() || slices.ContainsFunc(rs.host.Load().all(), func(g *group) bool {
		header, _, _ := rs.Headers(g.id)
		return header.PlainText
	})
}

// StoredPlainText is the key under which the store notes that it has run without TLS.
const StoredPlainText = store.PlainTextNote

// recallPlainText reads that note, or writes it. A full disk leaves it for the next start.
func (n *machine) recallPlainText(s *store.Store) error {
	note, err := s.Meta(StoredPlainText)
	if n.ranWithoutTLS.Store(note != nil); err == nil && note == nil && n.Guard == nil {
		if err = s.SetMeta(StoredPlainText, []byte{1}); errors.Is(err, store.ErrFull) {
			return nil
		}
	}
	return err
}
