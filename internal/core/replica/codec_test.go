package replica_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

var (
	someEpoch    = replica.Epoch{{Holder: 1}, {Term: 2, Holder: 7, Count: 3, Boot: 1 << 60}, {Holder: 3, Count: 1, Boot: 9}}
	someBallot   = paxos.Ballot{Round: 300, Seat: 2, Boot: 1 << 63}
	otherBallot  = paxos.Ballot{Round: 4, Seat: 1, Boot: 5}
	someProposal = paxos.Proposal{Key: "key", Value: "\x00\xff", At: 1 << 40}
	somePull     = replica.PullRequest{Boot: 8, After: "cursor", Have: "summary", Probe: true, Blank: true}

	someSuccession = replica.Succession{
		Former: [paxos.MaxSeats]replica.Incarnation{1: {Term: 1, Holder: 2, Count: 4, Boot: 6}}, Inherited: replica.Incarnation{Holder: 2, Count: 1}, Standing: replica.Unknown,
		Earlier: [paxos.MaxSeats]replica.Incarnation{1: {Holder: 9, Count: 1}}, Trusted: true,
	}
)

func messageOfEachKind() []replica.Message {
	query := replica.QueryID{Boot: 8, Request: 1 << 40}
	messages := []replica.Message{
		{Kind: replica.Prepare, Slot: "s", Ballot: someBallot},
		{Kind: replica.Promise, Slot: "s", Ballot: someBallot, Other: otherBallot, Proposal: someProposal},
		{Kind: replica.Accept, Slot: "s", Ballot: someBallot, Proposal: someProposal},
		{Kind: replica.Accepted, Slot: "s", Ballot: someBallot},
		{Kind: replica.Reject, Slot: "s", Ballot: otherBallot, Other: someBallot},
		{Kind: replica.Decided, Slot: "s", Proposal: someProposal},
		{Kind: replica.Query, Slot: "s", Query: query},
		{Kind: replica.NoVote, Slot: "s", Query: query},
		{Kind: replica.HasVote, Slot: "s", Query: query},
		{Kind: replica.Pull, Pull: somePull},
		{Kind: replica.Page, Pull: replica.PullRequest{Boot: 8, After: "cursor", Probe: true, Blank: true}, Page: &replica.PullReply{
			Succession: someSuccession,
			Standing:   replica.Unknown, Joined: true, Founders: someEpoch, Heir: true, Unpermitted: true, Trusted: true,
			Changes: replica.Changes{Next: "next", End: true, Entries: []replica.Entry{
				{Slot: "s", Record: paxos.Decision(someProposal)},
				{Slot: "t", Record: paxos.Record{Promised: someBallot, Voted: otherBallot, Proposal: someProposal}},
			}},
		}},
	}
	for i := range messages {
		m := &messages[i]
		m.From, m.To, m.Seat, m.Epoch = 7, 1, 1, someEpoch
	}
	return messages
}

func TestMessagesSurviveTheWireWholeOrNotAtAll(t *testing.T) {
	for _, sent := range messageOfEachKind() {
		b := sent.Append(nil)
		if got, err := replica.DecodeMessage(7, 1, b); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
		for cut := range b {
			if _, err := replica.DecodeMessage(7, 1, b[:cut]); err == nil {
				t.Errorf("the first %d bytes of a %v were taken for a message", cut, sent.Kind)
			}
		}
		if _, err := replica.DecodeMessage(7, 1, append(b, 0)); err == nil {
			t.Errorf("a %v with a byte too many was taken for a message", sent.Kind)
		}
	}
}

// FuzzMessage also hands what decodes to a replica, which must not panic.
func FuzzMessage(f *testing.F) {
	for _, m := range messageOfEachKind() {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := replica.DecodeMessage(7, 1, b)
		if err != nil {
			return
		}
		if again, err := replica.DecodeMessage(7, 1, m.Append(nil)); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		saved := replica.Header{Epoch: someEpoch, Joined: true}
		r := replica.Start(replica.Config{Self: 1, Boot: 8}, &memoryDisk{}, saved, replica.Current)
		r.Propose(1, "s", someProposal)
		r.Receive(&m)
	})
}

func FuzzHeader(f *testing.F) {
	seed := replica.Header{Seat: 2, Term: 3, Epoch: someEpoch, Standing: replica.Behind, Joined: true, Founders: someEpoch, Succession: someSuccession}
	seed.Cursors[1], seed.Cursors[2] = "cursor", "own"
	if got, err := replica.DecodeHeader(seed.Append(nil)); err != nil || got != seed {
		f.Fatalf("%+v came back as %+v, %v", seed, got, err)
	}
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		h, err := replica.DecodeHeader(b)
		if err != nil {
			return
		}
		if again, err := replica.DecodeHeader(h.Append(nil)); err != nil || again != h {
			t.Fatalf("%+v came back as %+v, %v", h, again, err)
		}
	})
}

func TestAHolderThatWasPassedOverIsStored(t *testing.T) {
	saved := replica.Header{Seat: 1, Term: 2, Epoch: someEpoch, Succession: someSuccession}
	saved.Succession.Passed = saved.Succession.Former[1]
	if got, err := replica.DecodeHeader(saved.Append(nil)); err != nil || got != saved {
		t.Errorf("got %+v, %v", got, err)
	}
}

// Release 0.1.0 keeps the bytes of a succession, and does not bring them up to date.
func TestASuccessionIsDroppedIfAnEarlierReleaseHasChangedTheEpochSince(t *testing.T) {
	saved := replica.Header{Seat: 1, Term: 2, Epoch: someEpoch, Succession: someSuccession}
	saved.Cursors[1] = "own"
	want := replica.Header{Seat: 1, Term: 2, Epoch: someEpoch, Cursors: saved.Cursors}
	want.Epoch[1].Boot++
	changed := bytes.Replace(saved.Append(nil), wire.AppendWord(nil, saved.Epoch[1].Boot), wire.AppendWord(nil, want.Epoch[1].Boot), 1)
	if got, err := replica.DecodeHeader(changed); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}
