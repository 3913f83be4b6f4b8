package store

import (
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot from.
//
// It is honoured only if this disk's log has that digest at that seq. The disk
// then held that very set, and since records only grow, whatever it holds for
// a slot now covers what it held then. So a cursor needs no tie to a disk or a
// boot, and a rollback makes it invalid exactly when it has to.
type cursor struct {
	point
	scanning bool
	from     string
	// width is that of the sketch which the source would like next. It is only advice.
	width iblt.Width
	// lagging says that the source held far fewer records than the caller. It too is only advice.
	lagging bool
}

var noCursor = cursor{width: iblt.Narrow}

func (c cursor) encode() replica.Cursor {
	if c == noCursor {
		return ""
	}
	b := wire.AppendString(wire.AppendBool(c.point.append(nil), c.scanning), c.from)
	return replica.Cursor(wire.AppendBool(wire.AppendUint(b, uint64(c.width)), c.lagging))
}

// decodeCursor takes what it cannot read to stand for nothing.
func decodeCursor(encoded replica.Cursor) cursor {
	r := wire.NewReader([]byte(encoded))
	c := cursor{point: readPoint(&r), scanning: r.Bool(), from: r.Text(), width: iblt.ReadWidth(&r), lagging: r.Bool()}
	if r.Finish() != nil {
		return noCursor
	}
	return c
}

// moveTo makes the cursor stand for all the records at a point.
func (c *cursor) moveTo(p point) { *c = cursor{point: p, width: c.width} }

// Scanning reports whether a cursor, of any store, has no place in a change log yet.
func Scanning(encoded replica.Cursor) bool {
	c := decodeCursor(encoded)
	return c.scanning || c.seq == 0
}

// Lagging reports whether a cursor's source, when it last answered, lacked more of the
// caller's records than a sketch tells. To copy it is then mostly waste, until it has caught up.
func Lagging(encoded replica.Cursor) bool { return decodeCursor(encoded).lagging }
