package store

import (
	"fmt"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Each group keeps a sketch of its synced records in memory. Now and then it is
// stored, and Open brings it up to date from the change log.

// summary is what one replica tells another of its records.
type summary struct {
	digest iblt.Digest
	count  uint64
	sketch iblt.Sketch // nil in a probe
}

// Summary implements replica.Disk. Its sketch is as wide as the source asked.
func (g *Group) Summary(after replica.Cursor, probe bool) replica.Summary {
	g.mu.Lock()
	defer g.mu.Unlock()
	head := &g.synced.log.head
	b := wire.AppendUint(head.digest.Append(nil), head.count)
	if !probe {
		b = g.sketch.Sketch().Fold(decodeCursor(after).width).Append(b)
	}
	return replica.Summary(b)
}

// decodeSummary takes what it cannot read for a replica that holds nothing.
func decodeSummary(encoded replica.Summary) summary {
	r := wire.NewReader([]byte(encoded))
	s := summary{digest: iblt.ReadDigest(&r), count: r.Uint()}
	if r.Len() > 0 {
		s.sketch = iblt.Read(&r)
	}
	if r.Finish() != nil {
		return summary{}
	}
	return s
}

// compare returns the synced log, and how the records at its head differ from
// the summary's if that can be told.
func (g *Group) compare(have summary) (log changeLog, d iblt.Difference, known bool) {
	var ours iblt.Sketch
	g.mu.Lock()
	if log = g.synced.log; have.sketch != nil {
		ours = g.sketch.Sketch().Fold(have.sketch.Width())
	}
	g.mu.Unlock()
	if have.digest == log.head.digest && have.count == log.head.count {
		return log, d, true
	}
	if ours == nil {
		return log, d, false
	}
	d, known = ours.Against(have.sketch)
	return log, d, known && have.count+uint64(len(d.Ours)) == log.head.count+uint64(d.Theirs)
}

// storeSketch stores the sketch of a group's records at a point.
func (st *stager) storeSketch(g *Group, at point, s iblt.Sketch) {
	st.value = s.Append(at.append(st.value[:0]))
	set(st.batch, groupKey(st.key[:0], sketchSpace, g.id), st.value)
	g.sketched = at.seq
}

// loadSketch reads the stored sketch, if any, and applies the changes since to it and to the roll.
func (g *Group) loadSketch() error {
	var at point
	err := g.store.get(groupKey(nil, sketchSpace, g.id), func(b []byte) error {
		r := wire.NewReader(b)
		at, g.sketch = readPoint(&r), iblt.NewLive(iblt.Read(&r))
		return r.Finish()
	})
	if err != nil {
		return err
	}
	log := &g.staged.log
	changes, err := log.since(g.store, g.id, at.seq+1, int(log.head.seq))
	if err != nil {
		return err
	}
	g.sketched = at.seq
	for _, c := range changes {
		e := iblt.Edit{Was: at.digest.Plus(c.hash).Minus(c.digest), Now: c.hash}
		if g.sketch.Apply(e); e.Was == (iblt.Digest{}) {
			g.enrol(c.slot)
		}
		at = c.point
	}
	g.opened = rollCall{g.sketched, log.head.count - uint64(len(g.roll)/fingerprintBytes)}
	if s := g.sketch.Sketch(); at != log.head.point || s.Width() != iblt.Full || !s.SumsTo(at.digest) {
		return fmt.Errorf("%w: the sketch of group %d does not match its change log", ErrDamaged, g.id)
	}
	return nil
}
