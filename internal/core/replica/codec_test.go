package replica_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

var (
	someEpoch    = replica.Epoch{{Holder: 1}, {Term: 2, Holder: 7, Count: 3, Boot: 1 << 60}, {Holder: 3, Count: 1, Boot: 9}}
	someBallot   = paxos.Ballot{Round: 300, Seat: 2, Boot: 1 << 63}
	otherBallot  = paxos.Ballot{Round: 4, Seat: 1, Boot: 5}
	someProposal = paxos.Proposal{Owner: "owner", Key: "key", Value: "\x00\xff", At: 1 << 40}
	somePull     = replica.PullRequest{Boot: 8, After: "cursor", Have: "summary", Probe: true, Blank: true}
	someMarkers  = (*seal.Markers)(nil).With(seal.Marker{Span: seal.Prefix("day/"), Stage: seal.Closed})

	someSuccession = replica.Succession{
		Former: [paxos.MaxSeats]replica.Incarnation{1: {Term: 1, Holder: 2, Count: 4, Boot: 6}}, Inherited: replica.Incarnation{Holder: 2, Count: 1}, Standing: replica.Unknown,
		Trusted: true,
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
		{Kind: replica.Mark, Slot: "s", Ballot: paxos.Ballot{Homes: 1 << 33, Seat: 2, Era: 1, Boot: 9}}, // of someEpoch
		{Kind: replica.Mark, Slot: "s", Ballot: paxos.Ballot{Seat: 2, Era: 1, Boot: 8}},
		{Kind: replica.Lack, Slot: "s"},
		{Kind: replica.Pull, Pull: somePull},
		{Kind: replica.Page, Pull: replica.PullRequest{Boot: 8, After: "cursor", Probe: true, Blank: true}, Page: &replica.PullReply{
			Succession: someSuccession,
			Standing:   replica.Unknown, Joined: true, Founders: someEpoch, Inheriting: true, Unpermitted: true, Trusted: true,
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

// headerInFormat4 is of seat 1, whose last holder had begun a generation. Its succession was stored in the given term.
func headerInFormat4(term byte) []byte {
	incarnation := func(term, holder byte, count uint64) []byte {
		return wire.AppendWord(wire.AppendUint([]byte{term, holder}, count), 9)
	}
	epoch := slices.Concat([]byte{3}, incarnation(0, 1, 1), incarnation(2, 7, 1), incarnation(0, 3, 1))
	succession := slices.Concat([]byte{0, 1}, incarnation(0, 2, 1<<24+3), []byte{0, 0, 0, 1}, incarnation(0, 2, 5), []byte{byte(replica.Unknown)})
	own := wire.AppendString(slices.Concat(bytes.Repeat([]byte{0xff}, 11), []byte{term}, epoch, succession), "own")
	b := wire.AppendString(slices.Concat([]byte{1, 2}, epoch, []byte{byte(replica.Behind), 0, 0, 0}), string(own))
	return wire.AppendWord(append(b, 0, 0, 0), 77)
}

func TestTheHiddenFieldsOfAHeaderOfFormat4AreRead(t *testing.T) {
	plain := replica.Header{
		Seat: 1, Term: 2, Standing: replica.Behind, Homes: 77, Cursors: [paxos.MaxSeats]replica.Cursor{1: "own"},
		Epoch: replica.Epoch{{Holder: 1, Count: 1, Boot: 9}, {Term: 2, Holder: 7, Count: 1, Boot: 9}, {Holder: 3, Count: 1, Boot: 9}},
	}
	whole := plain
	whole.Floor, whole.Succession = 1<<45, replica.Succession{Inherited: replica.Incarnation{Holder: 2, Count: 5, Boot: 9}, Standing: replica.Unknown}
	whole.Succession.Former[1] = replica.Incarnation{Holder: 2, Count: 1<<24 + 3, Boot: 9}
	// Release 0.1.0 kept the bytes of a succession, and did not bring them up to date.
	for term, want := range map[byte]replica.Header{2: whole, 1: plain} {
		for _, b := range [][]byte{headerInFormat4(term), want.Append(nil)} {
			if got, err := replica.DecodeHeader(b); err != nil || got != want {
				t.Errorf("got %+v, %v; want %+v", got, err, want)
			}
		}
	}
}

// fill gives every field inside v a value that is not zero.
func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet(): // it never leaves the process
	case kind == reflect.Pointer:
		v.Set(reflect.ValueOf(someMarkers))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("text")
	case kind != reflect.Slice:
		v.SetUint(1)
	}
}

func TestEveryFieldOfAHeaderAndAPageHasATag(t *testing.T) {
	var header replica.Header
	page := replica.Message{Kind: replica.Page, Homes: 1, Turns: paxos.Turns{1, 2, 3, 4, 5}, Page: new(replica.PullReply)}
	for _, v := range []any{&header, &page.Pull, page.Page} {
		fill(reflect.ValueOf(v).Elem())
	}
	if got, err := replica.DecodeHeader(header.Append(nil)); err != nil || got != header {
		t.Errorf("%+v came back as %+v, %v", header, got, err)
	}
	if got, err := replica.DecodeMessage(0, 0, page.Append(nil)); err != nil || !reflect.DeepEqual(got, page) {
		t.Errorf("%+v came back as %+v, %v", page.Page, got.Page, err)
	}
}

func TestAMessageAboutASlotMayEndInFieldsOfALaterRelease(t *testing.T) {
	for _, sent := range messageOfEachKind()[:replica.HasVote] {
		for number, want := range map[wire.Number]error{1: nil, wire.Required: wire.ErrTooNew} {
			b := wire.AppendFields(sent.Append(nil), func(f *wire.Fields) { wire.Text(f, number, new("later")) })
			if got, err := replica.DecodeMessage(7, 1, b); !errors.Is(err, want) || err == nil && got != sent {
				t.Errorf("with field %d, %+v is read as %+v, %v", number, sent, got, err)
			}
		}
	}
}

// Nodes of one peer protocol must agree on these bytes. A new field that is zero leaves them as they are.
func TestEncodingsNeverChange(t *testing.T) {
	header := replica.Header{
		Seat: 2, Term: 3, Epoch: someEpoch, Homes: 4, Floor: 5, Standing: replica.Unknown, Joined: true,
		Founders: replica.Epoch{{Holder: 6}}, Succession: someSuccession, Cursors: [paxos.MaxSeats]replica.Cursor{1: "cursor"},
	}
	b := header.Append(nil)
	for _, m := range messageOfEachKind() {
		b = m.Append(b)
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(b)); got != "07b73b470070b261e77ec9bdc20c13672a2b05d0a65bf57f6a80b280eef309fc" {
		t.Errorf("the encodings have the hash %s, and are\n%x", got, b)
	}
}
