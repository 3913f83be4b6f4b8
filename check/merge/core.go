package merge

import (
	"encoding/binary"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// core is where a node is, and what it can receive. It is all that a sender
// needs to know to tell whether a message is news.
type core struct {
	node int
	// The node is in one of roots, or in a state that silent steps lead to.
	roots []local.State
	spent local.Spent
	// inbox holds, in the order of their numbers, the messages that seem to matter.
	inbox []local.Input

	plus table.Memo[local.Input, arrival]
}

// arrival is what becomes of a core when a message is sent to it.
type arrival struct {
	core uint32
	news bool
}

// newCore returns the core for roots, with the part of inbox that seems to matter.
func (s *search) newCore(roots []local.State, spent local.Spent, inbox []local.Input) uint32 {
	node := s.graph.Node(roots[0])
	inbox = s.sift(node, roots, spent, inbox)
	key := local.AppendKey(local.AppendKey(binary.AppendUvarint(nil, uint64(spent)), roots), inbox)
	return s.cores.Intern(string(key), func(_ uint32, c *core) {
		c.node, c.roots, c.spent, c.inbox = node, roots, spent, inbox
	})
}

// arrive adds a message to a core's inbox.
func (s *search) arrive(id uint32, message *local.OutputInfo) arrival {
	c := s.cores.At(id)
	return c.plus.Get(message.Input, func() arrival {
		if slices.Contains(c.inbox, message.Input) || s.isNoise(message) {
			return arrival{core: id}
		}
		next := s.newCore(c.roots, c.spent, append(slices.Clip(c.inbox), message.Input))
		return arrival{next, len(s.cores.At(next).inbox) > len(c.inbox)}
	})
}

func (s *search) isNoise(o *local.OutputInfo) bool {
	noise := s.graph.System.Noise
	return o.Kind == local.Message && s.uses(Noise) && noise != nil && !s.kept[o] && noise(o.Message.Body)
}

// sift sets aside the messages that do nothing in any root, and all but one of
// those that do the same in every root. Both are guesses: a later state may tell
// such messages apart. The audit finds out, and they are then kept.
func (s *search) sift(node int, roots []local.State, spent local.Spent, inbox []local.Input) []local.Input {
	behaviour := map[local.Input][]byte{}
	all := table.BitsOf(inbox)
	for i, root := range roots {
		edges, _ := s.graph.Edges(root, all, spent)
		for _, e := range edges {
			if all.Has(uint32(e.Input)) {
				behaviour[e.Input] = local.AppendKey(behaviour[e.Input], []uint32{uint32(i), uint32(e.To), uint32(e.Effect)})
			}
		}
	}
	message := func(in local.Input) local.Output {
		_, o := s.graph.Input(node, in)
		return o
	}
	// Of equals, the one that stays must not depend on which came first.
	byContent := slices.SortedFunc(slices.Values(inbox), func(a, b local.Input) int { return s.graph.CompareOutputs(message(a), message(b)) })
	var sifted []local.Input
	seen := map[string]bool{}
	for _, in := range byContent {
		does := string(behaviour[in])
		switch {
		case s.kept[s.graph.Output(message(in))]:
		case does == "" && s.uses(Dead), does != "" && seen[does] && s.uses(Twins):
			continue
		}
		sifted, seen[does] = append(sifted, in), true
	}
	slices.Sort(sifted)
	return sifted
}
