package stream

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// Tally is the count and the digest of some decisions, whatever their order. A seal gives one, and any later listing of
// the same prefix gives it again.
type Tally struct {
	Count  uint64 `json:"count"`
	Digest Digest `json:"digest"`
}

// Digest is the sum, modulo 2^256, of the SHA-256 of each decision's name, a zero byte, and its value.
type Digest [sha256.Size]byte

// Add counts one decision.
func (t *Tally) Add(slot, value string) {
	text := make([]byte, 0, 512)
	t.Merge(Tally{1, sha256.Sum256(append(append(append(text, slot...), 0), value...))})
}

// Merge counts the decisions of another tally.
func (t *Tally) Merge(other Tally) {
	t.Count += other.Count
	for i, carry := len(t.Digest)-1, 0; i >= 0; i-- {
		carry += int(t.Digest[i]) + int(other.Digest[i])
		t.Digest[i], carry = byte(carry), carry>>8
	}
}

func (t Tally) String() string { return fmt.Sprintf("%d decisions, digest %x", t.Count, t.Digest[:]) }

// MarshalText writes the digest in hex.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText reads what MarshalText writes.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return errors.New("a digest has 64 hex digits")
	}
	_, err := hex.Decode(d[:], text)
	return err
}
