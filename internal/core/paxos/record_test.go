package paxos_test

import (
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

var ballots = rapid.Custom(func(t *rapid.T) paxos.Ballot {
	return paxos.Ballot{
		Round: rapid.Uint64Range(1, 2).Draw(t, "round"),
		Seat:  paxos.Seat(rapid.IntRange(0, 1).Draw(t, "seat")),
		Boot:  rapid.Uint64Range(1, 2).Draw(t, "boot"),
	}
})

// decided draws what a replica could hold of a slot that may have been decided, and settled, several times.
var decided = rapid.Custom(func(t *rapid.T) (r paxos.Record) {
	for range rapid.IntRange(1, 5).Draw(t, "steps") {
		p := paxos.Proposal{Key: rapid.StringMatching("[ab]").Draw(t, "key"), Value: rapid.StringMatching("x?").Draw(t, "value")}
		if p.At = rapid.Uint64Max(1).Draw(t, "at"); r.Conflicted() && rapid.Bool().Draw(t, "settle") {
			r, _ = r.Keep(p)
		} else {
			r = r.Merge(paxos.Decision(p))
		}
	}
	return r
})

// records draws what an acceptor could hold, with one proposal for each ballot.
var records = rapid.Custom(func(t *rapid.T) (r paxos.Record) {
	if rapid.IntRange(0, 2).Draw(t, "decided") == 0 {
		return decided.Draw(t, "decisions")
	}
	for _, b := range rapid.SliceOfN(ballots, 0, 3).Draw(t, "ballots") {
		if rapid.Bool().Draw(t, "accept") {
			r, _ = r.Accept(b, paxos.Proposal{Key: b.String()})
		} else {
			r, _ = r.Prepare(b)
		}
	}
	return r
})

// Repair relies on this: copies taken in any order, and any number of times,
// leave all replicas with equal records, and so with equal digests.
func TestMergingConverges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := records.Draw(t, "a"), records.Draw(t, "b"), records.Draw(t, "c")
		all := a.Merge(b).Merge(c)
		if other := c.Merge(b.Merge(a)).Merge(b); other != all {
			t.Fatalf("one order gives %+v, another %+v", all, other)
		}
		if !all.Decided && (a.Decided || all.Promised.Less(a.Promised) || all.Voted.Less(a.Voted) || all.Promised.Less(all.Voted)) {
			t.Fatalf("%+v does not hold all of %+v", all, a)
		}
	})
}

func TestARecordSurvivesItsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := records.Draw(t, "record")
		r := wire.NewReader(record.Append(nil))
		if got := paxos.ReadRecord(&r); got != record || r.Finish() != nil {
			t.Fatalf("%+v came back as %+v, %v", record, got, r.Finish())
		}
	})
}

// Records are on every disk and in every page. If this fails, the encoding has
// changed: raise store.FormatVersion and peer.Protocol with it.
func TestRecordsAreEncodedAsTheyAlwaysWere(t *testing.T) {
	proposal, home := paxos.Proposal{Key: "k", Value: "v", At: 300}, paxos.Ballot{Seat: 1, Era: 2, Boot: 3}
	for want, record := range map[string]paxos.Record{
		"010001016b0176ac02": paxos.Decision(proposal),
		"010002016f016b0000": paxos.Decision(paxos.Proposal{Owner: "o", Key: "k"}),
		"000400000000000000000000010300000000000000020001016b0176ac02": {Promised: paxos.Ballot{Round: 4}, Voted: home, Proposal: proposal},
	} {
		if got := hex.EncodeToString(record.Append(nil)); got != want {
			t.Errorf("%+v is %s, and was %s", record, got, want)
		}
	}
}

func TestTwoDecisionsHaveNoAnswerUntilOneIsKept(t *testing.T) {
	a, b, c := paxos.Proposal{Key: "a", Value: "v"}, paxos.Proposal{Key: "b", Value: "v"}, paxos.Proposal{Key: "a"}
	settle := func(r paxos.Record, keep paxos.Proposal) paxos.Record {
		settled, _ := r.Keep(keep)
		return settled
	}
	conflict, none := paxos.Decision(a).Merge(paxos.Decision(b)), paxos.Proposal{}
	keptA, keptB := settle(conflict, a), settle(conflict, b)
	for name, test := range map[string]struct {
		record paxos.Record
		want   paxos.Proposal
	}{
		"two keys with one value":              {conflict, none},
		"one key with two values":              {paxos.Decision(a).Merge(paxos.Decision(c)), none},
		"one proposal at two times":            {paxos.Decision(paxos.Proposal{Key: "a", Value: "v", At: 9}).Merge(paxos.Decision(a)), a},
		"settled":                              {keptB, b},
		"the withdrawn decision returns":       {paxos.Decision(b).Merge(keptA), a},
		"the conflict returns":                 {conflict.Merge(keptA), a},
		"a third decision turns up":            {keptA.Merge(paxos.Decision(c)), none},
		"two operators disagree":               {keptA.Merge(keptB), none},
		"and then agree":                       {settle(keptA.Merge(keptB), b).Merge(keptA), b},
		"a settled slot is not settled again":  {settle(keptA, b), a},
		"nor is one that was decided once":     {settle(paxos.Decision(a), b), a},
		"nor for a decision that it never had": {settle(conflict, c), none},
	} {
		if got := test.record; got.Proposal != test.want || got.Conflicted() != (test.want == none) {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
