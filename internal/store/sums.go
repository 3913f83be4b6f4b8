package store

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// sums is what a group knows of all its records without reading them.
//
// No commit waits for them. A background goroutine takes in a group's decisions some dozens at a time. An undecided
// record is taken in only if it is still its slot's last when somebody asks for the sums, so a vote that is soon decided
// costs them nothing.
type sums struct {
	digest iblt.Digest
	sketch iblt.Sketch // it may lack unripe decisions: see wholeSketch
	// The set hash of all the records is that of the ripe ones, plus that of each second in unripe: see ripe.go.
	ripe      iblt.SetHash
	unripe    []*second
	undecided names // see isUnfinished. An ordinary promise can decide nothing, and nothing would ever remove its name
	// few has the hash of each record, in no order, and is stored in place of the sketch. It is nil once there have been
	// more than fewRecords, and must be set to nil by whatever changes the sketch other than by add.
	few []iblt.Digest
}

// fewRecords have hashes that take much less room than a sketch.
const fewRecords = 128

func newSums() sums { return sums{sketch: iblt.New(iblt.Full), few: []iblt.Digest{}} }

// add takes in a record, in place of the one with the hash was, or of none if that is zero. It returns the record's hash.
func (s *sums) add(slot string, record []byte, t traits, was iblt.Digest) iblt.Digest {
	return s.addTo(nil, slot, record, t, was)
}

// addTo is add for a record of an unripe second, or for a ripe one if that is nil.
func (s *sums) addTo(sec *second, slot string, record []byte, t traits, was iblt.Digest) iblt.Digest {
	now := iblt.Hash(slot, record)
	s.edit(was, now, sec, t)
	if t&decided == 0 || was != (iblt.Digest{}) {
		s.undecided.set(slot, t&decided == 0 && isUnfinished(record))
	}
	return now
}

// isUnfinished reports whether an undecided record may yet lead to a decision, sealed or not.
func isUnfinished(encoded []byte) bool {
	r := wire.NewSharingReader(encoded, textOf(encoded))
	record := paxos.ReadRecord(&r)
	return replica.Unfinished(record, seal.Open) || replica.Unfinished(record, seal.Sealed)
}

func (s *sums) edit(was, now iblt.Digest, sec *second, t traits) {
	if was != (iblt.Digest{}) {
		s.digest = s.digest.Minus(was)
		s.sketch.Remove(was)
		s.takeOut(was).Remove(was)
	}
	s.digest = s.digest.Plus(now)
	s.putIn(now, sec, t)
	if i := slices.Index(s.few, was); i >= 0 {
		s.few[i] = now
	} else if s.few != nil && len(s.few) < fewRecords {
		s.few = append(s.few, now)
	} else {
		s.few = nil
	}
}

// plus takes in the sums of records of other slots.
func (s *sums) plus(other *sums) {
	s.digest, s.few = s.digest.Plus(other.digest), nil
	s.sketch.Plus(other.wholeSketch())
	s.ripe.Plus(other.setHash())
	for slot := range other.undecided {
		s.undecided.set(slot, true)
	}
}

// minus takes out the hashes of some of the records. It does not know their seconds, so all seconds become ripe.
func (s *sums) minus(part *sums) {
	s.wholeSketch().Minus(part.wholeSketch())
	s.digest, s.few, s.ripe, s.unripe = s.digest.Minus(part.digest), nil, *s.setHash(), nil
	s.ripe.Minus(part.setHash())
}

func (s *sums) append(b []byte) []byte {
	if b = wire.AppendBool(s.undecided.append(b), s.few != nil); s.few == nil {
		b = slices.Grow(b, iblt.EncodedBytes)
		return s.setHash().Append(s.wholeSketch().Append(s.digest.Append(b)))
	}
	b = wire.AppendUint(b, uint64(len(s.few)))
	for _, hash := range s.few {
		b = hash.Append(b)
	}
	return b
}

func readSums(r *wire.Reader) sums {
	undecided := readNames(r)
	if !r.Bool() {
		return sums{undecided: undecided, digest: iblt.ReadDigest(r), sketch: iblt.Read(r), ripe: iblt.ReadSetHash(r)}
	}
	s := newSums()
	s.undecided = undecided
	for range r.Count() {
		s.edit(iblt.Digest{}, iblt.ReadDigest(r), nil, 0)
	}
	return s
}

// names is a set of slots. The nil set is empty.
type names map[string]struct{}

func (n *names) set(slot string, member bool) {
	if _, was := (*n)[slot]; was && !member {
		delete(*n, slot)
	} else if member && !was {
		if *n == nil {
			*n = names{}
		}
		(*n)[strings.Clone(slot)] = struct{}{}
	}
}

func (n names) append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(n)))
	for slot := range n {
		b = wire.AppendString(b, slot)
	}
	return b
}

func readNames(r *wire.Reader) (n names) {
	for range r.Count() {
		n.set(r.Text(), true)
	}
	return n
}

// after returns the slots that sort after one, in no order.
func (n names) after(slot string) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(n)), func(name string) bool { return name <= slot })
}

// settle brings the sums up to the head, and returns them. The caller holds g.mu.
func (g *Group) settle() *sums {
	g.settleOlder()
	g.sumAll(g.young)
	return &g.sums
}

// settleOlder brings the sums to the point at which a checkpoint began, and encodes them for it. It must come before
// the sums take in anything later.
func (g *Group) settleOlder() {
	if g.frozen != nil && g.frozen.sums == nil {
		g.sumAll(g.older)
		g.frozen.sums = g.sums.append(spareSums.get(0))
	}
}

func (g *Group) sumAll(t *recent) {
	g.sum(t, t.summedAll, len(t.entries), 0)
	t.summedAll, t.summedDecisions = len(t.entries), len(t.entries)
}

// sum takes in those of some entries that have all the given traits.
func (g *Group) sum(t *recent, from, to int, only traits) {
	var small [256]byte
	scratch, now := small[:0], time.Now().Unix()
	g.sums.ripen(now)
	for i := from; i < to; i++ {
		if e := &t.entries[i]; e.traits&(superseded|summed|only) == only {
			slot, record := t.bytesOf(e)
			if e.skip > 0 {
				scratch = appendMarked(scratch[:0], record, e.skip)
				record = scratch
			}
			was := e.hash
			e.hash = g.sums.addTo(g.sums.secondOf(record, t.pointBefore(i), now), slot, record, e.traits, was)
			g.tellWatches(slot, was, e.hash)
			e.traits |= summed
		}
	}
}

// sumStep is how many of a group's entries are summed at once in the background. The group is locked meanwhile, for
// some tens of microseconds.
const sumStep = 64

// sumSome takes in the decisions of one step, and reports whether it did. If not, the group is no longer queued.
func (g *Group) sumSome() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	t := g.young
	if g.queued = t.hasStepToSum(); g.queued {
		g.settleOlder()
		t.warmEntries(t.entries[t.summedDecisions:][:sumStep])
		g.sum(t, t.summedDecisions, t.summedDecisions+sumStep, decided)
		t.summedDecisions += sumStep
	}
	return g.queued
}

func (t *recent) hasStepToSum() bool { return len(t.entries)-t.summedDecisions >= sumStep }

// sumQueue holds the groups that have a step to sum.
type sumQueue struct {
	mu     sync.Mutex
	groups []*Group
	grew   chan struct{}
}

func (q *sumQueue) add(g *Group) {
	q.mu.Lock()
	q.groups = append(q.groups, g)
	q.mu.Unlock()
	select {
	case q.grew <- struct{}{}:
	default:
	}
}

func (q *sumQueue) run(ctx context.Context) {
	var groups []*Group
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.grew:
		}
		q.mu.Lock()
		groups, q.groups = q.groups, groups[:0]
		q.mu.Unlock()
		for _, g := range groups {
			for g.sumSome() {
			}
		}
	}
}
