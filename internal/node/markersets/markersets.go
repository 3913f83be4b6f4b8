// Package markersets carries sets of markers that would outgrow a message.
//
// The message names a set by its digest, and has only the markers beyond that. Its receiver fetches the set in parts, and uses the
// message only once it has the whole. So it acts on just the markers that the sender meant, and no rule about them changes.
// Most groups hold the same markers, so a node fetches a set once for all of them. What it has fetched outlasts a failure, and a change of source.
package markersets

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

const (
	topicPart = "markers" // a digest, and how many markers to pass over: the next ones, or none at the end

	// A message has at most mostBytes of markers. Few always fit, whatever their names.
	mostBytes, Few = 1 << 20, 1000
	partBytes      = 256 << 10
	// fetchesAtOnce leave room in a link's queue.
	fetchesAtOnce = 4
	// keptFor is how long a set is kept after its last use.
	keptFor = time.Minute
	// named takes the place of the count that begins an encoded set.
	named = math.MaxUint64
)

// Sets are those that one node has named to others, or has been named.
type Sets struct {
	mesh *mesh.Mesh
	// readable reports whether every node understands a set that is named.
	readable func() bool
	fetching chan struct{}

	mu     sync.Mutex
	all    map[seal.Digest]*kept
	latest *kept // that this node has named
}

// kept is a set, or as much of it as has been fetched.
type kept struct {
	digest  seal.Digest
	markers *seal.Markers
	next    uint64        // the count of markers in the parts so far
	ended   chan struct{} // set while a fetch runs, which then closes it
	err     error         // of the last fetch
	expiry  *time.Timer
}

func (k *kept) whole() bool { return k.markers.Digest() == k.digest }

// New returns a node's sets, and registers the handler that serves them.
func New(m *mesh.Mesh, readable func() bool) *Sets {
	s := &Sets{mesh: m, readable: readable, fetching: make(chan struct{}, fetchesAtOnce), all: map[seal.Digest]*kept{}}
	m.RPC.Handle(topicPart, s.answerPart)
	return s
}

// Fits reports whether a set may travel in one message.
func Fits(set *seal.Markers) bool {
	if set.Len() <= Few {
		return true
	}
	var b []byte
	size := 0
	for m := range set.All {
		if b = m.Append(b[:0]); size+len(b) > mostBytes {
			return false
		}
		size += len(b)
	}
	return true
}

// use returns the entry for a digest, and puts off its expiry. It needs s.mu.
func (s *Sets) use(digest seal.Digest) *kept {
	k := s.all[digest]
	if k != nil {
		k.expiry.Reset(keptFor)
		return k
	}
	k = &kept{digest: digest}
	s.all[digest], k.expiry = k, time.AfterFunc(keptFor, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.all[digest] == k {
			delete(s.all, digest)
		}
		if s.latest == k {
			s.latest = nil
		}
	})
	return k
}

// Split returns what a message is to say for a set. The base is empty if the set fits.
// A set that has grown keeps its base, or a receiver might never have fetched the latest.
func (s *Sets) Split(set *seal.Markers) (base seal.Digest, rest *seal.Markers) {
	if Fits(set) || !s.readable() {
		return "", set
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := s.latest; k != nil && k.digest != set.Digest() && k.markers.Since(set) == nil {
		if rest = set.Since(k.markers); Fits(rest) {
			return s.use(k.digest).digest, rest
		}
	}
	s.latest = s.use(set.Digest())
	s.latest.markers = set
	return set.Digest(), nil
}

// Join undoes another node's Split. Own is a set that may be the base. If the base has yet to be fetched, Join sees to that, and returns false.
func (s *Sets) Join(from uint32, base seal.Digest, rest, own *seal.Markers) (_ *seal.Markers, ok bool) {
	if base == "" {
		return rest, true
	} else if base == own.Digest() {
		return own.Merge(rest), true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.use(base)
	if k.whole() {
		return k.markers.Merge(rest), true
	}
	if k.ended == nil {
		k.ended = make(chan struct{})
		go s.fetch(from, k)
	}
	return nil, false
}

// Append is seal.Markers.Append, for a reader that calls Read.
func (s *Sets) Append(b []byte, set *seal.Markers) []byte {
	base, rest := s.Split(set)
	if base != "" {
		b = wire.AppendString(wire.AppendUint(b, named), string(base))
	}
	return rest.Append(b)
}

// Read decodes what another node's Append wrote, and waits for a fetch if need be. Own is as for Join.
func (s *Sets) Read(ctx context.Context, r *wire.Reader, from uint32, own *seal.Markers) (*seal.Markers, error) {
	if ahead := *r; ahead.Uint() != named {
		return seal.ReadMarkers(r), nil
	}
	_, base, rest := r.Uint(), seal.Digest(r.Text()), seal.ReadMarkers(r)
	for {
		if set, ok := s.Join(from, base, rest, own); ok {
			return set, nil
		}
		if err := s.awaitFetch(ctx, base); err != nil {
			return nil, err
		}
	}
}

func (s *Sets) awaitFetch(ctx context.Context, digest seal.Digest) error {
	s.mu.Lock()
	k := s.use(digest)
	ended := k.ended
	s.mu.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return k.err
}

var errOtherSet = errors.New("the markers that it has sent are not those that it named")

func (s *Sets) fetch(from uint32, k *kept) {
	s.fetching <- struct{}{}
	defer func() { <-s.fetching }()
	s.mu.Lock()
	defer s.mu.Unlock()
	for k.err = nil; k.err == nil && !k.whole(); k.expiry.Reset(keptFor) {
		had, next := k.markers, k.next
		s.mu.Unlock()
		part, err := s.askPart(from, k.digest, next)
		grown := had.With(part...)
		s.mu.Lock()
		switch {
		case k.whole(): // this node has come to name the same set
		case err != nil:
			k.err = err
		case part == nil: // two sources may order the markers of one prefix differently
			k.markers, k.next, k.err = nil, 0, errOtherSet
		default:
			k.markers, k.next = grown, next+uint64(len(part))
		}
	}
	close(k.ended)
	k.ended = nil
}

func (s *Sets) askPart(from uint32, digest seal.Digest, next uint64) (part []seal.Marker, _ error) {
	asked := time.Now()
	answer, err := s.mesh.RPC.AskWhile(s.mesh.Ctx, from, topicPart, wire.AppendUint(wire.AppendString(nil, string(digest)), next), func(waited time.Duration) bool {
		return waited < mesh.RPCTimeout || s.mesh.Links.Underway(from, asked, mesh.RPCTimeout)
	})
	r := wire.NewReader(answer)
	for r.Len() > 0 {
		part = append(part, seal.ReadMarker(&r))
	}
	return part, errors.Join(err, r.Finish())
}

func (s *Sets) answerPart(question []byte) (b []byte, _ error) {
	r := wire.NewReader(question)
	digest, next := seal.Digest(r.Text()), r.Uint()
	var set *seal.Markers
	s.mu.Lock()
	if k := s.all[digest]; k != nil && k.whole() {
		set = s.use(digest).markers
	}
	s.mu.Unlock()
	if r.Finish() != nil || set == nil {
		return nil, errors.New("it no longer has those markers")
	}
	for m := range set.All {
		if next > 0 {
			next--
		} else if b = m.Append(b); len(b) >= partBytes {
			break
		}
	}
	return b, nil
}
