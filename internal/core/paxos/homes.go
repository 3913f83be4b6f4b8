package paxos

import (
	"fmt"
	"slices"
	"strings"
)

// HomeRule says that the slots whose names start with Prefix are decided from Zone.
type HomeRule struct {
	Prefix string `json:"prefix"`
	Zone   string `json:"zone"`
}

// RuleFor returns the rule with the longest prefix of the slot's name. The rules
// must be sorted by prefix.
func RuleFor(rules []HomeRule, slot string) (HomeRule, bool) {
	for _, rule := range slices.Backward(rules) {
		if strings.HasPrefix(slot, rule.Prefix) {
			return rule, true
		}
	}
	return HomeRule{}, false
}

// Homes says which seat of one group is each slot's home: where rival proposals
// meet, and the only seat that may skip phase one. The zero Homes has no rules.
type Homes struct {
	id    HomesID
	rules []HomeRule
	zones [MaxSeats]string
}

// HomesID names a Homes, and a greater one supersedes a lesser. The upper half is
// a version of the cluster map. The lower half is a digest of the content, so that
// a cluster file edited by hand cannot give one name to two assignments.
type HomesID uint64

// Version returns the version of the cluster map that made the assignment.
func (id HomesID) Version() uint32 { return uint32(id >> 32) }

// NewHomes returns the assignment that a version of the cluster map makes, with
// rules sorted by prefix, in a group whose seats lie in the given zones.
func NewHomes(version uint32, rules []HomeRule, zones [MaxSeats]string) Homes {
	h := Homes{id: HomesID(version) << 32}
	if len(rules) > 0 {
		h.rules, h.zones = rules, zones
		h.id |= HomesID(uint32(scramble(fmt.Sprintf("%q %q", rules, zones))) | 1)
	}
	return h
}

// ID returns the name of the assignment.
func (h *Homes) ID() HomesID { return h.id }

// Order ranks the seats of a group of the given size for one slot. The first is
// the slot's home, and the next stands in for it. Entries from size on are zero.
//
// The seats in the zone of the slot's rule come first, and zoned counts them. Apart from
// that every ranking is equally likely, so homes spread over the zone, and the slots
// of a dead home over the other seats. The ranking must never change: nodes of two
// releases have to agree on a slot's home.
func (h *Homes) Order(slot string, size int) (order [MaxSeats]Seat, zoned int) {
	order = shuffle(scramble(slot), size)
	rule, ok := RuleFor(h.rules, slot)
	if !ok {
		return order, 0
	}
	for i, seat := range order[:size] {
		if h.zones[seat] == rule.Zone {
			copy(order[zoned+1:], order[zoned:i])
			order[zoned] = seat
			zoned++
		}
	}
	return order, zoned
}

// Home returns the slot's home in a group of the given size.
func (h *Homes) Home(slot string, size int) Seat {
	order, _ := h.Order(slot, size)
	return order[0]
}

// Shuffles lists every ranking of so many seats. Without a rule, a slot's is at its scramble modulo their number.
func Shuffles(size int) [][MaxSeats]Seat {
	count := 1
	for seat := range size {
		count *= seat + 1
	}
	orders := make([][MaxSeats]Seat, count)
	for draw := range orders {
		orders[draw] = shuffle(uint64(draw), size)
	}
	return orders
}

func shuffle(draw uint64, size int) (order [MaxSeats]Seat) {
	for seat := range size {
		place := draw % uint64(seat+1)
		draw /= uint64(seat + 1)
		order[seat] = order[place]
		order[place] = Seat(seat)
	}
	return order
}

// scramble is FNV-1a with the finaliser of SplitMix64, without which the low
// bits are poor. It is unrelated to the hash that picks the group, or all the
// slots of a group could share one home.
func scramble(slot string) uint64 {
	h := uint64(0xcbf29ce484222325)
	for i := range len(slot) {
		h = (h ^ uint64(slot[i])) * 0x100000001b3
	}
	return Mix(h)
}

// Mix is the finaliser of SplitMix64. It is one-to-one, and each bit of its result depends on every bit of h.
func Mix(h uint64) uint64 {
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
