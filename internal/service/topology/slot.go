package topology

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// The most bytes in a slot's name, a value and an idempotency key.
const (
	MaxName  = 512
	MaxValue = 64 << 10
	MaxKey   = 128
)

// CheckName says why a client may not use slot as a name, or returns nil.
func CheckName(slot string) error {
	switch {
	case slot == "":
		return fmt.Errorf("the slot's name is empty; use 1 to %d bytes", MaxName)
	case len(slot) > MaxName:
		return fmt.Errorf("the slot's name has %d bytes; use at most %d", len(slot), MaxName)
	case !utf8.ValidString(slot):
		return errors.New("the slot's name is not UTF-8; write binary names in hex or base64")
	case strings.ContainsFunc(slot, unicode.IsControl):
		return errors.New("the slot's name has a control character, such as a newline or a tab; remove it")
	}
	return nil
}

// Route says where a slot lives.
type Route struct {
	Group uint32
	// Order ranks the group's seats for this slot; Order[0] is its home.
	Order [paxos.MaxSeats]paxos.Seat
	Size  int // how many seats the group has
}

// Locate returns the slot's route, which is the same in every version of the
// map. The hash must never change: a slot sent to another group would be
// decided again.
func (m *Map) Locate(slot string) Route {
	group := xxhash.Sum64String(slot) % uint64(len(m.Groups))
	size := len(m.Groups[group])
	return Route{Group: uint32(group), Order: paxos.Order(slot, size), Size: size}
}
