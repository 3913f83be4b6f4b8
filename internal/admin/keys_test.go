package admin_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestAnIdentityOwnsTheEntriesAndClaimsThatHaveNone(t *testing.T) {
	const batch, term, holder = "c\x1fb0000000000000001", "c\x1ft\x1fb0000000000000001", "n\x1fc"
	for _, c := range []struct{ slot, value, want string }{
		{batch, "\x01\x00\x02\x01k\x00\x01v\x01l\x01x\x01w", "\x01\x00\x02\x01k\x03app\x01v\x01l\x01x\x01w"},
		{term, "\x01\x00\x01\x01k\x00\x01v", ""},
		{holder, "\x03won\x01i\x01o\x00\x00", "\x03won\x01i\x01o\x03app\x00"},
		{holder + strings.Repeat("0", 40), "\x03won\x01i\x01o\x00\x00", "\x03won\x01i\x01o\x03app\x00"},
		{holder, "\x03won\x01i\x01o\x01x\x00", ""},
		{holder + "00000000", "released", ""},
	} {
		decisions := []admin.Decision{{Slot: c.slot, Proposal: paxos.Proposal{Key: "chain", Value: c.value}}}
		err := admin.Keys{Identity: "app"}.Apply(decisions, func(string) bool { return true })
		if got := decisions[0]; err != nil || got.Owner != "" || got.Value != cmp.Or(c.want, c.value) {
			t.Errorf("%q has become %q: %v", c.slot, got.Value, err)
		}
	}
}
