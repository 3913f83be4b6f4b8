package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// The most bytes in a slot's name, a value and an idempotency key.
const (
	MaxName  = 512
	MaxValue = 64 << 10
	MaxKey   = 128
)

// MayBeCleaned reports whether a slot's name has an empty or a dot segment, which a web proxy may remove from a path.
// A request for such a slot must state the name again, in the header Verdict-Slot.
func MayBeCleaned(name string) bool {
	for segment := range strings.SplitSeq(name, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return true
		}
	}
	return false
}

// CheckName says why a client may not use slot as a name, or returns nil.
func CheckName(slot string) error {
	switch {
	case slot == "":
		return fmt.Errorf("the slot's name is empty; use 1 to %d bytes", MaxName)
	case len(slot) > MaxName:
		return fmt.Errorf("the slot's name has %d bytes; use at most %d", len(slot), MaxName)
	case isPrintableASCII(slot):
	case !utf8.ValidString(slot):
		return errors.New("the slot's name is not UTF-8; write binary names in hex or base64")
	case strings.ContainsFunc(slot, unicode.IsControl):
		return errors.New("the slot's name has a control character, such as a newline or a tab; remove it")
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

// Route says where a slot lives.
type Route struct {
	Group uint32
	// Order ranks the group's seats for this slot; Order[0] is its home.
	Order [paxos.MaxSeats]paxos.Seat
	Size  int // how many seats the group has
	// Zoned is how many seats, at the front of Order, a home rule has put there.
	Zoned int
}

// LedgerPrefix is for a slot of the ControlGroup, which holds the seals that are under way and the retention rules.
const LedgerPrefix = "\x00books/"

// GroupOf returns the slot's group, which is the same in every version of the map. The hash must never change: a slot
// sent to another group would be decided again.
func (m *Map) GroupOf(slot string) uint32 { return GroupAmong(len(m.Groups), slot) }

// GroupAmong is [Map.GroupOf] for a cluster of so many groups.
func GroupAmong(groups int, slot string) uint32 {
	if strings.HasPrefix(slot, DecisionPrefix) || strings.HasPrefix(slot, LedgerPrefix) {
		return ControlGroup
	}
	slot, _ = chain.NameOf(slot) // a chain is in one group
	return uint32(xxhash.Sum64String(slot) % uint64(groups))
}

// Locate returns the slot's route.
func (m *Map) Locate(slot string) Route {
	group := m.GroupOf(slot)
	size := len(m.Groups[group])
	order, zoned := m.homes[group].Order(slot, size)
	return Route{Group: group, Order: order, Size: size, Zoned: zoned}
}

// OtherRegion is the margin by which a seat's round trip must exceed the shortest for the seat to count as being
// in another region. Smaller differences are ignored, so that all callers in a region try the seats in the same
// order, and competing proposals meet at one replica.
const OtherRegion = 10 * time.Millisecond

// Nearest returns the route for a caller with the given round trips to the seats, of
// which 0 means unknown. Seats in its own region come first, and then the others by
// distance. A proposal goes to the home before all those, or to the zone of its rule.
func (r Route) Nearest(propose bool, roundTrip func(paxos.Seat) time.Duration) Route {
	var distance [paxos.MaxSeats]time.Duration
	for seat := range paxos.Seat(r.Size) {
		distance[seat] = roundTrip(seat)
	}
	nearest := slices.Min(distance[:r.Size])
	if slices.Max(distance[:r.Size])-nearest < OtherRegion {
		return r
	}
	for seat := range r.Size {
		if distance[seat]-nearest < OtherRegion {
			distance[seat] = nearest
		}
	}
	fixed := 0
	if propose {
		fixed = max(r.Zoned, 1)
	}
	slices.SortStableFunc(r.Order[fixed:r.Size], func(a, b paxos.Seat) int { return cmp.Compare(distance[a], distance[b]) })
	return r
}
