//go:build known

package store_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Wagner's algorithm: each of 256 lists holds the hashes of many candidates for one record, and half of the lists are
// negated. Each round merges two lists into the sums whose next 14 bits are zero, until one sum is zero throughout.
const (
	wagnerRounds = 8
	wagnerBits   = 14
)

// partial is a sum of one candidate from each of some lists.
type partial struct {
	sum         iblt.Digest
	left, right *partial
	candidate   int // if it is of one list
}

func candidate(list, i int) replica.Entry {
	return replica.Entry{Slot: fmt.Sprint("crafted/", list), Record: paxos.Decision(paxos.Proposal{Key: fmt.Sprint(i), Value: "v", At: 1})}
}

func partials(first, rounds int) (all []*partial) {
	if rounds == 0 {
		for i := range 2 << wagnerBits {
			e := candidate(first, i)
			sum := iblt.Hash(e.Slot, e.Record.Append(nil))
			if first%2 == 1 {
				sum = iblt.Digest{}.Minus(sum)
			}
			all = append(all, &partial{sum: sum, candidate: i})
		}
		return all
	}
	low := func(d iblt.Digest) iblt.Digest {
		if zeroes := rounds * wagnerBits; rounds < wagnerRounds {
			return iblt.Digest{d[0] & (1<<zeroes - 1), d[1] & (1<<max(zeroes-64, 0) - 1)}
		}
		return d
	}
	wanted := map[iblt.Digest][]*partial{}
	for _, p := range partials(first, rounds-1) {
		negated := low(iblt.Digest{}.Minus(p.sum))
		wanted[negated] = append(wanted[negated], p)
	}
	for _, right := range partials(first+1<<(rounds-1), rounds-1) {
		for _, left := range wanted[low(right.sum)] {
			if all = append(all, &partial{sum: left.sum.Plus(right.sum), left: left, right: right}); len(all) == listSize(rounds) {
				return all
			}
		}
	}
	return all
}

// listSize is larger before the last round, which has 30 bits to clear.
func listSize(rounds int) int {
	if rounds == wagnerRounds-1 {
		return 8 << wagnerBits
	}
	return 3 << wagnerBits
}

func (p *partial) candidates() []int {
	if p.left == nil {
		return []int{p.candidate}
	}
	return append(p.left.candidates(), p.right.candidates()...)
}

func TestKnownIssueTwoSetsOfRecordsCanBeMadeToShareADigest(t *testing.T) {
	found := partials(0, wagnerRounds)
	if len(found) == 0 {
		t.Fatal("the search found no collision")
	}
	stores := [2]*node{newNode(t), newNode(t)}
	for list, i := range found[0].candidates() {
		stores[list%2].merge(0, candidate(list, i))
	}
	var broken error
	if _, sent := stores[0].pull(stores[1], ""); sent < 128 {
		broken = fmt.Errorf("a copy came to its end with %d of the 128 decisions that it lacked", sent)
	}
	known.Issue(t, broken)
}
