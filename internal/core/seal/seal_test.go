package seal_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

var none *seal.Markers

func millis(year int, month time.Month, day int) uint64 {
	return uint64(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).UnixMilli())
}

func TestOnlyNamesThatFitThePatternAreDated(t *testing.T) {
	span := seal.Dated("batch/", millis(2027, 1, 8))
	for _, rest := range []string{
		"2027-01-07", "2027-01-07/42", "2027/01/07/42", "2027-01-07T23:59", "2024-02-29-x",
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "017F22E2-79B0-7CC3-98C4-DC0C0C07398F/result",
		"01ARZ3NDEKTSV4RRFFQ69G5FAV", "01arz3ndektsv4rrffq69g5fav.1",
	} {
		if !span.Contains("batch/"+rest) || span.Contains("other/"+rest) {
			t.Errorf("%s is old, under batch/ alone", rest)
		}
	}
	for _, rest := range []string{
		"", "1", "2026", "2026-config", "2027-01-08", "2027-01-071", "2026-02-29", "2026-13-01", "2026-00-01", "2026-01-00",
		"2026-01/01", "20260101", "0001-01-01", "x2026-01-01",
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "017f22e2-79b0-7cc3-18c4-dc0c0c07398f", "017f22e2-79b0-7cc3-98c4-dc0c0c07398", "017f22e2-79b0-7cc3-98c4-dc0c0c07398fa",
		"017F22e2-79b0-7cc3-98c4-dc0c0c07398f", "01ARZ3NDEKTSV4RRFFQ69G5FAU", "01ARZ3NDEKTSV4RRFFQ69G5FAV0", "00000000000000000000000123",
	} {
		if span.Contains("batch/" + rest) {
			t.Errorf("batch/%s would be lost", rest)
		}
	}
	if seal.Dated("", millis(2027, 1, 8)-1).Contains("2027-01-07") {
		t.Error("a day is retired before it has ended")
	}
}

func TestCompactDatesAreASpanOfTheirOwn(t *testing.T) {
	compact, dated := seal.Compact("b/", millis(2027, 1, 8)), seal.Dated("b/", millis(2027, 1, 8))
	for rest, want := range map[string]bool{
		"20270107": true, "20270107/42": true, "20240229-x": true, "20270107T235959": true,
		"20270108": false, "202701071": false, "20270107a": false, "20260229": false, "2027010": false, "00000123": false,
		"2026-01-01": false, "01ARZ3NDEKTSV4RRFFQ69G5FAV": false,
	} {
		if compact.Contains("b/"+rest) != want || want && dated.Contains("b/"+rest) {
			t.Errorf("b/%s: want %v", rest, want)
		}
	}
	both := none.With(seal.Marker{Span: compact, Stage: seal.Retired}, seal.Marker{Span: dated, Stage: seal.Retired},
		seal.Marker{Span: seal.Prefix("b/20270107/"), Stage: seal.Sealed}, seal.Marker{Span: seal.Compact("b/", millis(2027, 1, 1)), Stage: seal.Retired})
	if stored := wire.NewReader(both.Append(nil)); both.Len() != 2 || !slices.Equal(seal.ReadMarkers(&stored).List(), both.List()) {
		t.Errorf("the two watermarks alone should be left, and be stored: %v", both.List())
	}
}

func TestAStrictSpanSparesAMonthAndAnID(t *testing.T) {
	dated, compact := seal.Dated("b/", millis(2034, 1, 8)), seal.Compact("b/", millis(2034, 1, 8))
	for loose, names := range map[seal.Span]map[string]bool{
		dated: {
			"2027/01/07": true, "2027/01/07/42": true, "2027-01-07-x": true, "2027-01-07T23:59": true, "2027-01-07T235959Z/1": true,
			"01ARZ3NDEKTSV4RRFFQ69G5FAV": true, "017f22e2-79b0-7cc3-98c4-dc0c0c07398f/1": true,
			"2027/01/01MB1Z16RYQ4T8N2W7XKJ5C3VD": false, "2027-01-01a2c3f0-9b1e-7c4d-8a55-0e6f1d2b7c90": false, "2027/01/07f": false,
			"2033/06/01T01216RYQ4T8N2W7XKJ5C3VD": false, "2027/01/07T": false, "2027/01/07T99": false, "2027/01/07Z": false,
		},
		compact: {"20270107/1": true, "20270107T120000": true, "20270107TX42": false, "20270107T12ab": false},
	} {
		strict := loose.Strict()
		for rest, want := range names {
			if strict.Contains("b/"+rest) != want || !loose.Contains("b/"+rest) {
				t.Errorf("b/%s: want %v of the strict span, while a stored marker keeps its meaning", rest, want)
			}
		}
		for _, span := range []seal.Span{loose, strict} {
			if stored := wire.NewReader(span.Append(nil)); seal.ReadSpan(&stored) != span || span.Loose() != loose {
				t.Errorf("%#v is read back as another", span)
			}
		}
		if !loose.Includes(strict) || strict.Includes(loose) || strict.Includes(seal.Prefix("b/2027-01-07T12")) {
			t.Errorf("%v would take the place of a marker that it does not cover", strict)
		}
	}
}

func TestEveryDateMeansTheEndOfItsDay(t *testing.T) {
	for day := time.Unix(0, 0).UTC(); day.Year() < 2200; day = day.AddDate(0, 0, 1) {
		date, end := day.Format(time.DateOnly), uint64(day.AddDate(0, 0, 1).UnixMilli())
		if at, length := seal.TimeOf(date); at != end-1 || length != len(date) || !seal.Dated("", end).Contains(date) {
			t.Fatalf("%s is read as %d, in %d bytes", date, at, length)
		}
		if text := seal.Dated("", end-1).String(); !strings.HasSuffix(text, date+"T23:59:59Z") {
			t.Fatalf("%s is printed as %s", date, text)
		}
	}
}

func within(name string, r seal.Range) bool { return r.From <= name && (r.To == "" || name < r.To) }

func TestAWatermarksStepIsFoundInItsRanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		since := millis(2016, 1, 1) + random.Uint64N(1<<40)
		watermark := since + 1 + random.Uint64N(1<<random.IntN(38))
		at := since + random.Uint64N(watermark-since)
		ulid := ""
		for shift := 45; shift >= 0; shift -= 5 {
			ulid += string("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[at>>shift%32])
		}
		ulid += "ZZZZZZZZZZZZZZZZ"
		uuid, date := fmt.Sprintf("%08x-%04x-7fff-bfff-ffffffffffff", at>>16, at&0xffff), time.UnixMilli(int64(at)).UTC()
		span := seal.Dated("p/", watermark)
		for i, rest := range []string{uuid, strings.ToUpper(uuid), ulid, strings.ToLower(ulid), date.Format("2006-01-02/z"), date.Format("2006/01/02/z")} {
			if read, _ := seal.TimeOf(rest); i < 4 && read != at {
				t.Fatalf("%s is read as %d, not %d", rest, read, at)
			}
			if name := "p/" + rest; span.Contains(name) && !slices.ContainsFunc(span.Ranges(since), func(r seal.Range) bool { return within(name, r) }) {
				t.Fatalf("%s is not in %v", name, span.Ranges(since))
			}
			for cut := range len(rest) + 1 {
				if span.Contains("p/"+rest) && !span.MayFollow(rest[:cut]) {
					t.Fatalf("%v hold %s, but nothing under %s", span, rest, rest[:cut])
				}
			}
		}
		span, name := seal.Compact("p/", watermark), date.Format("p/20060102/z")
		if span.Contains(name) && !slices.ContainsFunc(span.Ranges(since), func(r seal.Range) bool { return within(name, r) }) {
			t.Fatalf("%s is not in %v", name, span.Ranges(since))
		}
	}
}

var (
	someNames = []string{
		"\x00step/1", " ", "a", "a/", "a/1", "a/2026", "a/2026-01-01", "a/2026-01-01/x", "a/2026-01-019", "a/2026-01-01T12", "a/2026-01-01T12/", "a/2026-01-01T12x", "a/2026-01-02/x", "a/2026-06-01/", "a/x", "a/x/y", "a0", "b", "é",
	}
	somePrefixes = append([]string{"", "\x00", "a/2026-01-01/", "a/2026-01-02/"}, someNames...)
)

func someMarker(random *rand.Rand) seal.Marker {
	pick := func() string { return somePrefixes[random.IntN(len(somePrefixes))] }
	spans := []seal.Span{seal.Prefix(pick()), seal.Before(pick(), pick()), seal.Slot(pick()), seal.Dated("a/", millis(2026, 1, 1+random.IntN(4))), seal.Dated(pick(), 1<<41)}
	spans = append(spans, spans[3].Strict(), spans[4].Strict())
	return seal.Marker{Span: spans[random.IntN(len(spans))], Stage: seal.Closed + seal.Stage(random.IntN(3))}
}

func TestASpanKeepsToItsRangeAndSparesTheClustersOwnSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		span := someMarker(random).Span
		bounds, exact := span.Range()
		for _, name := range someNames {
			if holds := span.Contains(name); holds && name[0] == 0 || (holds || exact) && holds != within(name, bounds) {
				t.Fatalf("%v, in %q: holding %q is %v", span, bounds, name, holds)
			}
		}
	}
}

func TestASetAnswersAsAllItsMarkersWouldInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 5000 {
		var all []seal.Marker
		var set, half *seal.Markers
		for i := range 1 + random.IntN(10) {
			m, before := someMarker(random), set
			all, set = append(all, m), set.With(m)
			if set.With(m) != set || m.Stage != seal.Retired && set.Retired() != before.Retired() {
				t.Fatalf("%v makes a new set of what it did not change, in %v", m, all)
			}
			if i%2 == 0 {
				half = half.With(m)
			}
		}
		for _, name := range someNames {
			want := seal.Open
			for _, m := range all {
				if m.Span.Contains(name) {
					want = max(want, m.Stage)
				}
			}
			if got := set.Stage(name); got != want || (set.Retired().Stage(name) == seal.Retired) != (want == seal.Retired) {
				t.Fatalf("%q is %v, not %v, under %v", name, got, want, all)
			}
		}
		stored := wire.NewReader(set.Append(nil))
		for way, other := range map[string]*seal.Markers{
			"at once": none.With(all...), "stored": seal.ReadMarkers(&stored), "copied": half.Merge(set.Beyond(half.Digest())),
			"by difference": half.Merge(set.Since(half)),
		} {
			if !reflect.DeepEqual(other, set) || stored.Finish() != nil {
				t.Fatalf("%s, %v gives %v and not %v", way, all, other.List(), set.List())
			}
		}
	}
}

func sealedDays(days int) (set *seal.Markers) {
	var markers []seal.Marker
	for day := range days {
		markers = append(markers, seal.Marker{Span: seal.Prefix(time.Date(2017, 1, 1+day, 0, 0, 0, 0, time.UTC).Format("batch/2006-01-02/")), Stage: seal.Sealed})
	}
	return set.With(markers...)
}

func TestThousandsOfSealedDaysStayCheap(t *testing.T) {
	was, set := sealedDays(3650), sealedDays(3651)
	if n := set.Beyond(was.Digest()).Len(); n == 0 || n > 200 {
		t.Errorf("one new marker sends %d", n)
	}
	if allocations := testing.AllocsPerRun(10, func() { set.Stage("batch/2020-01-01/7") }); allocations > 0 {
		t.Errorf("a look-up allocates %v times", allocations)
	}
	if n := set.With(seal.Marker{Span: seal.Dated("batch/", millis(2017, 1, 3001)), Stage: seal.Retired}).Len(); n != 652 {
		t.Errorf("a watermark and the 651 days above it are %d markers", n)
	}
}

func TestManySealsCostNoQuadraticTime(t *testing.T) {
	allocated := func(seals int) uint64 {
		var before, after runtime.MemStats
		var set *seal.Markers
		runtime.ReadMemStats(&before)
		for i := range seals {
			set = set.With(seal.Marker{Span: seal.Prefix(fmt.Sprintf("day/%d/", i)), Stage: seal.Sealed})
		}
		runtime.ReadMemStats(&after)
		if set.Len() != seals {
			t.Fatalf("%d seals left %d markers", seals, set.Len())
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(500), allocated(2000); many > 8*few {
		t.Errorf("four times as many seals allocate %d times as much: %d MiB", many/few, many>>20)
	}
}

func BenchmarkStage(b *testing.B) {
	for _, days := range []int{0, 1, 3650} {
		set := sealedDays(days)
		b.Run(fmt.Sprint(days), func(b *testing.B) {
			for b.Loop() {
				set.Stage("batch/2027-01-08/12345")
			}
		})
	}
	b.Run("watermark", func(b *testing.B) {
		set := none.With(seal.Marker{Span: seal.Dated("batch/", millis(2020, 1, 1)), Stage: seal.Retired})
		for b.Loop() {
			set.Stage("batch/017f22e2-79b0-7cc3-98c4-dc0c0c07398f")
		}
	})
}

func BenchmarkWith(b *testing.B) {
	for set := sealedDays(3650); b.Loop(); {
		set.With(seal.Marker{Span: seal.Prefix("batch/2030-01-01/"), Stage: seal.Closed})
	}
}

func TestAStrictSpanHasNoNameUnderADateThatRunsOnIntoAnID(t *testing.T) {
	loose := seal.Dated("b/", millis(2027, 1, 1))
	for text, want := range map[string]bool{"2020/01/01MB4": false, "2020/01/01": true, "2020/01/01T1": true} {
		if got := loose.Strict().MayFollow(text); got != want || !loose.MayFollow(text) {
			t.Errorf("%s may follow: %v if strict, %v if loose", text, got, loose.MayFollow(text))
		}
	}
}

func TestOnlyALooseMarkerMakesANameHalfRetiredAndNoLaterStepHidesIt(t *testing.T) {
	const gone, later = "r/2024/03/01HR7", "r/2026/03/01HR7"
	step := seal.Dated("r/", millis(2025, 1, 1))
	strict := none.With(seal.Marker{Span: step.Strict(), Stage: seal.Retired})
	for _, span := range []seal.Span{seal.Prefix(""), seal.Prefix("r/"), seal.Prefix("r/2024/"), seal.Before("", "s"), seal.Before("r/", "r/3")} {
		for stage := range seal.Retired {
			if set := strict.With(seal.Marker{Span: span, Stage: stage}); set.HalfRetiredSpans(gone) != nil {
				t.Errorf("%v has a half-retired span, though no step was loose", set.List())
			}
		}
	}
	half := strict.With(seal.Marker{Span: step, Stage: seal.Closed})
	spans := []seal.Span{seal.Prefix("r/2024/")}
	for _, year := range []int{2020, 2025, 2027} {
		for _, span := range []seal.Span{seal.Dated("r/", millis(year, 1, 1)), seal.Compact("r/", millis(year, 1, 1))} {
			spans = append(spans, span, span.Strict())
		}
	}
	for _, span := range spans {
		for stage := seal.Closed; stage <= seal.Retired; stage++ {
			set := half.With(seal.Marker{Span: span, Stage: stage})
			if set.Stage(gone) != seal.Retired && !set.HalfRetired(gone) {
				t.Errorf("%v hides that %s may have been deleted", set.List(), gone)
			}
			if stage != seal.Retired && set.HalfRetired(later) {
				t.Errorf("%v calls %s half retired", set.List(), later)
			}
		}
	}
}
