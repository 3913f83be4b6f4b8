package dpor

import "slices"

// future sums up the runs below a world, for finding races.
type future struct {
	sent set
	// moved and showed hold a bit for each node that had a burst, or an event.
	moved, showed uint64
	// open is set if some run was cut short, so that the rest says too little.
	open bool
}

func (f *future) add(other future) {
	f.sent = f.sent.Union(other.sent)
	f.moved |= other.moved
	f.showed |= other.showed
	f.open = f.open || other.open
}

// branch is a child of a world in the search tree.
type branch struct {
	*world
	future future
}

// explore visits all runs from w that no sleep set covers.
//
// Bursts of different nodes commute, so it is enough to branch on those of one
// node. Its source set starts as that node's longest bursts. A shorter one,
// which leaves room for a message that has yet to be sent, joins it only if the
// runs below the longest ones show a race.
func (wk *worker) explore(w *world) (f future) {
	if w.judgement.broken {
		wk.report(w, nil)
	}
	if wk.stopped.Load() || w.repeats() {
		return future{open: true}
	}
	mover := w.nextMover()
	if mover < 0 {
		wk.endRun(w)
		return f
	}
	choices := wk.choices(w, mover)
	if len(choices.longest) == 0 {
		wk.endRun(w)
	}
	longest := wk.branches(w, mover, choices.longest)
	wk.exploreAll(longest)
	shorter := slices.DeleteFunc(wk.branches(w, mover, choices.shorter), func(short branch) bool {
		return wk.without&SourceSets == 0 && slices.ContainsFunc(longest, func(long branch) bool { return wk.standsFor(long, short.world) })
	})
	wk.exploreAll(shorter)

	f.moved = 1 << mover
	for _, branches := range [][]branch{longest, shorter} {
		for _, b := range branches {
			f.add(b.future)
			f.sent = f.sent.Union(b.nodes[mover].fresh)
			if b.nodes[mover].awake.output.event != nil {
				f.showed |= 1 << mover
			}
		}
	}
	return f
}

func (s *search) branches(w *world, mover int, positions []*position) []branch {
	branches := make([]branch, len(positions))
	for i, to := range positions {
		branches[i].world = s.after(w, mover, to)
	}
	return branches
}

// standsFor reports whether the runs below long, which have been explored, show
// that no race needs the shorter burst that leads to short.
//
// While the mover keeps still in short, the others can do only what they can do
// in long, where it has sent more. So it is enough that nothing which they did
// there would have stirred it.
func (s *search) standsFor(long branch, short *world) bool {
	mover, f := short.mover, long.future
	early, late := short.nodes[mover], long.nodes[mover]
	if early.due || f.open || !early.awake.precedes(late.awake) || !late.awake.paid.Within(early.awake.paid) {
		return false
	}
	for id, p := range long.nodes {
		// A sleep set may have hidden some of what this node can send.
		if len(p.asleep) > 0 && f.moved&(1<<id) != 0 {
			return false
		}
	}
	othersShowed := f.showed&^(1<<mover) != 0
	if othersShowed && slices.ContainsFunc(early.asleep, func(g *group) bool { return early.pending(g) != nil }) {
		return false
	}
	return !s.graph.reacts(early.awake, s.graph.addressedTo(mover, f.sent))
}
