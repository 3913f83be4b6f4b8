package replica_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// speaker is a voting replica of someEpoch, with its Shorthand.
type speaker struct {
	*replica.Replica
	short replica.Shorthand
}

func newSpeaker(seat paxos.Seat) *speaker {
	saved := replica.Header{Seat: seat, Term: someEpoch[seat].Term, Epoch: someEpoch, Joined: true}
	r := replica.Start(replica.Config{Self: someEpoch[seat].Holder, Seat: seat, Term: saved.Term, Boot: 8}, &memoryDisk{}, saved, replica.Current)
	return &speaker{r, replica.NewShorthand(r)}
}

// hear gives s a message from the first seat, which has claimed so many incarnations.
func (s *speaker) hear(claims uint32) {
	m := replica.Message{Kind: replica.NoVote, From: someEpoch[0].Holder, Epoch: someEpoch}
	m.Epoch[0].Count = claims
	s.Receive(&m)
	s.short.Hear(s.Replica, &m)
}

func (s *speaker) decode(b []byte) (replica.Message, error) {
	m, in := replica.Message{From: 7, To: 1}, wire.NewSharingReader(b, string(b))
	err := s.short.Decode(&m, &in)
	return m, err
}

func TestAStampedMessageArrivesAsItWasMadeOrNotAtAll(t *testing.T) {
	for _, sent := range messageOfEachKind() {
		b, receiver := newSpeaker(1).short.Append(nil, &sent), newSpeaker(2)
		if kind, slot := replica.Peek(b); sent.Slot != "" && (kind != sent.Kind || string(slot) != sent.Slot) {
			t.Errorf("a %v looks like a %v about %q", sent.Kind, kind, slot)
		}
		for claims := range uint32(4) {
			receiver.hear(claims)
			if got, err := receiver.decode(b); err != nil || !reflect.DeepEqual(got, sent) {
				t.Errorf("%d epochs later, %+v arrives as %+v, %v", claims, sent, got, err)
			}
		}
		for cut := range b {
			replica.Peek(b[:cut])
			if _, err := receiver.decode(b[:cut]); err == nil {
				t.Errorf("the first %d bytes of a %v were taken for a message", cut, sent.Kind)
			}
		}
		receiver.hear(4)
		if got, err := receiver.decode(b); !errors.Is(err, replica.ErrUnknownStamp) {
			t.Errorf("once its epoch is forgotten, a message arrives as %+v, %v", got, err)
		}
	}
}

func TestOnlyAPeerThatHasJustShownTheEpochGetsItsStamp(t *testing.T) {
	s := newSpeaker(2)
	for _, step := range []struct {
		what string
		do   func()
		want bool
	}{
		{"a start", func() {}, false},
		{"the same epoch", func() { s.hear(0) }, true},
		{"a later epoch, which the replica adopts", func() { s.hear(1) }, true},
		{"an earlier epoch", func() { s.hear(0) }, false},
		{"the later one again", func() { s.hear(1) }, true},
		{"a stamp that it could not read", func() { s.short.Forget(someEpoch[0].Holder) }, false},
	} {
		step.do()
		readers := s.short.Readers(s.Replica, &replica.Message{Kind: replica.Query, Epoch: *s.Epoch()})
		if readers.Has(0) != step.want || readers.Has(1) {
			t.Errorf("after %s, the readers are %03b", step.what, readers)
		}
	}
}

func TestAVoteThatWaitsKeepsTheEpochInWhichItWasCast(t *testing.T) {
	s := newSpeaker(2)
	accept := func(slot string) {
		s.Receive(&replica.Message{Kind: replica.Accept, From: 7, Seat: 1, Epoch: someEpoch, Slot: slot, Ballot: someBallot})
	}
	accept("flushing")
	s.BeginFlush()
	accept("waiting")
	fence := replica.Message{Kind: replica.NoVote, From: 7, Seat: 1, Epoch: someEpoch}
	fence.Epoch[2].Count++
	s.Receive(&fence)
	s.EndFlush()
	s.BeginFlush()
	s.EndFlush()
	votes := s.Effects().Messages
	if len(votes) != 2 || votes[0].Epoch != someEpoch || votes[1].Epoch != someEpoch {
		t.Errorf("the votes of a fenced incarnation left as %+v", votes)
	}
}
