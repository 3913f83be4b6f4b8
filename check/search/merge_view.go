package search

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
)

// A view is built in three layers, each stored once and known by its number: a root set (the
// states in which a node may be just after its last visible step), a base (a root set and an
// inbox), and the view itself (a base, and the outputs that are muted).

// rootSet is all that follows for a node from what it has sent: it is in one of
// roots, or in a state that silent steps lead to from there.
type rootSet struct {
	id   uint32
	node int
	// The first root has spent the least, and that is spent.
	roots []local.Point
	spent local.Spent

	behaviours local.Memo[local.Input, uint64]
	// inert says whether a message did nothing in the first over-approximation that tried it.
	// The roots cannot tell, since an over-approximation goes on through visible steps too.
	inert local.Memo[local.Input, bool]
}

// base is a root set with the messages that can be received there. It is enough to tell whether one more
// message is news: whether the receiver could do anything with it that it could not do without.
type base struct {
	*rootSet
	// inbox holds, in the order of their numbers, the messages that seem to matter.
	inbox     []local.Input
	inboxHash uint32
	// open is set in an over-approximation, where every step is silent.
	open bool
	// limit is the most that the node may spend.
	limit local.Spent

	baseLinks
}

// baseLinks is how a base relates to others in one attempt.
type baseLinks struct {
	plus local.Memo[local.Input, arrival]
	// approximations has the open bases that have stood in for this one.
	approximations local.Memo[uint32, struct{}]

	// full is the full inbox, and leadsTo the bases that inherit it: see inboxFlow.
	full    local.Bits
	leadsTo []uint32
}

// arrival is what becomes of a base when a message is sent to it.
type arrival struct {
	base uint32
	news bool
}

// guess is the assumption that an output can be set aside. It is made separately inside over-approximations
// (open) and outside them.
type guess struct {
	output *local.OutputInfo
	open   bool
}

func (s *merger) newRootSet(roots []local.Point) *rootSet {
	var key []byte
	for _, root := range roots {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(root.State)), uint64(root.Spent))
	}
	return s.rootSets.At(s.rootSets.Intern(string(key), func(id uint32, p *rootSet) {
		p.id, p.node, p.roots, p.spent = id, s.graph.Node(roots[0].State), roots, roots[0].Spent
	}))
}

// newBase returns the base with the part of inbox that seems to matter at p.
func (s *merger) newBase(p *rootSet, inbox []local.Input, open bool, limit local.Spent) uint32 {
	inbox = s.relevant(p, inbox, open)
	key := local.AppendKey(binary.AppendUvarint(make([]byte, 0, 64), uint64(p.id)), inbox)
	if open {
		key = binary.AppendUvarint(key, uint64(limit))
	}
	return s.bases.Intern(string(key), func(_ uint32, c *base) {
		c.rootSet, c.inbox, c.open, c.limit = p, slices.Clone(inbox), open, limit
		c.inboxHash = uint32(maphash.Bytes(hashSeed, local.AppendKey(nil, inbox)))
	})
}

// arrive adds a message to a base's inbox.
func (s *merger) arrive(id uint32, message *local.OutputInfo) arrival {
	c := s.bases.At(id)
	return c.plus.Get(message.Input, func() arrival {
		a := arrival{base: id}
		if !slices.Contains(c.inbox, message.Input) && !s.isNoise(message, c.open) {
			a.base = s.newBase(c.rootSet, append(slices.Clip(c.inbox), message.Input), c.open, c.limit)
			a.news = len(s.bases.At(a.base).inbox) > len(c.inbox)
		}
		if s.link(id, a.base); a.news {
			s.post(message, a.base)
		} else {
			s.post(message, id) // its sender may be muted, and the box stay as it is
		}
		return a
	})
}

func (s *merger) isNoise(o *local.OutputInfo, open bool) bool {
	return o.Noise && s.uses(Noise) && !s.wrong[guess{o, open}]
}

func (s *merger) message(node int, in local.Input) *local.OutputInfo {
	_, o := s.graph.Input(node, in)
	return s.graph.Output(o)
}

// relevant returns inbox without the messages that do nothing at p, and with only one of those that do the
// same. Both are guesses. If some later state tells such messages apart, the audit finds out, and the next
// attempt keeps them.
func (s *merger) relevant(p *rootSet, inbox []local.Input, open bool) []local.Input {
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

var hashSeed = maphash.MakeSeed()

// behaviour is a hash of what a message does in the roots of p, and in what their
// next two actions, such as a crash, lead to. It is 0 if that is nothing.
func (s *merger) behaviour(p *rootSet, in local.Input) uint64 {
	return p.behaviours.Get(in, func() (sum uint64) {
		inbox := local.BitsOf([]local.Input{in})
		var probe func(from local.Point, depth int)
		probe = func(from local.Point, depth int) {
			edges, _ := s.edges(from.State, inbox, from.Spent)
			for _, e := range edges {
				to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
				if e.Input == in {
					sum += maphash.Comparable(hashSeed, [3]uint32{uint32(from.State), uint32(e.To), uint32(e.Effect)})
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

// view is a set of states of one node: those that a base's roots lead to by
// silent steps. A step is silent if all its outputs are muted, which they are
// when nobody else would notice them.
type view struct {
	base uint32
	// muted is sorted. Goals and noise are muted without being listed.
	muted []local.Output

	once sync.Once
	*summary
	// same is the view without those of muted that never occur.
	same uint32

	viewLinks
}

// viewLinks is how a view relates to others in one attempt.
type viewLinks struct {
	// used is set once a box with this view has been expanded.
	used atomic.Bool

	plus  local.Memo[local.Input, uint32]
	quiet local.Memo[uint64, uint32]
	// detours holds, by the index of an exit, the way to take it that sends the most.
	detours local.Memo[int, *detour]
	// holds says whether other views lie within this one, and covers lists those
	// for which a covered box relies on it.
	holds  local.Memo[uint32, bool]
	covers local.Memo[uint32, struct{}]
}

// intern returns the number of a view, without doing any work on it.
func (s *merger) intern(base uint32, muted []local.Output) uint32 {
	list := s.muteds.Intern(string(local.AppendKey(make([]byte, 0, 64), muted)), func(_ uint32, stored *[]local.Output) { *stored = muted })
	return s.views.Intern([2]uint32{base, list}, func(_ uint32, v *view) { v.base, v.muted = base, *s.muteds.At(list) })
}

// resolve summarises a view, and returns the number of its canonical form.
func (s *merger) resolve(id uint32) uint32 {
	v := s.views.At(id)
	v.once.Do(func() {
		most, work := int64(math.MaxInt64), &s.walked
		if s.bases.At(v.base).open {
			most, work = s.approximationCredit(), &s.approximating
		}
		w := s.walkUpTo(v, most)
		defer w.release()
		work.Add(int64(len(w.reached.Points)))
		v.summary, v.same = w.summarise(), id
		if occurring := v.occurring(v.muted); len(occurring) < len(v.muted) {
			v.same = s.intern(v.base, occurring)
			same := s.views.At(v.same)
			same.once.Do(func() { same.summary, same.same = v.summary, v.same })
		}
	})
	return v.same
}

// receive returns a view with one more message in its inbox.
func (s *merger) receive(id uint32, message *local.OutputInfo) uint32 {
	v := s.views.At(id)
	return v.plus.Get(message.Input, func() uint32 { return s.intern(s.arrive(v.base, message).base, v.muted) })
}

// muteRedundant mutes those of a view's visible outputs that are not news, and then those
// that this brings within reach. It returns a canonical view.
func (s *merger) muteRedundant(id uint32, left local.Spent, isNews func(local.Output) bool) uint32 {
	const word = 48 // outputs to a key, the rest of which is their offset
	id = s.resolve(id)
	for from := 0; s.uses(Fold) && from < len(s.views.At(id).visible) && !s.stopped(); {
		v := s.views.At(id)
		visible := v.visible[from:min(from+word, len(v.visible))]
		var stale uint64
		for i, c := range visible {
			if c.spent.Within(left) && !isNews(c.output) {
				stale |= 1 << i
			}
		}
		if stale == 0 {
			from += word
			continue
		}
		id, from = v.quiet.Get(stale|uint64(from/word)<<word, func() uint32 {
			muted := slices.Clone(v.muted)
			for i := range (local.Bits{stale}).All() {
				muted = append(muted, visible[i].output)
			}
			return s.resolve(s.intern(v.base, sortedSet(muted)))
		}), 0
	}
	return id
}

func sortedSet(outputs []local.Output) []local.Output {
	slices.Sort(outputs)
	return slices.Compact(outputs)
}

// A base forgets the messages that it sets aside, which is what lets boxes merge. The verifier must see them
// all. So each base also has a full inbox: all that was sent to it, or to any base that leads to it, in any
// box.

// inboxFlow adds to the full inbox of a base: a message, or else all that another has.
type inboxFlow struct {
	from, to uint32
	message  *local.OutputInfo
}

// link notes that whatever is in the full inbox of one base is in that of another.
func (s *merger) link(from, to uint32) struct{} {
	if from != to {
		*s.flows.At(s.flows.Add(1)) = inboxFlow{from: from, to: to}
	}
	return struct{}{}
}

// post notes that a message is in the full inbox of a base.
func (s *merger) post(message *local.OutputInfo, to uint32) {
	*s.flows.At(s.flows.Add(1)) = inboxFlow{to: to, message: message}
}

// spreadInboxes brings the full inboxes up to date. No worker may be running.
func (s *merger) spreadInboxes() {
	var grown []*base
	pour := func(from, to *base) {
		if !from.full.Within(to.full) {
			to.full.AddAll(from.full)
			grown = append(grown, to)
		}
	}
	flows := s.flows
	s.flows = new(local.Rows[inboxFlow])
	for i := range uint32(flows.Len()) {
		f := flows.At(i)
		if to := s.bases.At(f.to); f.message == nil {
			from := s.bases.At(f.from)
			from.leadsTo = append(from.leadsTo, f.to)
			pour(from, to)
		} else if !to.full.Has(uint32(f.message.Input)) {
			to.full.Add(uint32(f.message.Input))
			grown = append(grown, to)
		}
	}
	for ; len(grown) > 0; grown = grown[1:] {
		for _, to := range grown[0].leadsTo {
			pour(grown[0], s.bases.At(to))
		}
	}
}
