package sample

import (
	"math/rand/v2"

	"github.com/verdict-project/verdict/check/internal/local"
)

// world is a point in a run, from which another run can go on.
type world struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	doubts  doubts
	// sent holds every message once, and pending those that are on their way.
	sent, pending []local.Output
	// lost holds those that this run has dropped, and that the next need not.
	lost []local.Output
	path []local.Move
}

// set makes w a copy of other, in w's own storage, with nothing lost.
func (w *world) set(other *world) {
	*w = world{
		states: append(w.states[:0], other.states...), monitor: other.monitor, spent: other.spent, doubts: other.doubts,
		sent: append(w.sent[:0], other.sent...), lost: w.lost[:0],
		pending: append(append(w.pending[:0], other.pending...), other.lost...),
		path:    append(w.path[:0], other.path...),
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

// shelf is the part of a situation that says how far the run has come.
type shelf struct {
	way     way
	monitor local.Monitor
	spent   local.Spent
	doubts  doubts
}

// situation is a rough sketch of a world.
type situation struct {
	shelf
	sketch uint64
}

func (s situation) key() uint64 {
	return mix(mix(s.sketch, uint64(s.spent)), uint64(s.monitor)<<24|uint64(s.doubts)<<8|uint64(s.way))
}

// archive keeps a landmark for each situation met.
type archive struct {
	start   world
	byKey   map[uint64]*landmark
	shelfOf map[shelf]int
	// floors parts the landmarks by the depth of their doubts.
	floors [maxLemmas + 1]floor
}

type floor struct {
	all     []*landmark
	shelves [][]*landmark
}

// landmark holds one of the worlds in a situation. A short way there disturbs
// few nodes, so a shorter one always replaces it. But the very shortest may lack
// what a bug needs, so now and then any other does.
type landmark struct {
	world  *world
	steps  int   // to that world
	visits int64 // an estimate
}

// mostVisits keeps even the commonest situation changing its world.
const mostVisits = 1 << 12

// find is a world that a run offers to the archive.
type find struct {
	situation situation
	world     *world
	// visits is the number that the find stands for, or 0 if it is only shorter.
	visits int64
}

func newArchive(nodes int) *archive {
	a := &archive{byKey: map[uint64]*landmark{}, shelfOf: map[shelf]int{}}
	for id := range nodes {
		a.start.states = append(a.start.states, local.State(id))
	}
	return a
}

func (a *archive) generationSize() int64 { return int64(min(64+len(a.byKey)/2, 1<<15)) }

// consider returns a find if w is worth filing. A situation visited n times
// takes one visit in n, which both samples its worlds evenly and counts them.
func (a *archive) consider(s situation, w *world, random *rand.Rand) (find, bool) {
	f := find{situation: s, visits: 1}
	if known := a.byKey[s.key()]; known != nil {
		if f.visits = known.visits; random.Int64N(known.visits) != 0 {
			f.visits = 0
		}
		if f.visits == 0 && len(w.path) >= known.steps {
			return f, false
		}
	}
	f.world = new(world)
	f.world.set(w)
	return f, true
}

func (a *archive) file(f find) {
	l := a.byKey[f.situation.key()]
	if l == nil {
		l = &landmark{}
		floor := &a.floors[f.situation.doubts.depth()]
		i, ok := a.shelfOf[f.situation.shelf]
		if !ok {
			i, a.shelfOf[f.situation.shelf], floor.shelves = len(floor.shelves), len(floor.shelves), append(floor.shelves, nil)
		}
		a.byKey[f.situation.key()], floor.all, floor.shelves[i] = l, append(floor.all, l), append(floor.shelves[i], l)
	}
	if f.visits > 0 || len(f.world.path) < l.steps {
		*l = landmark{f.world, len(f.world.path), min(l.visits+f.visits, mostVisits)}
	}
}

// choose returns a world to go on from, or nil if there is none. It favours the
// deepest doubts, but not only those, since a breach can be a dead end.
func (a *archive) choose(random *rand.Rand) *world {
	for depth := maxLemmas; depth > 0; depth-- {
		if floor := &a.floors[depth]; len(floor.all) > 0 && random.IntN(3) > 0 {
			return floor.choose(random)
		}
	}
	return a.floors[0].choose(random)
}

// choose returns one of the floor's worlds, or nil. Mostly
// every shelf has the same chance, or the many situations late in a run would
// crowd out the few early ones. It leans to the seldom visited and the quickly reached.
func (f *floor) choose(random *rand.Rand) *world {
	among := f.all
	if len(among) == 0 {
		return nil
	}
	if random.IntN(4) > 0 {
		among = f.shelves[random.IntN(len(f.shelves))]
	}
	l, rival := among[random.IntN(len(among))], among[random.IntN(len(among))]
	if rival.visits < l.visits {
		l = rival
	}
	if rival := among[random.IntN(len(among))]; rival.steps < l.steps {
		l = rival
	}
	return l.world
}
