package markers

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"weak"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// Shared returns the same markers, in memory that they share with every other set that it has returned. An order then
// costs a node memory once, and not once for each replica. Before is nil, or the shared set from which this one was made.
func Shared(set, before *seal.Markers) *seal.Markers { return set.Rebuilt(before, branches.like) }

var branches = pool{seed: maphash.MakeSeed(), byHash: map[uint64]weak.Pointer[seal.Branch]{}}

// pool knows the branches that are in use, and keeps none alive. Package unique cannot do that for a type with slices.
type pool struct {
	seed    maphash.Seed
	mu      sync.Mutex
	byHash  map[uint64]weak.Pointer[seal.Branch]
	sweepAt int // the size of byHash at which its dead entries go
}

// like returns a branch in use that equals b, which is b if there was none.
func (p *pool) like(b *seal.Branch) *seal.Branch {
	var hash maphash.Hash
	hash.SetSeed(p.seed)
	here, children := b.Parts()
	for _, m := range here {
		maphash.WriteComparable(&hash, m)
	}
	for _, child := range children {
		maphash.WriteComparable(&hash, child)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.byHash[hash.Sum64()].Value(); known != nil {
		if knownHere, knownChildren := known.Parts(); slices.Equal(here, knownHere) && slices.Equal(children, knownChildren) {
			return known
		}
	}
	if len(p.byHash) >= p.sweepAt {
		maps.DeleteFunc(p.byHash, func(_ uint64, w weak.Pointer[seal.Branch]) bool { return w.Value() == nil })
		p.sweepAt = 2 * len(p.byHash)
	}
	p.byHash[hash.Sum64()] = weak.Make(b)
	return b
}
