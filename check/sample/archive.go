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

// situation is a rough sketch of a world. It is taken in several ways, by the
// methods of traits, since each way is blind to some bugs.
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
	byWay       [ways][]*landmark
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
	a := &archive{bySituation: map[situation]*landmark{}}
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
			a.bySituation[f.situation], a.byWay[f.situation.way] = known, append(a.byWay[f.situation.way], known)
		}
		if !fresh[f.situation] || len(f.world.path) < len(known.world.path) {
			known.world, fresh[f.situation] = f.world, true
		}
	}
	for _, known := range a.bySituation {
		known.visits = known.visiting.Load()
	}
}

// choose returns the less visited of two landmarks, or nil if there is none.
func (a *archive) choose(random *rand.Rand) *world {
	w := random.IntN(len(a.byWay))
	if kWay >= 0 {
		w = int(kWay)
	}
	landmarks := a.byWay[w]
	if len(landmarks) == 0 {
		return nil
	}
	x, y := landmarks[random.IntN(len(landmarks))], landmarks[random.IntN(len(landmarks))]
	if y.visits < x.visits {
		x = y
	}
	return x.world
}
