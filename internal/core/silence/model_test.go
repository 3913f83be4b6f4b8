package silence

import (
	"fmt"
	"maps"
	"math/bits"

	"github.com/verdict-project/verdict/check"
)

// The checker's model: an owner beats for one number, and a judge polls three keepers. Each beat and each question reaches each keeper
// in a step of its own, late or never: the first beat misses the last keeper, and the second the one before.
// Faults strike the first keeper, which hears both. Every keeper's clock reads differently, and jumps ahead when it restarts. Others' beats and
// questions fill a keeper's room, which holds two of each in a generation.

const (
	keepers, limit = 3, 2
	id, number     = "owner", 5
)

type world struct {
	now      int
	keepers  [keepers]keeper
	beats    []flight
	answered int // when the latest answered beat was sent

	polls   int // that are left
	poll    *Poll
	asked   int
	replied uint
	young   bool // an answered beat was within its lease when the question was put
	certain int  // how many keepers have replied that must know of a whole limit's silence
}

type keeper struct {
	*Memory
	skew    Time
	quiet   int // since when it has had no beat, or since its first question if that is later
	watches bool
	floods  int
}

type flight struct {
	sent    int
	reached uint
}

func (w *world) start(k int, skew Time) {
	w.keepers[k] = keeper{Memory: NewMemory(Time(w.now)+skew, 4*(entryBytes+16), 2*(entryBytes+len(id))), skew: skew}
}

func system(name string, budgets map[string]int, goals ...string) *check.System {
	all := map[string]int{"tick": 0, "beat": 0, "poll": 0, "restart": 0, "flood": 0, "others": 0, "watch": 0}
	maps.Copy(all, budgets)
	return &check.System{Name: name, Nodes: []string{"cluster"}, Budgets: all, Goals: goals, IgnoreCapacity: true, NewNode: func(int) check.Node {
		w := &world{now: -limit, answered: -limit, polls: all["poll"]}
		for k, skew := range []Time{10, 7200, -600} {
			w.start(k, skew)
		}
		w.now = 0
		return w
	}}
}

func (w *world) Receive(*check.Env, int, any) {}

func (w *world) Actions() (actions []check.Action) {
	offer := func(budget, verb string, i, k int) {
		actions = append(actions, check.Action{Name: fmt.Sprint(verb, " ", i, " ", k), Budget: budget})
	}
	if w.polls == 0 {
		return nil
	}
	offer("tick", "tick", 0, 0)
	offer("beat", "beat", 0, 0)
	for _, fault := range []string{"restart", "flood", "others", "watch"} {
		offer(fault, fault, 0, 0)
	}
	for k := range keepers {
		for i, b := range w.beats {
			if b.reached&(1<<k) == 0 && k != keepers-1-i {
				offer("", "hear", i, k)
			}
		}
		if w.poll != nil && w.replied&(1<<k) == 0 {
			offer("", "reply", 0, k)
		}
	}
	if w.poll == nil {
		offer("poll", "poll", 0, 0)
	} else if bits.OnesCount(w.replied) > keepers/2 {
		offer("", "find", 0, 0)
	}
	return actions
}

func require(kept bool, format string, args ...any) {
	if !kept {
		panic(fmt.Sprintf(format, args...))
	}
}

func (w *world) Act(env *check.Env, action string) {
	var verb string
	var i, k int
	if _, err := fmt.Sscan(action, &verb, &i, &k); err != nil {
		panic(err)
	}
	keeper := &w.keepers[k]
	clock := Time(w.now) + keeper.skew
	switch verb {
	case "tick":
		w.now++
	case "beat":
		w.beats = append(w.beats, flight{sent: w.now})
	case "hear":
		keeper.Beat(id, Numbers{{number, number}}, clock)
		keeper.quiet = w.now
		if w.beats[i].reached |= 1 << k; bits.OnesCount(w.beats[i].reached) > keepers/2 {
			w.answered = max(w.answered, w.beats[i].sent)
		}
	case "restart":
		w.start(k, keeper.skew+1000)
	case "flood", "others": // enough for a generation, of other heartbeats or of other numbers
		for range 3 {
			keeper.floods++
			other := uint64(number + keeper.floods)
			keeper.Beat(map[string]string{"flood": fmt.Sprint(other), "others": id}[verb], Numbers{{other, other}}, clock)
		}
	case "watch":
		keeper.Ask("other", 1, clock)
	case "poll":
		w.poll, w.asked, w.young = &Poll{Keepers: keepers, Limit: limit}, w.now, w.now-w.answered < limit
	case "reply":
		if !keeper.watches {
			keeper.watches, keeper.quiet = true, w.now
		} else if w.asked-keeper.quiet >= limit {
			w.certain++
		}
		report := keeper.Ask(id, number, clock)
		require(report.Silent >= Duration(w.now-keeper.quiet), "forgetting delays a silence beyond the first question")
		w.poll.Add(report)
		w.replied |= 1 << k
	case "find":
		require(w.poll.Enough(), "a majority has replied, and there is no finding")
		found := w.poll.Finding(Duration(w.now - w.asked))
		require(found.Left > 0 || !w.young, "an owner is found silent within its lease")
		require(found.Left == 0 || w.certain <= keepers/2 || w.now > w.asked, "a majority knows of the silence, and it is not found")
		env.Reach(map[bool]string{true: "silent", false: "live"}[found.Left == 0])
		w.poll, w.asked, w.replied, w.young, w.certain = nil, 0, 0, false, 0
		if w.polls--; w.polls == 0 {
			*w = world{}
		}
	}
}
