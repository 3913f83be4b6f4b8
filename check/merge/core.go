package merge

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// place is what a node is held to by all that it has said: it is in one of
// roots, or in a state that silent steps lead to from there.
type place struct {
	id   uint32
	node int
	// The first root has spent the least, and that is spent.
	roots []local.Point
	spent local.Spent

	behaviours table.Memo[local.Input, uint64]
	// inert says whether a message did nothing in the first seal that tried it here.
	// The roots cannot tell, since a seal goes on through all that the node says.
	inert table.Memo[local.Input, bool]
}

// core is a place, and what can be received there. It is all that a sender needs
// to know to tell whether a message is news.
type core struct {
	*place
	// inbox holds, in the order of their numbers, the messages that seem to matter.
	inbox     []local.Input
	inboxHash uint32
	// open is set in a seal, where every step is silent.
	open bool
	// limit is the most that the node may spend.
	limit local.Spent

	coreLinks
}

// coreLinks is how a core relates to others in one attempt.
type coreLinks struct {
	plus table.Memo[local.Input, arrival]
	// seals has the open cores that have stood in for this one.
	seals table.Memo[uint32, struct{}]

	// See inboxes.go.
	full    table.Bits
	leadsTo []uint32
}

// arrival is what becomes of a core when a message is sent to it.
type arrival struct {
	core uint32
	news bool
}

// guess is that an output can be set aside, in seals or outside them.
type guess struct {
	output *local.OutputInfo
	open   bool
}

func (s *search) newPlace(roots []local.Point) *place {
	var key []byte
	for _, root := range roots {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(root.State)), uint64(root.Spent))
	}
	return s.places.At(s.places.Intern(string(key), func(id uint32, p *place) {
		p.id, p.node, p.roots, p.spent = id, s.graph.Node(roots[0].State), roots, roots[0].Spent
	}))
}

// newCore returns the core with the part of inbox that seems to matter at p.
func (s *search) newCore(p *place, inbox []local.Input, open bool, limit local.Spent) uint32 {
	inbox = s.sift(p, inbox, open)
	key := local.AppendKey(binary.AppendUvarint(make([]byte, 0, 64), uint64(p.id)), inbox)
	if open {
		key = binary.AppendUvarint(key, uint64(limit))
	}
	return s.cores.Intern(string(key), func(_ uint32, c *core) {
		c.place, c.inbox, c.open, c.limit = p, slices.Clone(inbox), open, limit
		c.inboxHash = uint32(maphash.Bytes(seed, local.AppendKey(nil, inbox)))
	})
}

// arrive adds a message to a core's inbox.
func (s *search) arrive(id uint32, message *local.OutputInfo) arrival {
	c := s.cores.At(id)
	return c.plus.Get(message.Input, func() arrival {
		a := arrival{core: id}
		if !slices.Contains(c.inbox, message.Input) && !s.isNoise(message, c.open) {
			a.core = s.newCore(c.place, append(slices.Clip(c.inbox), message.Input), c.open, c.limit)
			a.news = len(s.cores.At(a.core).inbox) > len(c.inbox)
		}
		if s.link(id, a.core); a.news {
			s.post(message, a.core)
		} else {
			s.post(message, id) // its sender may be muted, and the box stay as it is
		}
		return a
	})
}

func (s *search) isNoise(o *local.OutputInfo, open bool) bool {
	return o.Noise && s.uses(Noise) && !s.wrong[guess{o, open}]
}

func (s *search) message(node int, in local.Input) *local.OutputInfo {
	_, o := s.graph.Input(node, in)
	return s.graph.Output(o)
}

// sift sets aside the messages that do nothing at p, and all but one of those that
// do the same. Both are guesses. If some later state tells such messages apart,
// the audit finds out, and they are then kept.
func (s *search) sift(p *place, inbox []local.Input, open bool) []local.Input {
	sifted, does := make([]local.Input, 0, len(inbox)), make([]uint64, 0, 32)
	var kept []local.Input
	for _, in := range inbox {
		behaviour, message := s.behaviour(p, in), s.message(p.node, in)
		twin := slices.Index(does, behaviour)
		switch {
		case s.wrong[guess{message, open}], behaviour == 0 && (!s.uses(Dead) || open && !p.inert.Peek(in)):
			kept = append(kept, in)
		case behaviour == 0:
		case twin < 0 || !s.uses(Twins) || open:
			sifted, does = append(sifted, in), append(does, behaviour)
		case slices.Compare(message.Hash[:], s.message(p.node, sifted[twin]).Hash[:]) < 0:
			sifted[twin] = in // which one stays must not depend on which came first
		}
	}
	sifted = append(sifted, kept...)
	slices.Sort(sifted)
	return sifted
}

var seed = maphash.MakeSeed()

// behaviour is a hash of what a message does in the roots of p, and in what their
// next two actions, such as a crash, lead to. It is 0 if that is nothing.
func (s *search) behaviour(p *place, in local.Input) uint64 {
	return p.behaviours.Get(in, func() (sum uint64) {
		inbox := table.BitsOf([]local.Input{in})
		var probe func(from local.Point, depth int)
		probe = func(from local.Point, depth int) {
			edges, _ := s.edges(from.State, inbox, from.Spent)
			for _, e := range edges {
				to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
				if e.Input == in {
					sum += maphash.Comparable(seed, [3]uint32{uint32(from.State), uint32(e.To), uint32(e.Effect)})
				} else if !e.Delivery && depth > 0 && to.Spent.Within(s.graph.Limit) {
					probe(to, depth-1)
				}
			}
		}
		for _, root := range p.roots {
			probe(root, 2)
		}
		return sum
	})
}
