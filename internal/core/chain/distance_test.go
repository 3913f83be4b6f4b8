package chain

import (
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// distant is a chain with one entry in each batch, seen from a node that has time for so many round trips.
type distant struct {
	head, first uint64
	retired     bool
	trips       int
}

var errLate = errors.New("the time has run out")

// A call has 1.85 s, and a round trip may take 100 ms. A listing may take two.
const tripsOfACall = 18

func (d *distant) batch(index uint64) Batch {
	return Batch{Index: index, After: index - 1, Entries: []Entry{add("a").Entry}}
}

func (d *distant) Do(ops ...Op) (found []Slot, _ error) {
	if d.trips -= min(len(ops), 1); d.trips < 0 {
		return nil, errLate
	}
	for _, op := range ops {
		switch {
		case d.retired || seal.Before(names.Name+batchTag, names.batchSlot(d.first)).Contains(op.Slot):
			found = append(found, Slot{State: Gone})
		case strings.Contains(op.Slot, batchTag) && names.indexIn(op.Slot) <= d.head:
			found = append(found, Slot{Decided, d.batch(names.indexIn(op.Slot)).encode()})
		default:
			found = append(found, Slot{})
		}
	}
	return found, nil
}

func (d *distant) Next(_, after string) (string, error) {
	if d.trips -= 2; d.retired || names.indexIn(after) >= d.head {
		return "", nil
	}
	return names.batchSlot(max(names.indexIn(after)+1, d.first)), nil
}

func TestADistantNodeFindsAnyHeadInItsFirstCallAndReadsInItsNext(t *testing.T) {
	for _, d := range []distant{{head: 1100, first: 1}, {head: 1100, first: 1100}, {head: 1e9, first: 1}, {head: 1e9, first: 777_777_777}} {
		c := Chain{Name: names.Name, Width: 16}
		d.trips = tripsOfACall
		if err := c.Refresh(&d); err != nil || c.Head.Index != d.head {
			t.Fatalf("%+v: the head is %d: %v", d, c.Head.Index, err)
		}
		d.trips = tripsOfACall
		if page, err := c.Read(&d, 0, 1000, 1<<20); err != nil || len(page.Entries) == 0 || page.After+1 != d.first {
			t.Errorf("%+v: a read gives %d entries after %d: %v", d, len(page.Entries), page.After, err)
		}
	}
	if err := (&Chain{Name: names.Name, Width: 16}).Refresh(&distant{retired: true, trips: tripsOfACall}); err != ErrRetired {
		t.Errorf("a retired chain gives %v", err)
	}
}

func TestARememberedHeadAnswersNoRetryOnceItIsRetired(t *testing.T) {
	d := &distant{head: 1, retired: true, trips: tripsOfACall}
	c := Chain{Name: names.Name, Head: d.batch(1), Gapless: true, Recorded: true}
	answers, _ := c.Append(d, []Append{add("a"), {Entry: Entry{Key: "a", Value: "a guess"}}})
	for _, answer := range answers {
		if answer.Outcome != Forgotten {
			t.Errorf("a retry gets %+v", answer)
		}
	}
}
