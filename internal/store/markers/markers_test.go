package markers

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/seal"
)

var names = rapid.StringMatching(`(\x01|a|b|2027-01-0[1-3]/?|2027010[1-3]/?){1,3}`)

var marker = rapid.Custom(func(t *rapid.T) seal.Marker {
	const newYear, halfDay = 1798761600000, 12 * 60 * 60 * 1000
	prefix, name := rapid.OneOf(rapid.Just(""), names).Draw(t, "prefix"), names.Draw(t, "name")
	spans := []seal.Span{
		seal.Prefix(prefix), seal.Before(prefix, prefix+name), seal.Slot(name), seal.Dated(prefix, newYear+halfDay*rapid.Uint64Max(7).Draw(t, "halves")),
		seal.Compact(prefix, newYear+halfDay*rapid.Uint64Max(7).Draw(t, "halves")),
	}
	return seal.Marker{Span: rapid.SampledFrom(spans).Draw(t, "span"), Stage: rapid.SampledFrom([]seal.Stage{seal.Retired, seal.Sealed}).Draw(t, "stage")}
})

func TestRangesAndEncodingsAgreeWithTheCore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var before *seal.Markers
		before = before.With(rapid.SliceOfN(marker, 0, 5).Draw(t, "before")...)
		now := before.With(rapid.SliceOfN(marker, 1, 5).Draw(t, "added")...)
		if got := before.Merge(now.Since(before)); !slices.Equal(got.List(), now.List()) {
			t.Fatalf("a replay gives %v in place of %v", got.List(), now.List())
		}
		groups, err := Decode(Encode([]Group{{1, before, nil}, {7, now, before.Retired()}}))
		if err != nil || groups[1].ID != 7 || groups[1].All.Digest() != now.Digest() || groups[1].Deleted.Digest() != before.Retired().Digest() {
			t.Fatalf("decoding gives %v: %v", groups, err)
		}
		has := func(rs Ranges, name string) bool { return rs.Before(name) >= 0 && rs[rs.Before(name)].Has(name) }
		sample := slices.Sorted(slices.Values(rapid.SliceOfN(names, 50, 50).Draw(t, "names")))
		for i, name := range sample {
			switch retired := now.Stage(name) == seal.Retired; {
			case retired && before.Stage(name) != seal.Retired && !has(NewlyRetired(before, now), name):
				t.Fatalf("%q would never be erased", name)
			case !retired && (!has(Remaining(now), name) || Retired{now}.CoversAll(sample[max(0, i-2)], sample[min(49, i+2)])):
				t.Fatalf("%q would be lost", name)
			}
		}
	})
}
