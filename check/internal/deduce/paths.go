package deduce

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Paths is a set of the paths that one node might take in a whole run: those from
// vertex 0 to a final one. It is never changed once made, and nil if it is empty.
type Paths struct {
	Vertices []Vertex
	arcs     []Arc
}

// Vertex is a state of the node, together with something of its past.
type Vertex struct {
	// Spent is no more than it takes to get here.
	Spent local.Spent
	Final bool
	// end is where its arcs end.
	end uint32
}

// Arc is a step of the node.
type Arc struct {
	To     uint32
	Effect local.Effect
	Input  local.Input
	// Delivery is set if the input is a message; otherwise it spends from Budget.
	Delivery bool
	Budget   local.Budget
	// Turn, unless it is 0, is the step's place from 1 among the outline's turns.
	// The last step of the run comes after those.
	Turn uint8
}

// Arcs returns the steps from a vertex.
func (p *Paths) Arcs(v uint32) []Arc {
	if v == 0 {
		return p.arcs[:p.Vertices[0].end]
	}
	return p.arcs[p.Vertices[v-1].end:p.Vertices[v].end]
}

// Size returns the number of arcs.
func (p *Paths) Size() int { return len(p.arcs) }

// add appends a vertex, whose arcs are those appended since the one before.
func (p *Paths) add(spent local.Spent, final bool) {
	p.Vertices = append(p.Vertices, Vertex{spent, final, uint32(len(p.arcs))})
}

// effectsWhere returns a test of effects by their outputs, which runs once for each.
func effectsWhere(g *local.Graph, test func([]local.Output) bool) func(local.Effect) bool {
	var tested, passed table.Bits
	return func(e local.Effect) bool {
		if !tested.Has(uint32(e)) {
			if tested.Add(uint32(e)); test(g.Outputs(e)) {
				passed.Add(uint32(e))
			}
		}
		return passed.Has(uint32(e))
	}
}

func effectsWith(g *local.Graph, o local.Output) func(local.Effect) bool {
	return effectsWhere(g, func(outputs []local.Output) bool { return slices.Contains(outputs, o) })
}

// having returns the paths that have an output, and have it as a turn unless that is 0.
// Each vertex becomes two: one before the output, and one after.
func (p *Paths) having(g *local.Graph, o local.Output, turn uint8) *Paths {
	type copied struct{ vertex, after uint32 }
	has, numbers, queue := effectsWith(g, o), make([][2]uint32, len(p.Vertices)), []copied{{}}
	numbers[0][0] = 1
	result := &Paths{make([]Vertex, 0, len(p.Vertices)), make([]Arc, 0, len(p.arcs))}
	add := func(arc Arc, after uint32) {
		if numbers[arc.To][after] == 0 {
			queue = append(queue, copied{arc.To, after})
			numbers[arc.To][after] = uint32(len(queue))
		}
		arc.To = numbers[arc.To][after] - 1
		result.arcs = append(result.arcs, arc)
	}
	for at := 0; at < len(queue); at++ {
		from := queue[at]
		for _, arc := range p.Arcs(from.vertex) {
			crosses := from.after == 0 && has(arc.Effect)
			if !crosses || turn != 0 { // an event can be a turn at one time, and none at another
				add(arc, from.after)
			}
			if crosses && (turn == 0 || arc.Turn == 0) {
				arc.Turn = max(arc.Turn, turn)
				add(arc, 1)
			}
		}
		result.add(p.Vertices[from.vertex].Spent, from.after == 1 && p.Vertices[from.vertex].Final)
	}
	result.reckon(g.Limit)
	return result.trimmed()
}

// reckon works out anew the least that it takes to get to each vertex. A state
// that is free to reach may cost more after an output.
func (p *Paths) reckon(limit local.Spent) {
	for v := range p.Vertices[1:] {
		p.Vertices[v+1].Spent = limit
	}
	for fell := true; fell; {
		fell = false
		for v := range p.Vertices {
			for _, arc := range p.Arcs(uint32(v)) {
				to := &p.Vertices[arc.To].Spent
				if spent := p.Vertices[v].Spent + arc.Budget.One(); !to.Within(spent) {
					*to, fell = to.Min(spent), true
				}
			}
		}
	}
}

func (p *Paths) trimmed() *Paths { return p.Only(nil, func(Arc) bool { return true }) }

// Only returns the paths that keep to some arcs, and to some vertices unless that
// is nil. It leaves out the vertices from which no path goes on to its end, and
// returns p itself if nothing is left out.
func (p *Paths) Only(vertices []bool, keeps func(Arc) bool) *Paths {
	live := make([]bool, len(p.Vertices))
	leadsOn := func(arc Arc) bool { return live[arc.To] && keeps(arc) }
	for grew := true; grew; {
		grew = false
		for v, vertex := range slices.Backward(p.Vertices) {
			if !live[v] && (vertices == nil || vertices[v]) && (vertex.Final || slices.ContainsFunc(p.Arcs(uint32(v)), leadsOn)) {
				live[v], grew = true, true
			}
		}
	}
	if !live[0] {
		return nil
	}
	numbers, count, arcs := make([]uint32, len(live)), uint32(0), 0
	for v := range p.Vertices {
		if numbers[v] = count; live[v] {
			count++
			for _, arc := range p.Arcs(uint32(v)) {
				if leadsOn(arc) {
					arcs++
				}
			}
		}
	}
	if int(count) == len(live) && arcs == len(p.arcs) {
		return p
	}
	result := &Paths{make([]Vertex, 0, count), make([]Arc, 0, arcs)}
	for v, vertex := range p.Vertices {
		if !live[v] {
			continue
		}
		for _, arc := range p.Arcs(uint32(v)) {
			if leadsOn(arc) {
				arc.To = numbers[arc.To]
				result.arcs = append(result.arcs, arc)
			}
		}
		result.add(vertex.Spent, vertex.Final)
	}
	return result
}

// Merged makes one vertex of all that have the same number in classes, where the
// first must have 0. Whichever they are, that can only add paths.
func (p *Paths) Merged(classes []uint32) *Paths {
	members := make([][]uint32, slices.Max(classes)+1)
	for v, class := range classes {
		members[class] = append(members[class], uint32(v))
	}
	result := new(Paths)
	for _, vertices := range members {
		spent, final, first := p.Vertices[vertices[0]].Spent, false, len(result.arcs)
		for _, v := range vertices {
			spent, final = spent.Min(p.Vertices[v].Spent), final || p.Vertices[v].Final
			for _, arc := range p.Arcs(v) {
				if arc.To = classes[arc.To]; !slices.Contains(result.arcs[first:], arc) {
					result.arcs = append(result.arcs, arc)
				}
			}
		}
		result.add(spent, final)
	}
	return result
}
