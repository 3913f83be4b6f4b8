package replica

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Copying by whole tables. A replica that lacks millions of records gets them as sorted tables, which its store puts on
// the disk as they are. That is many times cheaper than a merge of each record, but it overwrites where a merge would
// combine. Say that a new disk has copied a's vote for a slot, and then gets a table from b, who holds only a promise
// for it. The vote would be gone, though the replica counts a as copied.
//
// So a table is ingested only where that comes to the same as a merge:
//
//  1. The replica holds no record in the table's range of names, flushed or not. Each table begins above the last
//     name held, so every name is shipped by one source only.
//  2. Until the table is on the disk, the replica reads and writes no record (Replica.record).
//  3. The table goes on from the replica's cursor, like a page. The cursor moves once the table is durable.
//
// A table never ends a copy: only a page does (copy.go), and that brings whatever its source has written meanwhile.
// Nor does a replica that votes take tables, since rule 2 would silence it.

// Table describes records that another seat's disk has shipped. Together they are what Disk.Changes would have sent
// between two cursors.
type Table struct {
	Seat        paxos.Seat
	After, Next Cursor
	First       string // the least slot
	// Retired has the source's markers of that stage, as they were after it had read the records: see retiring.go.
	Retired *seal.Markers
}

// TakesTables reports whether the replica is of the kind that may be sent tables.
func (r *Replica) TakesTables() bool {
	return !r.Voting() && !r.Retired() && !r.Recovering() && !r.resting
}

// HasUnflushedRecords reports whether the disk may lack some of what the replica holds.
func (r *Replica) HasUnflushedRecords() bool {
	return len(r.waiting.writes.list)+len(r.flushing.writes.list)+int(r.inRuns.unbegun)+len(r.inRuns.flushing) > 0
}

// BeginIngest reports whether the caller may now put a table on the disk. Last is the greatest slot that the disk
// holds, and may be left empty if that is below the table. If so, the caller makes the table durable and calls
// EndIngest, or AbandonIngest if it has written nothing.
func (r *Replica) BeginIngest(t Table, last string) bool {
	empty := !r.HasUnflushedRecords() && last < t.First
	if !empty || r.ingesting || !r.TakesTables() || !r.Copies(t.Seat) || t.After != r.header.Cursors[t.Seat] {
		return false
	}
	r.ingesting = true
	return true
}

// EndIngest reports that the table of the last BeginIngest is durable.
func (r *Replica) EndIngest(t Table) {
	r.header.Cursors[t.Seat], r.waiting.header = t.Next, true
	r.ingesting = false
	r.takeMarkers(t.Retired, false)
}

// AbandonIngest reports that the disk is as it was at the last BeginIngest.
func (r *Replica) AbandonIngest() { r.ingesting = false }
