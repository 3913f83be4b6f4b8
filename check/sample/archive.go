package sample

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
)

// world is a point in a run, from which another run can go on.
type world struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	// sent holds every message once, and pending those that are on their way.
	sent, pending []local.Output
	path          []move
}

// move is a step of a node.
type move struct {
	node  int32
	input local.Input
}

// set makes w a copy of other, in w's own storage.
func (w *world) set(other *world) {
	*w = world{
		states: append(w.states[:0], other.states...), monitor: other.monitor, spent: other.spent,
		sent: append(w.sent[:0], other.sent...), pending: append(w.pending[:0], other.pending...),
		path: append(w.path[:0], other.path...),
	}
}

// way is a way of sketching a world. There are several, since each is blind to some bugs.
type way uint8

const (
	// byNodes: what the nodes are like and what kinds of message they have sent,
	// whichever node is which.
	byNodes way = iota
	// byStep: which node just took what kind of step, and sent what kinds of message.
	byStep
	// byEffect: exactly what the last step sent and showed.
	byEffect
)

// situation is a rough sketch of a world.
type situation struct {
	way     way
	sketch  uint64
	monitor local.Monitor
	spent   local.Spent
}

// archive keeps one world for each situation met.
type archive struct {
	start       world
	bySituation map[situation]*landmark
	// Landmarks are shelved by all of their situation but the sketch.
	shelves [][]*landmark
	shelfOf map[situation]int
}

type landmark struct {
	world *world
	// visits is the number of times it was met before this generation, and
	// visiting the number so far.
	visits   int64
	visiting atomic.Int64
}

// find is a world that a run offers to the archive.
type find struct {
	situation situation
	world     *world
}

func newArchive(nodes int) *archive {
	a := &archive{bySituation: map[situation]*landmark{}, shelfOf: map[situation]int{}}
	for id := range nodes {
		a.start.states = append(a.start.states, local.State(id))
	}
	return a
}

func (a *archive) generationSize() int64 { return int64(min(64+len(a.bySituation), 1<<15)) }

// wants reports whether w should stand for its situation. The shortest way there
// disturbs the fewest nodes, but it may lack what a bug needs, so any other gets
// its turn too.
func (a *archive) wants(s situation, w *world, random *rand.Rand) bool {
	known := a.bySituation[s]
	if known == nil {
		return true
	}
	if known.visits < 1<<12 { // beyond which counting only makes cores contend
		known.visiting.Add(1)
	}
	return len(w.path) < len(known.world.path) || random.Int64N(known.visits+1) == 0
}

func (a *archive) file(finds [][]find) {
	fresh := map[situation]bool{}
	for _, f := range slices.Concat(finds...) {
		known := a.bySituation[f.situation]
		if known == nil {
			known = &landmark{}
			a.bySituation[f.situation] = known
			a.shelve(f.situation, known)
		}
		if !fresh[f.situation] || len(f.world.path) < len(known.world.path) {
			known.world, fresh[f.situation] = f.world, true
		}
	}
	for _, known := range a.bySituation {
		known.visits = known.visiting.Load()
	}
}

func (a *archive) shelve(s situation, l *landmark) {
	s.sketch = 0
	i, ok := a.shelfOf[s]
	if !ok {
		i, a.shelfOf[s], a.shelves = len(a.shelves), len(a.shelves), append(a.shelves, nil)
	}
	a.shelves[i] = append(a.shelves[i], l)
}

// choose returns a world to go on from, or nil if there is none. Every shelf has
// the same chance, or the many situations late in a run would crowd out the few
// early ones. On the shelf, it leans to the seldom visited and the quickly reached.
func (a *archive) choose(random *rand.Rand) *world {
	if len(a.shelves) == 0 {
		return nil
	}
	shelf := a.shelves[random.IntN(len(a.shelves))]
	draw := func() *landmark { return shelf[random.IntN(len(shelf))] }
	best := draw()
	if rival := draw(); rival.visits < best.visits {
		best = rival
	}
	if rival := draw(); len(rival.world.path) < len(best.world.path) {
		best = rival
	}
	return best.world
}
