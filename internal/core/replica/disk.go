package replica

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// ErrCold says that a record is not in memory, from a Disk that must not block. For a slot that is open the replica has
// the record itself. Otherwise it is a failed read like any other: the event has no effect on the slot.
var ErrCold = errors.New("the record is not in memory")

// Disk is a replica's view of what its group has stored. It must show every
// Batch whose flush has ended, and may show the one being flushed.
// A replica never writes to it: see BeginFlush.
type Disk interface {
	// Record returns the slot's record, or the zero Record if there is none.
	// If in any doubt it must fail: an error is never taken for "no vote".
	// The name may be a RunSlot.LentName.
	Record(slot string) (paxos.Record, error)

	// Summary describes the records held, for a call of Changes on another disk
	// with the same cursor and probe.
	Summary(after Cursor, probe bool) Summary

	// Changes returns the next few records that another replica may lack.
	//
	// A Cursor stands for a set of records. Given a caller who holds (in the
	// sense of Record.Merge) the set that after stands for, and whose own disk
	// gave the Summary have, merging Entries gives it the set that Next stands
	// for. If End is set, that includes everything flushed before the call.
	// This must hold for any cursor that any Disk ever returned, including
	// this one before it was rolled back.
	//
	// With probe set it returns no entries, so it makes progress only where the
	// cursor or the summary shows that none are needed.
	Changes(after Cursor, have Summary, probe bool) (Changes, error)
}

// Summary lets one disk work out which of its records another lacks. Only a Disk
// looks inside one. The empty Summary says nothing.
type Summary string

// Cursor records how much of another replica's disk has been copied. Only a
// Disk looks inside one. The empty Cursor stands for nothing.
type Cursor string

// Changes is one page of a copy.
type Changes struct {
	Entries []Entry
	Next    Cursor
	End     bool
}

// Entry is a slot with its record.
type Entry struct {
	Slot   string
	Record paxos.Record
}

// Batch is what one flush must make durable, all of it or none.
type Batch struct {
	Header *Header // nil if unchanged
	Writes []Write // one for each slot; valid until EndFlush
	// InRuns are further writes, of other slots. They too are valid until EndFlush.
	InRuns []RunWrite
	// Markers is nil if unchanged, and otherwise replaces those stored. Once it is durable, the records of the slots
	// that it retires may be deleted, including any in Writes. No later batch writes such a slot.
	Markers *seal.Markers
}

// AllWrites yields the Writes, and then the InRuns as Writes.
func (b *Batch) AllWrites(yield func(Write) bool) {
	for _, w := range b.Writes {
		if !yield(w) {
			return
		}
	}
	for _, w := range b.InRuns {
		if !yield(w.Write()) {
			return
		}
	}
}

// Write replaces a slot's record.
type Write struct {
	Slot string
	// Was is the record being replaced, so that the disk can keep its Summary
	// without looking it up again.
	Was, Now paxos.Record
}

// Standing says how far a disk can be trusted to hold all that was promised
// and voted in its seat. A greater value is worse.
type Standing uint8

const (
	// Current: it holds all of it.
	Current Standing = iota
	// Unknown: nothing shows whether it does, as after a reboot.
	Unknown
	// Behind: something shows that it does not.
	Behind
)

func (s Standing) String() string { return [...]string{"current", "unknown", "behind"}[s] }

// NodeSet is an encoded set of nodes, so that a Header can be compared with ==.
type NodeSet string

// Header is what a replica stores besides its records. The zero Header is that
// of an empty disk.
type Header struct {
	Seat  paxos.Seat
	Term  uint32 // the term for which this node was given Seat
	Epoch Epoch
	// Homes is the least id whose home ballots may still get a vote: see home.go.
	Homes paxos.HomesID
	// Turns say which seats are passed over, and are a like promise: see standin.go.
	Turns paxos.Turns
	// Floor is the least round that may still get a promise or a vote: see floor.go.
	Floor uint64
	// Standing is stored because the evidence for it does not last, and only a
	// finished catch-up may clear it.
	Standing Standing
	// Joined is set once this disk has founded the group or caught up with it.
	Joined bool
	// Parked is set if the disk holds all that was said in its incarnation, which will never vote again: see parking.go.
	Parked bool
	// Unwitnessed is set from then until the seat votes again, also at a new holder that has inherited the disk.
	Unwitnessed bool
	// Sponsors are the two seats that it named as it parked, if any. Kept is then set until a start lacks evidence for the disk.
	Sponsors paxos.Seats
	Kept     bool
	// Founders is the epoch in which the group formed, if this disk took part.
	Founders Epoch
	// Succession is about the seats that have changed hands.
	Succession Succession
	// PlainText is set if this disk was told, as it joined, that the cluster has run without TLS: see winner.go.
	PlainText bool
	// Recovered is set on a disk that a recovery gave to this cluster.
	Recovered bool
	// Unmerged holds the survivors of that recovery whose records the replica has yet to merge.
	Unmerged NodeSet
	// Cursors says how much has been copied from each seat.
	Cursors [paxos.MaxSeats]Cursor
}
