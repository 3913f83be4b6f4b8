package access

import (
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// Without TLS a key is decided as it is written, so "billing:7" could later pass for the key "7" of the identity
// "billing". Such a proposal therefore carries a mark, which is decided with it.
//
// The mark is an offset in the proposal's time. That is the one field that release 0.1.0 stores and passes on without
// comparing it: a mark in the key would have its nodes tell the winner's retry that it lost. They show a marked time as
// one after the year 6400, which their exports can still carry.
const (
	// PlainMark is added to the time of a proposal whose key has no identity, though it [MayBeOwned].
	PlainMark = 1 << 47
	// MaxMarkedTime is the latest time that can be marked, in Unix milliseconds. It is in the year 2248.
	MaxMarkedTime = 1<<43 - 1
)

// IsPlain reports whether a proposal's time has the [PlainMark].
func IsPlain(at uint64) bool { return at&^MaxMarkedTime == PlainMark }

// Unmarked returns a proposal's time without the [PlainMark].
func Unmarked(at uint64) uint64 {
	if IsPlain(at) {
		return at - PlainMark
	}
	return at
}

// MayBeOwned reports whether a key has the form IDENTITY:KEY.
func MayBeOwned(key string) bool {
	identity, bare, _ := strings.Cut(key, ":")
	return bare != "" && topology.CheckLabel(identity, "") == nil
}
