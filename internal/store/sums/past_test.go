package sums_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

func TestThePastIsEncodedAsItWasWhateverHasChangedSince(t *testing.T) {
	const second = 1_800_000_000
	proposal := paxos.Proposal{Value: "v", At: second * 1000}
	vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1}, proposal)
	for _, before := range []int{0, 11, 255, 400, 401} {
		for _, after := range []int{0, 1, 2, 255, 256, 600} {
			s, hashes := sums.New(), map[string]iblt.Digest{}
			write := func(i int) (was, now iblt.Digest) {
				slot, record := fmt.Sprint(i/2), []paxos.Record{vote, paxos.Decision(proposal)}[i%2]
				was, now = hashes[slot], iblt.Hash(slot, record.Append(nil))
				s.AddRecent(slot, record.Append(nil), codec.TraitsOf(&record), was, now, changelog.Point{}, &sums.Present{Unix: second})
				hashes[slot] = now
				return was, now
			}
			for i := range before {
				write(i)
			}
			want, past := s.Append(nil), s.Remember()
			for i := range after {
				past.Edited(write(before + i))
			}
			if present := s.Append(nil); !bytes.Equal(past.Append(nil), want) || !bytes.Equal(s.Append(nil), present) {
				t.Errorf("the sums differ, with %d writes before the moment and %d after it", before, after)
			}
		}
	}
}
