// Package chain keeps gapless, numbered entries in write-once slots. journal/chains.md has the design.
//
//   - format.go: a chain's slots are batches of entries, with indexes from 1, and a record for each key
//   - chain.go: finding the head or an entry, and what a trim retires
//   - append.go: adding a batch, so that no key gets two numbers
//
// Any number of nodes may work on one chain at once, each with a [Chain] of its own, which may be stale or lost at any
// time. All they share is the slots.
package chain

import (
	"errors"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// State is what a read or a proposal finds in a slot.
type State uint8

// The states of a slot.
const (
	Undecided State = iota
	Decided
	Void // it is sealed without a decision
	Gone // it is retired
)

// Slot is a slot's state and, if that is Decided, its value.
type Slot struct {
	State State
	Value string
}

// Op reads a slot or, if it has a Value, proposes that.
type Op struct{ Slot, Value string }

// Slots is the way to the cluster. After an error, a proposal may still win at any later time.
type Slots interface {
	// Do carries out ops in any order, and each linearizably.
	Do(ops ...Op) ([]Slot, error)
	// Next returns the first slot that has a prefix, sorts after a name, is not retired, and was decided before the call.
	// It may return one that was decided since. It returns "" if there is none.
	Next(prefix, after string) (string, error)
}

// The errors of this package, besides those of [Slots].
var (
	ErrRetired    = errors.New("the chain is retired, and its entries are no longer known")
	ErrDamaged    = errors.New("the chain's slots do not fit together, as when two chains of one name are imported into one cluster; retire it, and use another name")
	ErrBeyondHead = errors.New("the chain has no such entry yet, and its head cannot be trimmed")
)

// Chain is what one node knows of a chain. It begins with only its Name and Width. It may be copied.
type Chain struct {
	Name string
	// Width is how many slots a search reads at once, if that is more than one. A node outside the chain's group has time for few round trips.
	Width int
	// Head is the latest batch that is known.
	Head Batch
	// Gapless says that no batch is missing between Head and the real head. A restore or a recovery can leave such gaps.
	Gapless bool
	// Recorded says that every key of Head has its record.
	Recorded bool
}

// NextSlot returns the slot of the batch that follows Head.
func (c *Chain) NextSlot() string { return c.batchSlot(c.Head.Index + 1) }

// readAll reads the slots of some batches at once.
func (c *Chain) readAll(s Slots, indexes ...uint64) ([]Slot, error) {
	ops := make([]Op, len(indexes))
	for i, index := range indexes {
		ops[i].Slot = c.batchSlot(index)
	}
	return s.Do(ops...)
}

// read returns the state of a batch's slot, and the batch if that is Decided.
func (c *Chain) read(s Slots, index uint64) (State, Batch, error) {
	found, err := c.readAll(s, index)
	if err != nil {
		return Undecided, Batch{}, err
	}
	return batchIn(index, found[0])
}

func batchIn(index uint64, found Slot) (State, Batch, error) {
	if found.State != Decided {
		return found.State, Batch{}, nil
	}
	b, err := decodeBatch(index, found.Value)
	return Decided, b, err
}

// spread returns the indexes that part those from low, and below high, into equal shares.
func (c *Chain) spread(low, high uint64) (indexes []uint64) {
	shares := uint64(max(c.Width, 1) + 1)
	for i := uint64(1); i < shares; i++ {
		indexes = append(indexes, low+(high-low)*i/shares)
	}
	return slices.Compact(indexes)
}

// next returns the index of the first batch that is left after an index, or 0.
func (c *Chain) next(s Slots, index uint64) (uint64, error) {
	slot, err := s.Next(c.Name+batchTag, c.batchSlot(index))
	return c.indexIn(slot), err
}

// adopt makes a later batch the Head.
func (c *Chain) adopt(b Batch) error {
	if b.After < c.Head.Last() || b.Index == c.Head.Index+1 && b.After != c.Head.Last() {
		return ErrDamaged
	}
	c.Head, c.Recorded = b, false
	return nil
}

// Fits reports whether one of the chain's slots may be imported, as far as Head can tell. A batch of another chain with the same
// name would give numbers again.
func (c Chain) Fits(slot, value string) bool {
	if !strings.HasPrefix(slot, c.Name+batchTag) {
		return true
	}
	switch b, err := decodeBatch(c.indexIn(slot), value); {
	case err != nil:
		return false
	case b.Index < c.Head.Index:
		return b.Last() <= c.Head.After
	case b.Index == c.Head.Index:
		return value == c.Head.encode()
	default:
		return c.adopt(b) == nil
	}
}

// probe reads the slots of some batches beyond Head, which are in order. It returns how many of the first are decided or retired,
// and the state of the last that it has looked at. It adopts the batches.
func (c *Chain) probe(s Slots, indexes ...uint64) (taken int, state State, _ error) {
	found, err := c.readAll(s, indexes...)
	for ; err == nil && taken < len(found); taken++ {
		var b Batch
		if state, b, err = batchIn(indexes[taken], found[taken]); state != Decided && state != Gone {
			break
		} else if state == Decided && err == nil {
			err = c.adopt(b)
		}
	}
	return taken, state, err
}

// gallop returns an index from taken on whose slot is decided or retired, and whose successor was neither at some time
// during the call. It ends however fast the chain grows, since no slot is read twice.
func (c *Chain) gallop(s Slots, taken uint64) (uint64, error) {
	for free, step := uint64(0), uint64(1); free != taken+1; {
		var indexes []uint64
		if free > 0 {
			indexes = c.spread(taken+1, free)
		}
		for most := min(step, uint64(max(c.Width, 1))); free == 0 && uint64(len(indexes)) < most && taken+step <= MaxNumber; step *= 2 {
			indexes = append(indexes, taken+step)
		}
		if len(indexes) == 0 {
			return 0, ErrRetired
		}
		count, _, err := c.probe(s, indexes...)
		if err != nil {
			return 0, err
		} else if count > 0 {
			taken = indexes[count-1]
		}
		if count < len(indexes) {
			free = indexes[count]
		}
	}
	return taken, nil
}

// Refresh makes Head a batch that was the last at some time during the call. It takes one read if Head still is.
func (c *Chain) Refresh(s Slots) error {
	for end := c.Head.Index; ; {
		var err error
		if end, err = c.gallop(s, end); err != nil || c.Gapless && end == c.Head.Index {
			return err
		}
		// The gallop may have ended at a gap, or at a batch that a trim has overtaken. The slot after it is read again
		// after the listing, which leaves out what is trimmed while it runs.
		beyond, err := c.next(s, end)
		if err != nil {
			return err
		}
		switch _, state, err := c.probe(s, end+1); {
		case err != nil:
			return err
		case state == Decided: // just now, and nobody appends before a gap
			end, c.Gapless = end+1, true
		case state == Gone:
			end++
		case beyond > end:
			end = beyond - 1
		case end != c.Head.Index:
			return ErrRetired
		default:
			c.Gapless = true
			return nil
		}
	}
}

// find returns the batch with an entry that is not beyond Head. If that is trimmed or lost, it returns the first later batch.
func (c *Chain) find(s Slots, number uint64) (Batch, error) {
	best, low, high := c.Head, uint64(1), c.Head.Index // a better one has an index from low, and below high
	if number <= best.After {
		low = high - min(high-1, best.After+1-number) // since every batch has an entry
	}
	for indexes := []uint64{low}; number <= best.After && low < high; indexes = c.spread(low, high) {
		found, err := c.readAll(s, indexes...)
		if err != nil {
			return Batch{}, err
		}
		for i := 0; i < len(indexes) && indexes[i] < high; i++ {
			state, b, err := batchIn(indexes[i], found[i])
			if state == Undecided || state == Void { // a gap, for which the next batch stands
				var beyond uint64
				if beyond, err = c.next(s, indexes[i]); err == nil {
					state, b, err = c.read(s, max(beyond, indexes[i]))
				}
			}
			switch {
			case err != nil:
				return Batch{}, err
			case state == Decided && number <= b.Last():
				best, high = b, indexes[i]
			default:
				low = indexes[i] + 1
			}
		}
	}
	return best, nil
}

// readAhead is how many batches Read asks for at once.
const readAhead = 16

// Read returns consecutive entries as one Batch, from the first with at least the number from. It returns none if the head is
// before that. It returns at most limit, and asks for no more once their size has reached bytes. If time runs out, it returns those that it has.
func (c *Chain) Read(s Slots, from uint64, limit, bytes int) (page Batch, _ error) {
	if err := c.Refresh(s); err != nil || max(from, 1) > c.Head.Last() {
		return page, err
	}
	b, err := c.find(s, from)
	if err != nil {
		return page, err
	}
	page.After = max(b.After+1, from) - 1
	for ahead := []Slot(nil); ; ahead = ahead[1:] {
		for _, e := range b.Entries[page.Last()-b.After:] {
			if page.Entries, bytes = append(page.Entries, e), bytes-e.Size(); len(page.Entries) == limit || bytes <= 0 {
				return page, nil
			}
		}
		if len(ahead) == 0 {
			var ops []Op
			for i := range min(readAhead, uint64(limit-len(page.Entries)), c.Head.Index-b.Index) {
				ops = append(ops, Op{Slot: c.batchSlot(b.Index + 1 + i)})
			}
			ahead, err = s.Do(ops...)
		}
		if err != nil || len(ahead) == 0 || ahead[0].State != Decided {
			return page, nil
		} else if b, err = decodeBatch(b.Index+1, ahead[0].Value); err != nil || b.After != page.Last() {
			return Batch{}, ErrDamaged
		}
	}
}

// Trim returns the slots to retire so that the entries before a number go, and the first batch that stays. That one stays
// whole. It exists, so the head is never among those slots, and all their keys are recorded.
func (c *Chain) Trim(s Slots, before uint64) (seal.Span, Batch, error) {
	if err := c.Refresh(s); err != nil {
		return seal.Span{}, Batch{}, err
	} else if max(before, 1) > c.Head.Last() {
		return seal.Span{}, Batch{}, ErrBeyondHead
	}
	kept, err := c.find(s, before)
	return seal.Before(c.Name+batchTag, c.batchSlot(kept.Index)), kept, err
}
