package store

import (
	"cmp"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot from. It may leave out a slot that was written again
// between the point and the origin, since the log names that slot again.
//
// A cursor is honoured only if this store descends from its origin, and the change log has that mark at that seq.
// The disk then held that set of records, and since records only grow (paxos.Record.Merge), its present
// records include them. So a cursor outlasts a restart of its source, but not a rollback to before its origin.
type cursor struct {
	changelog.Point
	// origin is a commit by which the source had reached the point. A cursor without one stands for nothing.
	origin   evidence.Stamp
	scanning bool
	from     string
	// width is that of the sketch which the source would like next. It is only advice.
	width iblt.Width
	// lagging says that the source held far fewer records than the caller. It too is only advice.
	lagging bool
	// large says that it held so many more that they are worth shipping as tables, and level that the caller
	// lacked nothing of the part that it asked about. Both are advice.
	large, level bool
	// backlog is the binary logarithm of the pages of changes that followed the point, unless it is scanning. It is advice.
	backlog uint64
}

var noCursor = cursor{width: iblt.Narrow}

func (c cursor) hasOrigin() bool { return c.origin != evidence.Stamp{} }

func (c cursor) encode() replica.Cursor {
	if c == noCursor {
		return ""
	}
	b := wire.AppendString(wire.AppendBool(c.Point.Append(nil), c.scanning), c.from)
	b = wire.AppendUint(wire.AppendUint(b, uint64(c.width)), c.backlog)
	if b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, c.lagging), c.large), c.level); c.hasOrigin() {
		b = c.origin.Append(b)
	}
	return replica.Cursor(b)
}

// decodeCursor takes what it cannot read to stand for nothing.
func decodeCursor(encoded replica.Cursor) cursor {
	r := wire.NewReader([]byte(encoded))
	c := cursor{Point: changelog.ReadPoint(&r), scanning: r.Bool(), from: r.Text(), width: iblt.ReadWidth(&r), backlog: r.Uint()}
	if c.lagging, c.large, c.level = r.Bool(), r.Bool(), r.Bool(); r.Len() > 0 {
		c.origin = evidence.ReadStamp(&r)
	}
	if r.Finish() != nil {
		return noCursor
	}
	return c
}

// moveTo makes the cursor stand for all the records at a point.
func (c *cursor) moveTo(p changelog.Point) { *c = cursor{Point: p, width: c.width} }

// Scanning reports whether a cursor, of any store, has no place in a change log yet.
func Scanning(encoded replica.Cursor) bool {
	c := decodeCursor(encoded)
	return c.scanning || c.Seq == 0
}

// CompareProgress is positive if a copy has less left to do from cursor a than from b. They may be of any stores.
func CompareProgress(a, b replica.Cursor) int {
	switch x, y := decodeCursor(a), decodeCursor(b); {
	case Scanning(a) && Scanning(b):
		return cmp.Compare(x.from, y.from)
	case Scanning(a):
		return -1
	case Scanning(b):
		return 1
	default:
		return cmp.Compare(y.backlog, x.backlog)
	}
}

// Lagging reports whether the replica that returned the cursor then held far fewer records than the caller: more
// than a sketch can decode. Copying from that replica is mostly wasted until it has caught up.
func Lagging(encoded replica.Cursor) bool { return decodeCursor(encoded).lagging }

// Level reports whether the page that ended with the cursor left the caller with all the records that it asked about.
func Level(encoded replica.Cursor) bool { return decodeCursor(encoded).level }

// WorthShipping reports whether a copy has a long scan ahead of it, and the slot from which that goes on.
func WorthShipping(encoded replica.Cursor) (from string, worth bool) {
	c := decodeCursor(encoded)
	return c.from, c.large && Scanning(encoded)
}

// honour decodes a cursor, which stands for nothing unless this store descends from its origin.
func (s *Store) honour(encoded replica.Cursor) cursor {
	c := decodeCursor(encoded)
	if !c.hasOrigin() || !s.history.Includes(c.origin) {
		return cursor{width: c.width}
	}
	return c
}
