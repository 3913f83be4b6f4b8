package merge

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// summary is what a view's states can do, as the rest of the system sees it.
type summary struct {
	exits []exit
	// free is the index of a free exit, or -1.
	free int
	// abandoned is set in a seal that was too large to walk. The rest then says too little.
	abandoned bool
	*voice
}

// voice is what a view can say, and at what cost. Many views share one.
type voice struct {
	// loud lists the outputs that are not muted, and heard, in order, those that are.
	loud  []costed
	heard []local.Output
	// unasked are the messages that were muted without asking their receiver.
	unasked []*local.OutputInfo
	goals   []costed
	// wants holds, for each budget, the most that the node would spend of it.
	wants [local.MostBudgets]uint8

	// The rest guides seals. Initiatives lists what the node will have spent after
	// each step that both spends and says something, such as a request or a timeout.
	initiatives []local.Spent
	// dearest is enough to say everything, and announcements counts the effects
	// that are several messages and no event.
	dearest       local.Spent
	announcements int
}

// exit is steps out of a view that have one effect.
type exit struct {
	effect local.Effect
	// to is the view that they lead to, not yet summarised, and spent is that view's.
	to    uint32
	spent local.Spent
	// sendsOnly is set if the effect is nothing but messages and goals. Such an exit
	// is free if it leads back to the same place, and so holds the node to nothing.
	sendsOnly, free bool
}

// costed is an output, with what the node will have spent once it has made it.
type costed struct {
	output local.Output
	spent  local.Spent
}

// occurring returns those of some muted outputs that the view has.
func (s *summary) occurring(muted []local.Output) []local.Output {
	return slices.DeleteFunc(slices.Clone(muted), func(o local.Output) bool { return !slices.Contains(s.heard, o) })
}

func (w *walk) summarise() *summary {
	effects := slices.SortedFunc(maps.Keys(w.effects), w.graph.CompareEffects)
	sum := &summary{abandoned: w.abandoned, voice: w.voiceOf(effects)}
	// Views that differ only in what never occurs share this summary, so none of
	// that may show in it.
	muted := sum.occurring(w.view.muted)
	for _, effect := range effects {
		if !w.effects[effect].silent {
			sum.exits = w.appendExits(sum.exits, effect, muted)
		}
	}
	sum.exits = slices.Clone(sum.exits)
	sum.free = slices.IndexFunc(sum.exits, func(x exit) bool { return x.free })
	if w.core.open && !w.abandoned {
		for _, in := range w.core.inbox {
			w.core.inert.Get(in, func() bool { return !w.active.Has(uint32(in)) })
		}
	}
	return sum
}

func (w *walk) voiceOf(effects []local.Effect) *voice {
	v := voice{wants: w.wants, initiatives: w.initiatives}
	for _, effect := range effects {
		w.sortOutputs(&v, effect)
	}
	v.heard = sortedSet(v.heard)
	var unasked []local.Output
	for _, o := range v.heard {
		if info := w.graph.Output(o); w.core.open && info.Kind == local.Message || w.isNoise(info, false) {
			v.unasked, unasked = append(v.unasked, info), append(unasked, o)
		}
	}
	key := append(local.AppendKey(local.AppendKey(nil, v.heard), unasked), v.wants[:]...)
	for _, n := range []int{len(v.loud), len(v.goals), v.announcements, int(v.dearest)} {
		key = binary.AppendUvarint(key, uint64(n))
	}
	for _, c := range slices.Concat(v.loud, v.goals) {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(c.output)), uint64(c.spent))
	}
	for _, spent := range v.initiatives {
		key = binary.AppendUvarint(key, uint64(spent))
	}
	return w.voices.At(w.voices.Intern(string(key), func(_ uint32, stored *voice) { *stored = v }))
}

// sortOutputs enters the outputs of one effect in a voice.
func (w *walk) sortOutputs(v *voice, effect local.Effect) {
	group := w.effects[effect]
	var kinds [local.Panic + 1]int
	for _, o := range w.graph.Outputs(effect) {
		kind := w.graph.Output(o).Kind
		if kinds[kind]++; !w.isMuted(o) {
			v.loud = appendCosts(v.loud, o, group.all)
			continue
		}
		if v.heard = append(v.heard, o); kind == local.Goal {
			v.goals = appendCosts(v.goals, o, group.all)
		}
	}
	if w.core.open && group.says {
		v.dearest = v.dearest.Max(group.all[0].to.Spent)
	}
	if kinds[local.Message] > 1 && kinds[local.Events] == 0 {
		v.announcements++
	}
}

// appendCosts lists the cheapest ways in which the steps make an output.
func appendCosts(list []costed, o local.Output, steps []step) []costed {
	for i, s := range steps {
		if i > 0 && s.to.Spent == steps[i-1].to.Spent {
			continue
		}
		if !slices.ContainsFunc(list, func(c costed) bool { return c.output == o && c.spent.Within(s.to.Spent) }) {
			list = append(list, costed{o, s.to.Spent})
		}
	}
	return list
}

// appendExits sums up the steps with one effect. What it sends is muted from
// then on, because sending it again changes nothing.
func (w *walk) appendExits(exits []exit, effect local.Effect, muted []local.Output) []exit {
	muted, sendsOnly := slices.Clone(muted), w.uses(Fold)
	for _, o := range w.graph.Outputs(effect) {
		if kind := w.graph.Output(o).Kind; kind == local.Message && w.uses(Fold) {
			muted = append(muted, o)
		} else if kind != local.Goal {
			sendsOnly = false
		}
	}
	muted = sortedSet(muted)
	for points := w.sources(w.effects[effect].all); len(points) > 0; {
		// A place has one least root, so that budgets can be added up exactly.
		roots := []local.Point{points[0]}
		points = slices.DeleteFunc(points[1:], func(p local.Point) bool {
			joins := w.uses(Sets) && roots[0].Spent.Within(p.Spent)
			if joins {
				roots = append(roots, p)
			}
			return joins
		})
		place := w.newPlace(roots)
		to := w.intern(w.newCore(place, w.core.inbox, false, w.core.limit), muted)
		exits = append(exits, exit{effect, to, place.spent, sendsOnly, sendsOnly && place == w.core.place})
	}
	return exits
}
