package store

import (
	"bytes"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/datadir"
)

// A backup reads a group's records without decoding them, and a restore writes them straight into a table.

// AppendSorted appends about two pages of the records from a slot on, for [codec.ReadSorted], and reports whether more follow.
func (g *Group) AppendSorted(to []byte, from string, pause func()) (_ []byte, more bool, err error) {
	limit := len(to) + 2*g.store.limits.pageBytes
	err = g.store.use(func() error {
		return g.iterate(from, func(r *records) error {
			r.pause = pause
			for more = r.Next(); more && len(to) < limit; more = r.Next() {
				to = codec.AppendEntry(to, codec.TextOf(r.Slot()), r.Value())
			}
			return nil
		})
	})
	return to, more, err
}

// Filling is a table of those among some decisions for whose slots the group had no record and no marker.
type Filling struct {
	*Table
	// From and To are the least and the greatest slot of all the decisions.
	From, To string
	// Others are the slots that are neither in the table, nor retired, nor held with the same decision.
	Others []string

	held    int // records of the group, from From to To
	markers *seal.Markers
}

// Fill writes a table of sound decisions, which must be in order and not empty. The result must be closed, even after an error.
func (g *Group) Fill(decisions []byte, pause func()) (*Filling, error) {
	f := &Filling{markers: g.Markers()}
	f.Table = g.NewTable(0, "", pause)
	if err := g.store.checkRoom(datadir.ReserveBytes, len(decisions)); err != nil {
		return f, err
	}
	in := codec.ReadSorted(decisions)
	in.Next()
	f.From = in.Slot
	return f, f.overHeld(func(r *records) error {
		for holds, more := r.Next(), true; more; more = in.Next() {
			for ; holds && string(r.Slot()) < in.Slot; holds = r.Next() {
				f.held++
			}
			f.To = in.Slot
			switch stage := f.markers.Stage(in.Slot); {
			case holds && string(r.Slot()) == in.Slot:
				if !bytes.Equal(r.Value(), in.Record) {
					f.Others = append(f.Others, strings.Clone(in.Slot))
				}
				f.held, holds = f.held+1, r.Next()
			case stage == seal.Open:
				if err := f.Append(codec.BytesOf(in.Slot), in.Record); err != nil {
					return err
				}
			case stage != seal.Retired:
				f.Others = append(f.Others, strings.Clone(in.Slot))
			}
		}
		return nil
	})
}

// overHeld also shows the records that were retired after the table began, since the sums would count those twice.
func (f *Filling) overHeld(read func(*records) error) error {
	return f.group.store.use(func() error {
		return f.group.iterate(f.From, func(r *records) error {
			r.hidden = f.leftOut
			return read(r)
		})
	})
}

// StillFits reports whether the group has gained no marker since Fill, and no record from From to To.
func (f *Filling) StillFits() (bool, error) {
	held := 0
	err := f.overHeld(func(r *records) error {
		for r.Next() && string(r.Slot()) <= f.To {
			held++
		}
		return nil
	})
	return err == nil && held == f.held && f.group.Markers().Since(f.markers).Len() == 0, err
}
