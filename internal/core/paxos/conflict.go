package paxos

import (
	"cmp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Paxos decides a slot once. A second decision means that an assumption has failed: disks were rolled back
// unnoticed, or there is a bug. No rule can tell which of the two decisions is right, so a record keeps both,
// and the slot has no answer for as long as the cluster keeps its id.
//
// Stored records may also say that an operator has kept one decision and withdrawn the rest. A running node never
// makes such a choice, but honours the ones that it finds. Each decision has a count of the times that it was
// withdrawn or reinstated, and stands while that count is even. Merging keeps every decision with its highest count
// (a causal-length set), so it gives the same result in any order. The slot has an answer while exactly one
// decision stands. If x was kept and y withdrawn, then:
//
//   - a replica that still holds y alone, or x and y in conflict, comes to answer x;
//   - a third decision z, which the operator never saw, makes a conflict again.

// Dispute is every decision of a slot that has had more than one, with their counts. It is
// empty for any other slot, and is kept encoded so that records can be compared with ==.
type Dispute string

// disputed is one decision of a Dispute.
type disputed struct {
	Proposal
	changes uint64
}

func (d disputed) stands() bool { return d.changes%2 == 0 }

// Conflicted reports whether the slot has several decisions, and no one answer. Such a
// record is Decided, so that it never votes again, but its Proposal is zero.
func (r Record) Conflicted() bool { return r.Dispute != "" && r.Proposal == Proposal{} }

// Decisions returns every decision that the record has held, withdrawn or not.
func (r Record) Decisions() (all []Proposal) {
	for _, d := range r.disputed() {
		all = append(all, d.Proposal)
	}
	return all
}

// Keep returns the record in which only keep stands. It returns false unless the record is Conflicted and keep is one
// of its decisions. Only an offline recovery may store the result, since callers may have been told another decision.
func (r Record) Keep(keep Proposal) (Record, bool) {
	if !r.Conflicted() || !slices.ContainsFunc(r.Decisions(), keep.Same) {
		return r, false
	}
	all := r.disputed()
	for i := range all {
		if all[i].stands() != all[i].Same(keep) {
			all[i].changes++
		}
	}
	return recordOf(all), true
}

func (r Record) disputed() (all []disputed) {
	if r.Decided && r.Dispute == "" {
		return []disputed{{Proposal: r.Proposal}}
	}
	encoded := wire.NewReader([]byte(r.Dispute))
	return readDisputed(&encoded)
}

func readDisputed(r *wire.Reader) (all []disputed) {
	for r.Len() > 0 {
		all = append(all, disputed{ReadProposal(r), r.Uint()})
	}
	return all
}

// recordOf returns the decided record that holds all of the decisions. One proposal
// that was decided at two times is no conflict, and keeps the earlier time.
func recordOf(decisions []disputed) Record {
	slices.SortFunc(decisions, func(a, b disputed) int {
		// The joined key comes first because that is the order of the disputes that format 4 stored.
		return cmp.Or(strings.Compare(a.JoinedKey(), b.JoinedKey()), strings.Compare(a.Value, b.Value),
			strings.Compare(a.Owner, b.Owner), cmp.Compare(a.At, b.At), cmp.Compare(a.Format4, b.Format4))
	})
	var distinct []disputed
	for _, d := range decisions {
		if last := len(distinct) - 1; last >= 0 && distinct[last].Same(d.Proposal) {
			distinct[last].changes = max(distinct[last].changes, d.changes)
		} else {
			distinct = append(distinct, d)
		}
	}
	if len(distinct) == 1 {
		return Decision(distinct[0].Proposal)
	}
	var encoded []byte
	var standing []Proposal
	for _, d := range distinct {
		encoded = wire.AppendUint(d.Append(encoded), d.changes)
		if d.stands() {
			standing = append(standing, d.Proposal)
		}
	}
	record := Record{Decided: true, Dispute: Dispute(encoded)}
	if len(standing) == 1 {
		record.Proposal = standing[0]
	}
	return record
}

// Append appends the dispute's encoding to b.
func (d Dispute) Append(b []byte) []byte { return wire.AppendString(b, string(d)) }

// ReadDispute decodes what Dispute.Append wrote, and returns the record that has that Dispute.
func ReadDispute(r *wire.Reader) Record {
	dispute := Dispute(r.Text())
	encoded := wire.NewReader([]byte(dispute))
	record := recordOf(readDisputed(&encoded))
	if encoded.Finish() != nil || dispute == "" || record.Dispute != dispute {
		r.Fail()
	}
	return record
}
