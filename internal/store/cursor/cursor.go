// Package cursor says how far a copy of a group's records has come.
package cursor

import (
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot From. It may leave out a slot that was written again
// between the point and the origin, since the log names that slot again.
//
// A cursor is honoured only if this store descends from its origin, and the change log has that mark at that seq.
// The disk then held that set of records, and since records only grow (paxos.Record.Merge), its present
// records include them. So a cursor outlasts a restart of its source, but not a rollback to before its origin.
type Cursor struct {
	changelog.Point
	// Origin is a commit by which the source had reached the point. A cursor without one stands for nothing.
	Origin   evidence.Stamp
	Scanning bool
	From     string
	// Width is that of the sketch which the source would like next. It is only advice.
	Width iblt.Width
	// Lagging says that the source held far fewer records than the caller. It too is only advice.
	Lagging bool
	// Large says that it held so many more that they are worth shipping as tables, and Level that the caller
	// lacked nothing of the part that it asked about. Both are advice.
	Large, Level bool
	// Backlog is the binary logarithm of the pages of changes that followed the point, unless it is scanning. It is advice.
	Backlog uint64
}

// None stands for no records.
var None = Cursor{Width: iblt.Narrow}

// HasOrigin reports whether the cursor names a commit.
func (c Cursor) HasOrigin() bool { return c.Origin != evidence.Stamp{} }

// Encode returns the form that replicas send and store.
func (c Cursor) Encode() replica.Cursor {
	if c == None {
		return ""
	}
	b := wire.AppendString(wire.AppendBool(c.Point.Append(nil), c.Scanning), c.From)
	b = wire.AppendUint(wire.AppendUint(b, uint64(c.Width)), c.Backlog)
	if b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, c.Lagging), c.Large), c.Level); c.HasOrigin() {
		b = c.Origin.Append(b)
	}
	return replica.Cursor(b)
}

// Decode takes what it cannot read to stand for nothing.
func Decode(encoded replica.Cursor) Cursor {
	r := wire.NewReader([]byte(encoded))
	c := Cursor{Point: changelog.ReadPoint(&r), Scanning: r.Bool(), From: r.Text(), Width: iblt.ReadWidth(&r), Backlog: r.Uint()}
	if c.Lagging, c.Large, c.Level = r.Bool(), r.Bool(), r.Bool(); r.Len() > 0 {
		c.Origin = evidence.ReadStamp(&r)
	}
	if r.Finish() != nil {
		return None
	}
	return c
}

// MoveTo makes the cursor stand for all the records at a point.
func (c *Cursor) MoveTo(p changelog.Point) { *c = Cursor{Point: p, Width: c.Width} }
