package server

import (
	"net/url"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/node"
)

// However a client spells a name, it must reach that slot and no other.
func FuzzEverySpellingOfANameIsOneSlot(f *testing.F) {
	for _, name := range []string{"a/b", "a//b", "../a", "a%2Fb", "100%", "a+b c", "a?wait=1s#x", "caf\u00e9", "\xff\x00", "http://a/v1/slots/b"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		most, least := url.PathEscape(name), strings.NewReplacer("%", "%25", "?", "%3f").Replace(name)
		for _, target := range []string{"/v1/slots/" + most, "/v1/slots/" + least + "?wait=1s", "http://host/v1/slots/" + least} {
			var req node.Request
			sent, query, ok := cutSlotTarget(target)
			if p := decodeTarget(&req, sent, query); !ok || p != nil && checkLimits(req) == nil || req.Slot != name {
				t.Fatalf("%q is the slot %q (%v), want %q", target, req.Slot, p, name)
			}
		}
	})
}

// Where a target is accepted, the standard parser must see the same slot in it.
func FuzzATargetMeansWhatAURLMeans(f *testing.F) {
	for _, target := range []string{"/v1/slots/a%2Fb?wait=5s", "/v1/slots/%", "/v1/slots", "*", "http://h/v1/slots//?wait=%", "x:/y://z/v1/slots/a"} {
		f.Add(target)
	}
	f.Fuzz(func(t *testing.T, target string) {
		var req node.Request
		name, query, ok := cutSlotTarget(target)
		if !ok || decodeTarget(&req, name, query) != nil || checkLimits(req) != nil {
			return
		}
		if u, err := url.ParseRequestURI(target); err == nil && u.Path != "/v1/slots/"+req.Slot {
			t.Fatalf("%q has the path %q, but was taken for the slot %q", target, u.Path, req.Slot)
		}
	})
}
