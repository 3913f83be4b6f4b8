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

// records draws what an acceptor could hold: one proposal for each ballot, and
// one decision.
var records = rapid.Custom(func(t *rapid.T) (r paxos.Record) {
	if rapid.IntRange(0, 5).Draw(t, "decided") == 0 {
		return paxos.Decision(paxos.Proposal{Key: "winner"})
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
		"01016b0176ac02": paxos.Decision(proposal),
		"00040000000000000000000001030000000000000002016b0176ac02": {Promised: paxos.Ballot{Round: 4}, Voted: home, Proposal: proposal},
	} {
		if got := hex.EncodeToString(record.Append(nil)); got != want {
			t.Errorf("%+v is %s, and was %s", record, got, want)
		}
	}
}
