package markersets

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
)

func sealsOf(from, to int) (set *seal.Markers) {
	var markers []seal.Marker
	for i := from; i < to; i++ {
		markers = append(markers, seal.Marker{Span: seal.Prefix(fmt.Sprintf("%05d/%0500d", i, 0)), Stage: seal.Sealed})
	}
	return set.With(markers...)
}

// A seal that the sender lacks would make its receiver vote void for slots whose decisions it may not hold.
func TestASetIsJoinedToJustWhatWasSplit(t *testing.T) {
	s := &Sets{readable: func() bool { return true }, all: map[seal.Digest]*kept{}}
	first := sealsOf(0, 2500)
	for _, c := range []struct {
		name      string
		set, base *seal.Markers
	}{
		{"small", sealsOf(0, 1500), nil},
		{"large", first, first},
		{"grown", sealsOf(0, 2600), first},
		{"without one of the base", sealsOf(1, 2600), sealsOf(1, 2600)},
		{"grown by too much", sealsOf(1, 5000), sealsOf(1, 5000)},
	} {
		base, rest := s.Split(c.set)
		if joined, ok := s.Join(0, base, rest, nil); base != c.base.Digest() || !Fits(rest) || !ok || joined.Digest() != c.set.Digest() {
			t.Errorf("%s: %d markers became a base and %d, and then %d", c.name, c.set.Len(), rest.Len(), joined.Len())
		}
	}
	s.readable = func() bool { return false }
	if base, rest := s.Split(first); base != "" || rest != first {
		t.Error("a set was named to a node that cannot fetch it")
	}
}
