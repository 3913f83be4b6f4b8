package store

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/tables"
)

// position is rewritten by every commit.
type position struct {
	evidence.Position
	// tally is the sum of a random token from each commit. Pebble adds up the
	// same tokens under tallyKey, from the commits that it really has. A cut
	// manifest or a lost log drops commits from the middle without an error,
	// and then the sums differ: one read shows the store whole, however large.
	tally uint64
}

func (p *position) append(b []byte) []byte {
	for _, word := range p.Words() {
		b = wire.AppendUint(b, *word)
	}
	return wire.AppendUint(b, p.tally)
}

func (p *position) decode(b []byte) error {
	r := wire.NewReader(b)
	for _, word := range p.Words() {
		*word = r.Uint()
	}
	p.tally = r.Uint()
	return r.Finish()
}

// loadPosition reads the position, and fails if a commit before it is missing.
func (s *Store) loadPosition() error {
	if err := s.get(positionKey, s.position.decode); err != nil {
		return err
	}
	var sum tally
	if err := s.get(tallyKey, sum.MergeNewer); err != nil {
		return err
	}
	if s.position.Flushes == 0 || uint64(sum) != s.position.tally {
		return fmt.Errorf("%w: commits are missing from its logs or its manifest", ErrDamaged)
	}
	return nil
}

// tally adds up tokens for Pebble.
type tally uint64

var tallyMerger = &pebble.Merger{
	Name: tables.MergerName,
	Merge: func(_, token []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(token)
	},
}

func (t *tally) MergeNewer(token []byte) error {
	if len(token) != 8 {
		return wire.ErrMalformed
	}
	*t += tally(binary.LittleEndian.Uint64(token))
	return nil
}

func (t *tally) MergeOlder(token []byte) error { return t.MergeNewer(token) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return wire.AppendWord(nil, uint64(*t)), nil, nil
}
