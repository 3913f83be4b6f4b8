package chain

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Numbers have no gaps and never repeat, since a batch is proposed only for the slot after one that is known, and goes on
// from that one's last number. No key gets two numbers, since batch n+1 is proposed only after three steps, in this order:
//
//  1. Batch n is known, and has none of the new keys.
//  2. Every key of batch n has its record. Whoever proposed batch n saw to that for n-1, and so on.
//  3. A read has found no record for any of the new keys.
//
// Say that a and b both append the key k after batch 4. Both propose for slot 5, and a wins. Then b begins again at step 1, and
// finds k in batch 5. If b is so slow that batch 6 exists by then, k has a record, which step 3 finds.

// Append asks for an entry to be added.
type Append struct {
	Entry
	// Conditional has it added only if the head's number is After.
	Conditional bool
	After       uint64
}

// Outcome is how an Append has ended.
type Outcome uint8

// All but Open and BeyondHead hold for every copy of the Append, for ever.
const (
	Open       Outcome = iota // it must be given to a further round
	Appended                  // now or earlier
	NotHead                   // another entry follows After
	BeyondHead                // the chain was shorter than After
	KeyReused                 // the key has an entry with another value or owner
	Sealed                    // it has no entry, and never will
	Forgotten                 // it may have had an entry, which is trimmed, retired or lost
)

// Answer is an Outcome, with the entry's number if that is Appended. KeyReused has one if the entry may be the caller's, by [paxos.Unknown].
type Answer struct {
	Outcome Outcome
	Number  uint64
}

// answer returns what the batch says of an append, which is Open unless it has the key.
func (b Batch) answer(a Append) Answer {
	i := slices.IndexFunc(b.Entries, func(e Entry) bool { return e.Key == a.Key })
	if i < 0 {
		return Answer{}
	}
	number, whose := b.After+1+uint64(i), paxos.Whose(a.Owner, b.Entries[i].Owner)
	if b.Entries[i].Value != a.Value || whose == paxos.Others {
		return Answer{Outcome: KeyReused}
	} else if whose == paxos.Unknown {
		return Answer{KeyReused, number}
	}
	return Answer{Appended, number}
}

// Record gives every key of Head its record, unless the chain is sealed. Append does that itself if need be.
func (c *Chain) Record(s Slots) error {
	if c.Recorded {
		return nil
	}
	var ops []Op
	for _, e := range c.Head.Entries {
		ops = append(ops, Op{c.keySlot(e.Key), encodeKeyRecord(c.Head.Index)})
	}
	found, err := s.Do(ops...)
	c.Recorded = err == nil && !slices.Contains(found, Slot{State: Void})
	return err
}

// round is some appends, and their answers so far.
type round struct {
	appends []Append
	answers []Answer
}

// open yields the appends that have no answer.
func (r round) open(yield func(int, Append) bool) {
	for i, a := range r.appends {
		if r.answers[i].Outcome == Open && !yield(i, a) {
			return
		}
	}
}

func (r round) answerFrom(b Batch) {
	for i, a := range r.open {
		r.answers[i] = b.answer(a)
	}
}

// Append proposes at most one batch, with the appends in their order. Its answers hold even if it also returns an error.
func (c *Chain) Append(s Slots, appends []Append) ([]Answer, error) {
	r := round{appends, make([]Answer, len(appends))}
	if !c.Gapless || slices.ContainsFunc(appends, func(a Append) bool { return a.Conditional && a.After > c.Head.Last() }) {
		if err := c.Refresh(s); err != nil {
			return r.answers, err
		}
	}
	if err := c.forgetRetired(s, r); err != nil {
		return r.answers, err
	}
	r.answerFrom(c.Head)
	if err := c.Record(s); err != nil {
		return r.answers, err
	}
	if err := c.lookUp(s, r); err != nil {
		return r.answers, err
	}
	next := c.fill(r)
	if len(next.Entries) == 0 {
		return r.answers, nil
	}
	return r.answers, c.propose(s, r, next)
}

// forgetRetired keeps a remembered Head from answering retries after its slot has been retired.
func (c *Chain) forgetRetired(s Slots, r round) error {
	isRetry := func(a Append) bool { return c.Head.answer(a).Outcome != Open }
	if !slices.ContainsFunc(r.appends, isRetry) {
		return nil
	}
	state, _, err := c.read(s, c.Head.Index)
	for i, a := range r.open {
		if state == Gone && isRetry(a) {
			r.answers[i] = Answer{Outcome: Forgotten}
		}
	}
	return err
}

// lookUp answers the appends whose keys have records.
func (c *Chain) lookUp(s Slots, r round) error {
	var records, batches []Op
	var asking, retries []int
	for i, a := range r.open {
		asking, records = append(asking, i), append(records, Op{Slot: c.keySlot(a.Key)})
	}
	found, err := s.Do(records...)
	if err != nil {
		return err
	}
	for j, record := range found {
		if record.State == Decided || record.State == Gone {
			retries, batches = append(retries, asking[j]), append(batches, Op{Slot: c.batchSlot(decodeKeyRecord(record.Value))})
		}
	}
	if found, err = s.Do(batches...); err != nil {
		return err
	}
	// A record alone proves nothing: a restore may have lost its batch, and another may have that slot by now.
	for j, i := range retries {
		b, _ := decodeBatch(0, found[j].Value)
		if r.answers[i] = b.answer(r.appends[i]); r.answers[i].Outcome == Open {
			r.answers[i].Outcome = Forgotten
		}
	}
	return nil
}

// fill returns the batch to follow Head, and refuses the appends whose conditions fail.
func (c *Chain) fill(r round) Batch {
	next, room := Batch{Index: c.Head.Index + 1, After: c.Head.Last()}, MaxBatch-headerBytes
	for i, a := range r.open {
		switch {
		case a.Conditional && a.After < next.After:
			r.answers[i].Outcome = NotHead
		case a.Conditional && a.After > next.After:
			r.answers[i].Outcome = BeyondHead
		case a.Conditional && len(next.Entries) > 0, a.Size() > room, next.answer(a).Outcome != Open:
			// It waits for the next round, since this batch may lose.
		default:
			next.Entries, room = append(next.Entries, a.Entry), room-a.Size()
		}
	}
	return next
}

func (c *Chain) propose(s Slots, r round, next Batch) error {
	value, slot := next.encode(), Slot{State: Void} // if a record is void, nobody can take step 2
	if c.Recorded {
		found, err := s.Do(Op{c.NextSlot(), value})
		if err != nil {
			return err
		}
		slot = found[0]
	}
	switch {
	case slot.State == Void:
		for i := range r.open {
			r.answers[i].Outcome = Sealed
		}
		return nil
	case slot.Value != value: // a rival has won, and may be far ahead
		return c.Refresh(s)
	}
	r.answerFrom(next)
	return c.adopt(next)
}
