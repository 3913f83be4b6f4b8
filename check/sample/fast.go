package sample

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

var (
	kRare = knob("RARE", 0.2)
	kKeep = knob("KEEP", 0.2)
	kAll  = knob("ALL", 0.15)
	kSmall = knob("SMALL", 0.5)
	kGuide = knob("GUIDE", 0.9)
	kCell = knob("CELL", 2)
	kKind = knob("KIND", 0.1)
	kTidy = knob("TIDY", 0.8)
	kWork = knob("WORK", 10)
	kTour = knob("TOUR", 1)
	kRes = knob("RES", 1)
	kPhases = knob("PHASES", 5)
)

type mv struct {
	node int
	edge local.Edge
}

type world struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	pending, aside []local.Output
	path    []mv
	paid int
}

func (w *world) set(o *world) {
	w.states = append(w.states[:0], o.states...)
	w.pending = append(w.pending[:0], o.pending...)
	w.aside = append(w.aside[:0], o.aside...)
	w.path = append(w.path[:0], o.path...)
	w.monitor, w.spent, w.paid = o.monitor, o.spent, o.paid
}

type cell struct {
	m local.Monitor
	node int
	a, b uint64
	spent local.Spent
}

type entry struct {
	w *world
	seen int
}

type fast struct {
	world
	g *local.Graph
	r *rand.Rand
	names map[[2]uint32]uint64
	shapes map[local.Effect]uint64
	active uint64
	runSalt, phaseSalt uint64
	spun []mv
	bad *check.Violation
	cut, lose, stall, dup, drop, late, rare float64
	sketches map[local.State]uint64
	tidy bool
	one table.Bits
	steps int
	cells map[cell]*entry
	list []*entry
}

func mix(a, b uint64) uint64 {
	x := a + b*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
func unit(x uint64) float64 { return float64(x>>11) / (1 << 53) }
func hs(a string) (h uint64) {
	for _, c := range a {
		h = mix(h, uint64(c))
	}
	return h
}

func (s *fast) name(node int, in local.Input) uint64 {
	k := [2]uint32{uint32(node), uint32(in)}
	h, ok := s.names[k]
	if !ok {
		a, m := s.g.Input(node, in)
		if a == "" {
			a = strings.Fields(fmt.Sprint(s.g.Output(m).Message.Body))[0]
		}
		h = hs(a)
		s.names[k] = h
	}
	return h
}
func (s *fast) chance(p float64) bool { return s.r.Float64() < p }

func Fast(ctx context.Context, sys *check.System, seed uint64) string {
	began := time.Now()
	g, _ := local.New(sys, func(err error) { panic(err) })
	s := &fast{sketches: map[local.State]uint64{}, g: g, r: rand.New(rand.NewPCG(seed, 1)), names: map[[2]uint32]uint64{}, cells: map[cell]*entry{}, shapes: map[local.Effect]uint64{}}
	start := &world{}
	for i := range sys.Nodes {
		start.states = append(start.states, local.State(i))
	}
	n := 0
	finds := 0
	for ; s.steps+100*int(g.States()) < int(kWork*1e6); n++ {
		if len(s.list) > 0 && s.chance(kGuide) {
			e := s.list[s.r.IntN(len(s.list))]
			for range int(kTour) {
			if o := s.list[s.r.IntN(len(s.list))]; o.seen < e.seen {
				e = o
			}
			}
			s.set(e.w)
			s.play(1+s.r.IntN(int(kPhases)), true)
		} else {
			s.set(start)
			s.play(200, false)
		}
		if s.bad != nil {
			finds++
			s.bad, s.list = nil, nil
			clear(s.cells)
		}
	}
	return fmt.Sprintf("%d %.1fs runs %d steps %d states %d cells %d", finds, time.Since(began).Seconds(), n, s.steps, g.States(), len(s.list))
}

func (s *fast) play(most int, resume bool) {
	vary := func(mean float64) float64 { return 2 * mean * s.r.Float64() }
	s.cut, s.lose, s.stall, s.dup, s.drop, s.late, s.rare = vary(kCut), vary(kLose), vary(kStall), vary(kDup), vary(kDrop), vary(kLate), vary(kRare)
	s.runSalt, s.active = s.r.Uint64(), 0
	s.tidy = s.chance(kTidy)
	for idle, phases := 0, 0; idle < int(kTail) && s.going() && phases < most; phases++ {
		m, ok := s.fault()
		if !ok {
			idle++
		}
		ok = ok && s.chance(kSpend)
		s.change()
		if ok {
			s.active |= 1 << m.node
			s.do(m)
		}
		s.regroup(ok, m.node)
		for s.going() && !s.chance(s.cut) {
			m, ok := s.next()
			if !ok {
				break
			}
			s.do(m)
		}
		if kCell >= 8 && kGuide > 0 && s.bad == nil {
			c := cell{m: s.monitor, spent: s.spent}
			for _, st := range s.states {
				c.a += s.sketch(st)
			}
			s.file(c)
		}
	}
}

var words = regexp.MustCompile(`\pL{3,}`)

func (s *fast) sketch(st local.State) uint64 {
	h, ok := s.sketches[st]
	if !ok {
		d := s.g.Describe(st)
		if kCell == 10 {
			d = regexp.MustCompile(`(?m)^(flushing|in memory).*$`).ReplaceAllString(d, "")
		}
		if kCell != 9 {
			d = strings.Join(words.FindAllString(d, -1), " ")
		}
		h = hs(d)
		s.sketches[st] = h
	}
	return h
}
func (s *fast) going() bool { return s.bad == nil && len(s.path) < 400 }

func (s *fast) regroup(with bool, node int) {
	n := len(s.states)
	if s.chance(kKeep) && s.active != 0 {
		return
	}
	size := n/2 + 1
	if s.chance(kAll) {
		size = n
	} else if s.chance(kSmall) {
		size = 2 + s.r.IntN(n-1)
	}
	s.active = 0
	if with {
		s.active, size = 1<<node, size-1
	}
	for size > 0 {
		if b := uint64(1) << s.r.IntN(n); s.active&b == 0 {
			s.active |= b
			size--
		}
	}
}

func (s *fast) change() {
	s.phaseSalt, s.spun = s.r.Uint64(), s.spun[:0]
	s.pending = slices.DeleteFunc(s.pending, func(m local.Output) bool {
		lost := s.chance(s.lose)
		if lost {
			s.aside = append(s.aside, m)
		}
		return lost
	})
	for len(s.aside) > 0 && s.chance(s.late/(1+s.late)) {
		s.pending = append(s.pending, s.aside[s.r.IntN(len(s.aside))])
	}
}

func (s *fast) isRare(name uint64) bool { return unit(mix(s.runSalt, name)) < s.rare }

func (s *fast) fault() (best mv, ok bool) {
	salt := s.r.Uint64()
	recent := len(s.path) > 0 && s.chance(kRecent)
	score := -1.0
	for id, st := range s.states {
		edges, _ := s.g.Edges(st, nil, s.spent)
		for _, e := range edges {
			if e.Delivery || !(s.spent + e.Budget.One()).Within(s.g.Limit) {
				continue
			}
			name := s.name(id, e.Input)
			if e.Budget == local.Free && (!s.isRare(name) || e.To == st) {
				continue
			}
			x := 1000*unit(mix(salt, uint64(e.Budget))) + unit(mix(salt+uint64(id)+1, name))*1e-4
			if recent && s.path[len(s.path)-1].node == id {
				x += 1e-4
			}
			if x > score {
				best, score, ok = mv{id, e}, x, true
			}
		}
	}
	return best, ok
}

func (s *fast) delivery(o local.Output) (mv, bool) {
	info := s.g.Output(o)
	to := info.Message.To
	clear(s.one)
	s.one.Add(uint32(info.Input))
	edges, _ := s.g.Edges(s.states[to], s.one, s.g.Limit)
	for _, e := range edges {
		if e.Input == info.Input {
			return mv{to, e}, true
		}
	}
	return mv{}, false
}

func (s *fast) next() (mv, bool) {
	for {
		if len(s.aside) > 0 && s.chance(s.dup) {
			if m, ok := s.delivery(s.aside[len(s.aside)-1-s.r.IntN(1+s.r.IntN(len(s.aside)))]); ok {
				return m, true
			}
		}
		salt := s.r.Uint64()
		var best mv
		var score uint64
		at := -1
		for id, st := range s.states {
			if s.active&(1<<id) == 0 {
				continue
			}
			edges, _ := s.g.Edges(st, nil, s.g.Limit)
			for _, e := range edges {
				if e.Delivery || e.Budget != local.Free {
					continue
				}
				name := s.name(id, e.Input)
				if s.isRare(name) && e.To != st || unit(mix(s.phaseSalt+uint64(id), name)) < s.stall || e.To == st && slices.ContainsFunc(s.spun, func(m mv) bool { return m.node == id && m.edge.Effect == e.Effect }) {
					continue
				}
				x := mix(salt+uint64(id), name)
				if s.tidy && e.To != st {
					x |= 1 << 63
				} else if s.tidy {
					x = x>>40 + 1
				}
				if x > score {
					best, score = mv{id, e}, x
				}
			}
		}
		for i, o := range s.pending {
			m := &s.g.Output(o).Message
			if both := uint64(1)<<m.From | 1<<m.To; s.active&both == both && unit(mix(s.phaseSalt, s.name(m.To, s.g.Output(o).Input))) >= kKind {
				x := mix(salt, uint64(i))
				if s.tidy {
					x >>= 1
				}
				if x > score {
					at, score = i, x
				}
			}
		}
		if at < 0 {
			if score != 0 {
				s.spun = append(s.spun, best)
			}
			return best, score != 0
		}
		o := s.pending[at]
		s.pending = slices.Delete(s.pending, at, at+1)
		s.aside = append(s.aside, o)
		if m, ok := s.delivery(o); ok {
			return m, true
		}
	}
}

func (s *fast) shape(e local.Effect) uint64 {
	h, ok := s.shapes[e]
	if !ok {
		for _, o := range s.g.Outputs(e) {
			if info := s.g.Output(o); info.Kind == local.Message {
				h |= 1 << (hs(strings.Fields(fmt.Sprint(info.Message.Body))[0]) % 64)
			} else {
				h |= 1 << (hs(info.Goal) % 64)
			}
		}
		s.shapes[e] = h
	}
	return h
}

func (s *fast) do(m mv) {
	s.steps++
	s.path = append(s.path, m)
	s.states[m.node] = m.edge.To
	if !m.edge.Delivery && m.edge.Budget != local.Free {
		s.spent += m.edge.Budget.One()
		s.paid++
	}
	before := s.monitor
	for _, o := range s.g.Outputs(m.edge.Effect) {
		if s.g.Output(o).Kind != local.Message {
			if s.monitor, s.bad = s.g.Judge(s.monitor, o); s.bad != nil {
				return
			}
		} else if s.chance(s.drop) {
			s.aside = append(s.aside, o)
		} else if !slices.Contains(s.pending, o) {
			s.pending = append(s.pending, o)
		}
	}
	if kGuide == 0 || kCell >= 8 {
		return
	}
	c := cell{m: s.monitor, node: m.node}
	switch kCell {
	case 0:
		c.a = uint64(m.edge.Effect)
	case 1:
		c.a, c.b = uint64(m.edge.Effect), uint64(m.edge.Input)
	case 2:
		c.a, c.b, c.spent = s.shape(m.edge.Effect), s.name(m.node, m.edge.Input), s.spent
	case 3:
		c.a, c.spent = uint64(m.edge.Effect), s.spent
	case 4:
		c.a, c.b, c.spent, c.node = s.shape(m.edge.Effect), uint64(before), s.spent, 0
	case 6:
		c.a, c.b = s.shape(m.edge.Effect), s.name(m.node, m.edge.Input)
	case 7:
		c.a, c.spent = s.shape(m.edge.Effect), s.spent
	case 5:
		c.a = uint64(m.edge.To)
	}
	s.file(c)
}

func (s *fast) file(c cell) {
	e := s.cells[c]
	if e == nil {
		e = &entry{w: &world{}}
		s.cells[c], s.list = e, append(s.list, e)
	}
	e.seen++
	if e.seen == 1 || s.paid < e.w.paid || s.paid == e.w.paid && (len(s.path) <= len(e.w.path) || kRes > 0 && s.r.IntN(e.seen) == 0) {
		e.w.set(&s.world)
	}
}
