package snapshot_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

type ring struct {
	n    int
	next *ring
}

type sample struct {
	flag                bool
	words               [2]uint16
	name                string
	list                []ring
	table               map[string]*ring
	only                map[int]int
	loop                *ring
	alias               *ring
	dynamic             any
	none, buffer, other []int
	noMap               map[int]int
	count               *int
	logger              *int `check:"-"`
}

func newSample() *sample {
	s := &sample{name: "a", only: map[int]int{7: 1}, list: []ring{{n: 1}}, loop: &ring{n: 2}, dynamic: &ring{n: 3}, logger: new(int)}
	s.table = map[string]*ring{"x": {n: 4}, "y": {n: 5}, "z": s.loop}
	s.buffer, s.other, s.count = make([]int, 1, 2), make([]int, 1, 2), new(1)
	s.loop.next, s.alias = s.loop, s.loop
	return s
}

var changes = map[string]func(*sample){
	"bool":           func(s *sample) { s.flag = true },
	"array":          func(s *sample) { s.words[1]++ },
	"string":         func(s *sample) { s.name = "b" },
	"slice element":  func(s *sample) { s.list[0].n++ },
	"slice length":   func(s *sample) { s.list = append(s.list, ring{}) },
	"map value":      func(s *sample) { s.table["x"].n++ },
	"map key":        func(s *sample) { delete(s.table, "y") },
	"map entry":      func(s *sample) { s.table["y"] = &ring{n: 6} },
	"only entry":     func(s *sample) { s.only[7]++ },
	"only key":       func(s *sample) { s.only[8] = s.only[7]; delete(s.only, 7) },
	"cycle":          func(s *sample) { s.loop.next.n++ },
	"sharing":        func(s *sample) { s.alias = &ring{n: 2, next: s.loop} },
	"interface":      func(s *sample) { s.dynamic.(*ring).n++ },
	"nil to empty":   func(s *sample) { s.none = []int{} },
	"nil to a map":   func(s *sample) { s.noMap = map[int]int{} },
	"capacity":       func(s *sample) { s.buffer = s.buffer[:1:1] },
	"spare element":  func(s *sample) { s.buffer[:cap(s.buffer)][cap(s.buffer)-1] = 7 },
	"shared storage": func(s *sample) { s.other = s.buffer },
	"inner pointer":  func(s *sample) { s.count = &s.list[0].n },
	"interface type": func(s *sample) { s.dynamic = ring{n: 3} },
}

func TestEveryChangeIsNoticedAndCanBeUndone(t *testing.T) {
	var mark snapshot.Mark
	scope := new(snapshot.Scope)
	keys := scope.NewEncoder()
	want := keys.Sum(newSample())
	for name, change := range changes {
		s := newSample()
		if mark.Set(scope, s); mark.Touched() || keys.Sum(s) != want {
			t.Fatalf("%s: it differs before any change", name)
		}
		if change(s); !mark.Touched() || keys.Sum(s) == want || keys.Difference(keys.Key(newSample()), s) == "" {
			t.Errorf("%s went unnoticed", name)
		}
		if mark.Undo(); mark.Touched() || keys.Key(s) != keys.Key(newSample()) {
			t.Errorf("%s was not undone", name)
		}
	}
}

func TestEveryChangeToACopyChangesItsKeyAndSparesTheOriginal(t *testing.T) {
	want := snapshot.Key(newSample())
	for name, change := range changes {
		original := newSample()
		duplicate := snapshot.Clone(new(snapshot.Scope), original)
		if snapshot.Key(duplicate) != want {
			t.Fatalf("%s: the copy differs before any change", name)
		}
		if change(duplicate); snapshot.Key(original) != want {
			t.Errorf("%s: the original changed", name)
		}
		if snapshot.Key(duplicate) == want && name != "capacity" { // a copy has none to spare
			t.Errorf("%s: the key did not change", name)
		}
	}
}

func TestATaggedFieldIsNoPartOfTheKey(t *testing.T) {
	if snapshot.Key(&sample{logger: new(int)}) != snapshot.Key(&sample{}) {
		t.Error("it was compared")
	}
}

func TestADifferenceIsNamedByItsField(t *testing.T) {
	keys := new(snapshot.Scope).NewEncoder()
	for change, want := range map[string]string{"bool": "sample.flag", "array": "sample.words", "map value": "sample.table.n", "interface": "sample.dynamic.n"} {
		s := newSample()
		changes[change](s)
		if got := keys.Difference(keys.Key(newSample()), s); got != want {
			t.Errorf("%s: got %q, want %q", change, got, want)
		}
	}
}

func TestValuesThatHoldThemselvesHaveKeysCopiesAndText(t *testing.T) {
	list, table := []any{nil}, map[int]any{}
	list[0], table[0] = list, table
	for _, v := range []any{list, table, newSample()} {
		if duplicate := snapshot.Clone(new(snapshot.Scope), v); snapshot.Key(duplicate) != snapshot.Key(v) || snapshot.Text(duplicate) != snapshot.Text(v) {
			t.Errorf("the copy of %s is %s", snapshot.Text(v), snapshot.Text(duplicate))
		}
	}
}

func TestTextTellsApartWhatFmtDoesNot(t *testing.T) {
	type ping int
	for want, v := range map[string]any{
		"plain": "plain", "ping(1)": ping(1), "[1 2]": []int{1, 2}, "nil": []int(nil), "boom": errors.New("boom"),
		"ring{n:1 next:&{n:2 next:nil}}": ring{1, &ring{n: 2}}, "&ring{n:1 next:nil}": &ring{n: 1}, "*snapshot_test.ring(nil)": (*ring)(nil),
	} {
		if got := snapshot.Text(v); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAFieldOfAnotherPackageCanBeIgnored(t *testing.T) {
	type stats struct{ calls, size int }
	type library struct{ stats *stats }
	key := func(calls, size int) string { return snapshot.Key(&library{&stats{calls, size}}) }
	if key(1, 0) == key(2, 0) {
		t.Fatal("the field does not count to begin with")
	}
	if err := snapshot.Ignore(reflect.TypeFor[library](), "stats.calls"); err != nil {
		t.Fatal(err)
	}
	if key(1, 0) != key(2, 0) || key(1, 0) == key(1, 1) {
		t.Error("want just that field ignored")
	}
	for _, path := range []string{"stats.renamed", "stats.size.deeper"} {
		if snapshot.Ignore(reflect.TypeFor[library](), path) == nil {
			t.Errorf("%s was accepted", path)
		}
	}
}

func TestAnIgnoredPathHidesNoOtherFieldOfItsType(t *testing.T) {
	type counter struct{ n int }
	type counters struct {
		plain   counter
		pointer *counter
		slice   []counter
		table   map[int]counter
	}
	type replica struct{ stats, round counters }
	with := func(n int) map[string]counters {
		return map[string]counters{
			"plain": {plain: counter{n}}, "pointer": {pointer: &counter{n}}, "slice": {slice: []counter{{n}}}, "table": {table: map[int]counter{0: {n}}},
		}
	}
	for field, one := range with(1) {
		if err := snapshot.Ignore(reflect.TypeFor[replica](), "stats."+field+".n"); err != nil {
			t.Fatal(err)
		}
		two := with(2)[field]
		for _, name := range []func(any) string{snapshot.Key, snapshot.Text} {
			if name([]*replica{{stats: one}}) != name([]*replica{{stats: two}}) {
				t.Errorf("stats.%s.n counts", field)
			}
			if name(replica{round: one}) == name(replica{round: two}) || name(one) == name(two) {
				t.Errorf("%s.n is ignored outside stats", field)
			}
		}
	}
}

func TestMemoryThatIsIgnoredOnOnlyOneOfItsPathsHasNoKey(t *testing.T) {
	type counter struct {
		n    int
		self *counter
	}
	type replica struct{ stats, round *counter }
	if err := snapshot.Ignore(reflect.TypeFor[replica](), "stats.n"); err != nil {
		t.Fatal(err)
	}
	c, scope := new(counter), new(snapshot.Scope)
	c.self = c
	scope.Learn(&replica{stats: c}, &replica{stats: c})
	c.n++
	keys := scope.NewEncoder()
	if keys.Key(&replica{stats: c}); keys.Problem != "" || scope.Changed() != "" {
		t.Errorf("a shared counter with one path has the problem %q, and the change %q", keys.Problem, scope.Changed())
	}
	if keys.Key(&replica{stats: c, round: c}); keys.Problem == "" {
		t.Error("round.n is left out in silence")
	}
}
