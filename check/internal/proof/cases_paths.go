package proof

import (
	"context"
	"iter"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// Case is a set of runs. In each of them every node takes one of its Paths, but
// not every choice of paths is a run. A nil Case has no run.
type Case struct {
	Graph *local.Graph
	Paths []*Paths
}

// Having returns the runs of c in which a message is sent.
func (c *Case) Having(message local.Output) *Case {
	sender, paths := c.Graph.Maker(message), slices.Clone(c.Paths)
	paths[sender] = paths[sender].having(c.Graph, message, 0)
	return (&Case{c.Graph, paths}).narrow()
}

// Lacking returns the runs of c in which a message is not sent.
func (c *Case) Lacking(message local.Output) *Case {
	sender, paths, sends := c.Graph.Maker(message), slices.Clone(c.Paths), effectsWith(c.Graph, message)
	paths[sender] = paths[sender].Only(nil, func(arc Arc) bool { return !sends(arc.Effect) })
	return (&Case{c.Graph, paths}).narrow()
}

// Alarms returns the effects with which a node might break a promise next.
func (o *AbstractState) Alarms(g *local.Graph, node int) local.Bits {
	return o.NextWith(g, node, func(output local.Output) bool {
		_, violation := g.Judge(o.Monitor, output)
		return violation != nil
	})
}

// NextWith returns the effects that a node might have next, with a wanted output.
func (o *AbstractState) NextWith(g *local.Graph, node int, wanted func(local.Output) bool) (effects local.Bits) {
	for effect := range o.Next[node].All() {
		if slices.ContainsFunc(g.Outputs(local.Effect(effect)), wanted) {
			effects.Add(effect)
		}
	}
	return effects
}

// Ending returns the runs that are in the abstract state until their last step, which is
// a node's, and has one of some effects. That step's own outputs do not count.
// The result means nothing once ctx has ended.
func (o *AbstractState) Ending(ctx context.Context, g *local.Graph, node int, effects local.Bits) *Case {
	c := &Case{g, make([]*Paths, len(o.Limits))}
	for id := range c.Paths {
		var last local.Bits
		if id == node {
			last = effects
		}
		if c.Paths[id] = allPaths(ctx, g, o, id, last); c.Paths[id] == nil {
			return nil
		}
	}
	for i, output := range slices.Concat(o.Turns, o.Leads) {
		maker, turn := g.Maker(output), uint8(i+1)
		if i >= len(o.Turns) {
			turn = 0
		}
		c.Paths[maker] = c.Paths[maker].having(g, output, turn)
		if c.Paths[maker] == nil {
			return nil
		}
	}
	return c.narrow()
}

// nodeScope is what one node can do, from its start, within an abstract state.
type nodeScope struct {
	*local.Graph
	inbox   local.Bits
	limit   local.Spent
	allowed func(local.Effect) bool
}

// steps yields the edges that can be taken from a point, and where they lead.
func (s *nodeScope) steps(from local.Point) iter.Seq2[local.Edge, local.Point] {
	return func(yield func(local.Edge, local.Point) bool) {
		edges, _ := s.Edges(from.State, s.inbox, from.Spent)
		for _, e := range edges {
			if to, ok := follow(from, e, s.inbox, s.limit); ok && !yield(e, to) {
				return
			}
		}
	}
}

// points returns all that the node can reach, unless ctx ends first.
func (s *nodeScope) points(ctx context.Context, node int) (points local.Set) {
	points.Add(local.Point{State: local.State(node)})
	for at := 0; at < len(points.Points) && ctx.Err() == nil; at++ {
		for e, to := range s.steps(points.Points[at]) {
			if s.allowed(e.Effect) {
				points.Add(to)
			}
		}
	}
	return points
}

// allPaths returns the paths of a node that keep within what an abstract state might
// have. If there are last effects, a path must go on with a step that has one.
func allPaths(ctx context.Context, g *local.Graph, o *AbstractState, node int, last local.Bits) *Paths {
	s := nodeScope{g, inbox(g, o.Might, node), o.Limits[node],
		effectsWhere(g, func(outputs []local.Output) bool { return local.BitsOf(outputs).Within(o.Might) })}
	points := s.points(ctx, node)
	if ctx.Err() != nil {
		return nil
	}
	// The last steps lead to vertices after those of the points, one for each cost.
	p, costs := new(Paths), []local.Spent(nil)
	for _, from := range points.Points {
		for e, to := range s.steps(from) {
			arc := Arc{Input: e.Input, Delivery: e.Delivery, Budget: e.Budget}
			if last.Has(uint32(e.Effect)) {
				if !slices.Contains(costs, to.Spent) {
					costs = append(costs, to.Spent)
				}
				arc.To, arc.Turn = uint32(len(points.Points)+slices.Index(costs, to.Spent)), uint8(len(o.Turns)+1)
				p.arcs = append(p.arcs, arc)
			}
			if s.allowed(e.Effect) {
				arc.To, arc.Effect, arc.Turn = uint32(points.Cheapest(to)), e.Effect, 0
				p.arcs = append(p.arcs, arc)
			}
		}
		p.add(from.Spent, last == nil)
	}
	for _, spent := range costs {
		p.add(spent, true)
	}
	return p.trimmed()
}

// narrow removes from c the paths that it can show to be part of no run. It returns nil if a node has none
// left.
//
// It computes what is reachable if all nodes follow all their arcs at once, where a delivery waits until some
// arc has sent its message, and a turn (an event that changes the monitor) waits for the turn before. By
// induction on its steps, every arc of a real run is reached. So the other arcs can be removed, and so can
// those that no longer lead to the end of a path. Then fewer messages are sent, and it repeats until nothing
// changes.
func (c *Case) narrow() *Case {
	if slices.Contains(c.Paths, nil) {
		return nil
	}
	for changed := true; changed; {
		changed = false
		f := c.flood()
		if f == nil {
			return nil
		}
		for node, paths := range c.Paths {
			if n := &f.nodes[node]; len(n.waiting) > 0 || slices.Contains(n.reached, false) {
				c.Paths[node], changed = paths.Only(n.reached, func(arc Arc) bool { return f.opens(node, arc) }), true
			}
			if c.Paths[node] == nil {
				return nil
			}
		}
	}
	return c
}

// flood is the reachability computation that narrow describes.
type flood struct {
	*Case
	nodes []front
	// effects holds the effects of the arcs taken so far, and turns is the latest turn among them.
	effects local.Bits
	turns   uint8
}

// front is one node's part of a flood.
type front struct {
	limit   local.Spent
	inbox   local.Bits
	reached []bool
	// waiting holds the arcs from reached vertices that were not open.
	waiting []Arc
}

// flood returns nil if the nodes must spend more than the budgets allow.
func (c *Case) flood() *flood {
	least := slices.Repeat([]local.Spent{c.Graph.Limit}, len(c.Paths))
	for node, paths := range c.Paths {
		for _, v := range paths.Vertices {
			if v.Final {
				least[node] = least[node].Min(v.Spent)
			}
		}
	}
	f, most := &flood{Case: c}, limits(c.Graph, least)
	if most == nil {
		return nil
	}
	for node, limit := range most {
		f.nodes = append(f.nodes, front{limit: limit, reached: make([]bool, len(c.Paths[node].Vertices)), waiting: []Arc{{}}})
	}
	for moved := true; moved; {
		moved = false
		for node := range f.nodes {
			moved = f.advance(node) || moved
		}
	}
	return f
}

func (f *flood) opens(node int, arc Arc) bool {
	return (!arc.Delivery || f.nodes[node].inbox.Has(uint32(arc.Input))) && arc.Turn <= f.turns+1
}

// advance takes all the arcs that a node can, and reports whether there were any.
func (f *flood) advance(node int) (moved bool) {
	n, paths := &f.nodes[node], f.Paths[node]
	var stack []uint32
	take := func(arc Arc) bool {
		if !f.opens(node, arc) {
			return false
		}
		if paths.Vertices[arc.To].Spent.Within(n.limit) {
			f.note(arc)
			if moved = true; !n.reached[arc.To] {
				n.reached[arc.To], stack = true, append(stack, arc.To)
			}
		}
		return true
	}
	for n.waiting = slices.DeleteFunc(n.waiting, take); len(stack) > 0; {
		from := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, arc := range paths.Arcs(from) {
			if !take(arc) {
				n.waiting = append(n.waiting, arc)
			}
		}
	}
	return moved
}

func (f *flood) note(arc Arc) {
	if f.turns = max(f.turns, arc.Turn); f.effects.Has(uint32(arc.Effect)) {
		return
	}
	f.effects.Add(uint32(arc.Effect))
	for _, o := range f.Graph.Outputs(arc.Effect) {
		if info := f.Graph.Output(o); info.Kind == local.Message {
			f.nodes[info.Message.To].inbox.Add(uint32(info.Input))
		}
	}
}

// Paths is a set of the paths that one node might take in a whole run: those from
// vertex 0 to a final one. It is never changed once made, and nil if it is empty.
type Paths struct {
	Vertices []Vertex
	arcs     []Arc
}

// Vertex is a state of the node. One state can be several vertices, which differ in what the node has sent:
// see having.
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
	// Turn, unless it is 0, is the step's place from 1 among the abstract state's turns.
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
	var tested, passed local.Bits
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

// reckon recomputes the least that must be spent to reach each vertex. A state that is free to reach may cost
// more on the paths that have a given output.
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
