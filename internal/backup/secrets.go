package backup

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The writer of an encrypted backup has no private key, and yet must go on from its last segment, and merge segments. So a header
// stays readable, and whatever in it names a slot or a prefix moves into a secret. A merge keeps all the secrets of its parts.

// secret is the private part of one header.
type secret struct {
	additions
	// Rules is nil if they are as before.
	Rules *[]admin.Retention `json:"rules,omitempty"`
}

// concealer remembers what this run has put into secrets, since no merge can take out what is repeated.
type concealer struct {
	keys    archive.Keys
	retired *seal.Markers
	rules   *[]admin.Retention
}

func (c *concealer) conceal(h *header) error {
	s := secret{additions: h.additions}
	s.Retired = stream.SpansOf(setOf(h.Retired).Since(c.retired))
	c.retired = c.retired.Merge(setOf(s.Retired))
	if rules := append([]admin.Retention{}, h.Rules...); h.rulesRead && (c.rules == nil || !slices.Equal(*c.rules, rules)) {
		s.Rules, c.rules = &rules, &rules
	}
	h.Encrypted, h.additions, h.Rules, h.rulesRead = true, additions{}, nil, false
	text, err := json.Marshal(s)
	if err != nil || bytes.Equal(text, []byte("{}")) {
		return err
	}
	sealed, err := encrypt(c.keys, text)
	h.Secrets = [][]byte{sealed}
	return err
}

// reveal puts back what conceal took out of a header.
func (f Folder) reveal(h *header) error {
	parts := make([]segment, len(h.Secrets))
	for i, sealed := range h.Secrets {
		var s secret
		text, err := f.decrypt(true, sealed)
		if err != nil {
			return err
		} else if err := json.Unmarshal(text, &s); err != nil {
			return err
		}
		if parts[i].additions = s.additions; s.Rules != nil {
			h.Rules, h.rulesRead = *s.Rules, true
		}
	}
	h.additions, h.Secrets = join(parts).additions, nil
	return nil
}
