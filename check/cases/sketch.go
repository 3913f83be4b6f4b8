package cases

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// sketch is the simplest story of how each node of a case comes to its end. It
// need not be a run, since a node may take another path for each thing that it says.
type sketch struct {
	*deduce.Case
	// certain has the messages that every run of the case sends. The rest are in doubt.
	certain table.Bits

	// ways says how each vertex was first reached, and makers how each output was first made.
	ways   [][]*way
	makers map[local.Output]*way
	ends   []*way
	// now and later hold the ways to take with this many doubts, and with one more.
	now, later []way
	waiting    map[local.Output][]way
	doubts     []local.Output
}

// way is an arc of a node, after another.
type way struct {
	after *way
	node  int
	deduce.Arc
	traced bool
}

// sketchDoubts returns the messages in doubt that the sketch of a case relies on.
func sketchDoubts(c *deduce.Case, certain table.Bits) []local.Output {
	s := sketch{Case: c, certain: certain, makers: map[local.Output]*way{}, waiting: map[local.Output][]way{}, ends: make([]*way, len(c.Paths))}
	for node, paths := range c.Paths {
		s.ways, s.now = append(s.ways, make([]*way, len(paths.Vertices))), append(s.now, way{node: node})
	}
	for ; len(s.now) > 0 && slices.Contains(s.ends, nil); s.now, s.later = s.later, s.now[:0] {
		for at := 0; at < len(s.now); at++ {
			s.take(s.now[at])
		}
	}
	for _, end := range s.ends {
		s.trace(end)
	}
	return s.doubts
}

// trace notes the doubts on a way, and then those on the ways that sent it messages.
func (s *sketch) trace(w *way) {
	var senders []*way
	for ; w != nil && !w.traced; w = w.after {
		if w.traced = true; w.Delivery {
			_, message := s.Graph.Input(w.node, w.Input)
			if !s.certain.Has(uint32(message)) && !slices.Contains(s.doubts, message) {
				s.doubts = append(s.doubts, message)
			}
			senders = append(senders, s.makers[message])
		}
	}
	for _, sender := range slices.Backward(senders) {
		s.trace(sender)
	}
}

func (s *sketch) take(next way) {
	if !s.isNews(next) {
		return
	}
	w := new(next)
	for _, o := range s.Graph.Outputs(w.Effect) {
		if s.makers[o] == nil {
			s.makers[o] = w
			for _, waited := range s.waiting[o] {
				s.offer(waited)
			}
		}
	}
	if s.ways[w.node][w.To] != nil {
		return
	}
	s.ways[w.node][w.To] = w
	if s.Paths[w.node].Vertices[w.To].Final && s.ends[w.node] == nil {
		s.ends[w.node] = w
	}
	for _, arc := range s.Paths[w.node].Arcs(w.To) {
		s.offer(way{after: w, node: w.node, Arc: arc})
	}
}

func (s *sketch) isNews(w way) bool {
	return s.ways[w.node][w.To] == nil || w.Effect != local.NoEffect &&
		slices.ContainsFunc(s.Graph.Outputs(w.Effect), func(o local.Output) bool { return s.makers[o] == nil })
}

// offer has a way taken once its message is sent. One in doubt waits until nothing else can move.
func (s *sketch) offer(w way) {
	if !s.isNews(w) {
		return
	}
	switch _, message := s.Graph.Input(w.node, w.Input); {
	case !w.Delivery:
		s.now = append(s.now, w)
	case s.makers[message] == nil:
		s.waiting[message] = append(s.waiting[message], w)
	case s.certain.Has(uint32(message)):
		s.now = append(s.now, w)
	default:
		s.later = append(s.later, w)
	}
}
