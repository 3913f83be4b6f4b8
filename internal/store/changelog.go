package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/replica"
	"github.com/verdict-project/verdict/internal/wire"
)

// point is a moment in a group's history. Its digest says which records the
// group held; its seq, the number of writes until then, only says where in the
// change log to look for that digest.
type point struct {
	seq    uint64
	digest replica.Digest
}

// change is an entry of a group's change log, one for each write. The last one
// is never pruned, and is where the group's digest and count are stored.
type change struct {
	point        // after the write
	count uint64 // records held after the write
	slot  string
}

func (c change) appendValue(b []byte) []byte {
	return wire.AppendString(wire.AppendUint(appendDigest(b, c.digest), c.count), c.slot)
}

// changeAt decodes the entry that it stands on.
func changeAt(it *pebble.Iterator) (change, error) {
	r := wire.NewReader(it.Value())
	c := change{point: point{seqOf(it.Key()), readDigest(&r)}, count: r.Uint(), slot: r.Text()}
	return c, r.Finish()
}

// lastChange returns the last entry within the bounds of it, or the zero change.
func lastChange(it *pebble.Iterator) (change, error) {
	if !it.Last() {
		return change{}, it.Error()
	}
	return changeAt(it)
}

// limits bounds a change log and the pages that are made from it.
type limits struct {
	logEntries uint64 // kept even in a small group
	pruneEvery uint64 // writes
	// A page ends once it reaches either of these.
	pageEntries, pageBytes int
}

var defaultLimits = limits{logEntries: 1024, pruneEvery: 512, pageEntries: 256, pageBytes: 256 << 10}

// recordsPerChange ties the log's length to the group's size. Whoever has
// fallen off the log must scan the group, but has then missed so many writes
// that the scan reads at most this many records for each.
const recordsPerChange = 4

// pruneBefore returns the seq below which to prune now that head is written, or 0.
func (l limits) pruneBefore(head change) uint64 {
	keep := max(l.logEntries, head.count/recordsPerChange)
	if head.seq%l.pruneEvery != 0 || head.seq <= keep {
		return 0
	}
	return head.seq - keep
}
