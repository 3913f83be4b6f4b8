package deduce

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// filler closes outlines under the steps that stay in them. Each worker has one.
type filler struct {
	*Survey
	*Outline
	views []view
	leads map[local.Effect][]local.Output
}

// view is the states that one node might be in.
type view struct {
	local.Set
	// inbox has been delivered in the first done points.
	inbox table.Bits
	done  int
	// exits holds the targets of the steps that leave the outline.
	exits map[local.Effect]*local.Set
}

// fill closes the outline and enters its successors, unless ctx ends first.
func (f *filler) fill(ctx context.Context) bool {
	for grew := true; grew; {
		grew = false
		for node := range f.views {
			grew = f.walk(ctx, node) || grew
		}
	}
	points := make([][]local.Point, len(f.views))
	for node := range f.views {
		points[node] = slices.Clone(f.views[node].Points)
	}
	for node := range f.views {
		for effect, targets := range f.views[node].exits {
			if next, broken := f.after(effect); !broken {
				roots := slices.Clone(points)
				roots[node] = targets.Points
				next.Might = slices.Clone(f.Might)
				next.Might.AddAll(table.BitsOf(f.Graph.Outputs(effect)))
				f.enter(next, roots)
			}
		}
	}
	return ctx.Err() == nil
}

// begin puts each node in its roots. It reports false if the budgets leave one none.
func (f *filler) begin(o *Outline) bool {
	roots := make([][]local.Point, len(o.roots))
	least := slices.Repeat([]local.Spent{f.Graph.Limit}, len(roots))
	for node, lists := range o.roots {
		roots[node] = slices.Concat(lists...)
		for _, p := range roots[node] {
			least[node] = least[node].Min(p.Spent)
		}
	}
	o.roots, o.Limits, o.Next = nil, limits(f.Graph, least), make([]table.Bits, len(roots))
	f.Outline, f.views = o, slices.Grow(f.views[:0], len(roots))[:len(roots)]
	for node, limit := range o.Limits {
		v := &f.views[node]
		v.Reset()
		v.inbox, v.done, v.exits = nil, 0, map[local.Effect]*local.Set{}
		for _, p := range roots[node] {
			if p.Spent.Within(limit) {
				v.Add(p)
			}
		}
		if len(v.Points) == 0 {
			return false
		}
	}
	return o.Limits != nil
}

// walk takes the steps of a node that it has not taken yet, and reports whether
// there may have been any.
func (f *filler) walk(ctx context.Context, node int) bool {
	v, now := &f.views[node], inbox(f.Graph, f.Might, node)
	if v.done > 0 && now.Within(v.inbox) {
		return false
	}
	for at := 0; at < len(v.Points) && ctx.Err() == nil; at++ {
		from := v.Points[at]
		edges, offered := f.Graph.Edges(from.State, now, from.Spent)
		f.Cut |= offered &^ local.Affordable(offered, from.Spent, f.Limits[node])
		for _, e := range edges {
			if at < v.done && (!e.Delivery || v.inbox.Has(uint32(e.Input))) {
				continue
			}
			if to, ok := follow(from, e, now, f.Limits[node]); ok {
				f.destination(node, e.Effect).Add(to)
			}
		}
	}
	v.inbox, v.done = now, len(v.Points)
	return true
}

// destination returns the set for the targets of a node's steps with an effect.
func (f *filler) destination(node int, effect local.Effect) *local.Set {
	v := &f.views[node]
	if !f.Next[node].Has(uint32(effect)) {
		f.Next[node].Add(uint32(effect))
		if next, broken := f.after(effect); broken || next.rank() > f.rank() {
			v.exits[effect] = new(local.Set)
		} else {
			f.Might.AddAll(table.BitsOf(f.Graph.Outputs(effect)))
		}
	}
	if effect != local.NoEffect && v.exits[effect] != nil {
		return v.exits[effect]
	}
	return &v.Set
}

// after returns the outline that an effect leads to, unless it breaks a promise.
func (f *filler) after(effect local.Effect) (next *Outline, broken bool) {
	next = &Outline{Leads: slices.Concat(f.Leads, f.leadsIn(effect)), Turns: f.Turns, Monitor: f.Monitor}
	slices.SortFunc(next.Leads, f.Graph.CompareOutputs)
	next.Leads = slices.Compact(next.Leads)
	for _, o := range f.Graph.Outputs(effect) {
		monitor, violation := f.Graph.Judge(next.Monitor, o)
		if violation != nil {
			return nil, true
		} else if monitor != next.Monitor {
			next.Monitor, next.Turns = monitor, append(slices.Clip(next.Turns), o)
		}
	}
	return next, false
}

// leadsIn returns the marks and leading messages of an effect. Unless the system says
// which lead, they are those whose body is sent more than once. Any choice is sound;
// what matters is to leave out replies, whose combinations make a search large.
func (f *filler) leadsIn(effect local.Effect) []local.Output {
	if leads, known := f.leads[effect]; known {
		return leads
	}
	outputs := f.Graph.Outputs(effect)
	isBroadcast := func(info *local.OutputInfo) bool {
		return info.Kind == local.Message && slices.ContainsFunc(outputs, func(o local.Output) bool {
			other := f.Graph.Output(o)
			return other != info && other.Kind == local.Message && snapshot.Sum(other.Message.Body) == snapshot.Sum(info.Message.Body)
		})
	}
	f.leads[effect] = slices.DeleteFunc(slices.Clone(outputs), func(o local.Output) bool {
		info := f.Graph.Output(o)
		return info.Mark == "" && !info.Leads && (f.Graph.System.Leads != nil || !isBroadcast(info))
	})
	return f.leads[effect]
}
