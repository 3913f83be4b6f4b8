package snapshot_test

import (
	"reflect"
	"testing"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

type ring struct {
	n    int
	next *ring
}

type sample struct {
	flag    bool
	words   [2]uint16
	name    string
	list    []ring
	table   map[string]*ring
	only    map[int]int
	loop    *ring
	alias   *ring
	dynamic any
	logger  *int `check:"-"`
}

func newSample() *sample {
	s := &sample{name: "a", only: map[int]int{7: 1}, list: []ring{{n: 1}}, loop: &ring{n: 2}, dynamic: &ring{n: 3}, logger: new(int)}
	s.table = map[string]*ring{"x": {n: 4}, "y": {n: 5}, "z": s.loop}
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
	"interface type": func(s *sample) { s.dynamic = ring{n: 3} },
}

func TestEveryChangeIsNoticedAndCanBeUndone(t *testing.T) {
	var mark snapshot.Mark
	want := snapshot.Fingerprint(newSample())
	for name, change := range changes {
		s := newSample()
		if !mark.Set(s) || mark.Touched() || snapshot.Fingerprint(s) != want {
			t.Fatalf("%s: it differs before any change", name)
		}
		if change(s); !mark.Touched() || snapshot.Fingerprint(s) == want {
			t.Errorf("%s went unnoticed", name)
		}
		if mark.Undo(); mark.Touched() || snapshot.Key(s) != snapshot.Key(newSample()) {
			t.Errorf("%s was not undone", name)
		}
	}
	if mark.Set(&struct{ tick func() }{func() {}}) {
		t.Error("it claims to see behind a func")
	}
}

func TestEveryChangeToACopyChangesItsKeyAndSparesTheOriginal(t *testing.T) {
	want := snapshot.Key(newSample())
	for name, change := range changes {
		original := newSample()
		duplicate, ok := snapshot.Clone(original)
		if !ok || snapshot.Key(duplicate) != want {
			t.Fatalf("%s: the copy differs before any change", name)
		}
		change(duplicate)
		if snapshot.Key(duplicate) == want || snapshot.Sum(duplicate) == snapshot.Sum(original) {
			t.Errorf("%s: the key did not change", name)
		}
		if snapshot.Key(original) != want {
			t.Errorf("%s: the original changed", name)
		}
	}
}

func TestKeyIgnoresWhatCarriesNoMeaning(t *testing.T) {
	empty := &sample{list: make([]ring, 0, 8), table: map[string]*ring{}, logger: new(int)}
	if snapshot.Key(empty) != snapshot.Key(&sample{}) || snapshot.Fingerprint(empty) != snapshot.Fingerprint(&sample{}) {
		t.Error("empty differs from nil, or a tagged field was compared")
	}
}

func TestAClosureCannotBeCloned(t *testing.T) {
	if _, ok := snapshot.Clone(&struct{ tick func() }{func() {}}); ok {
		t.Error("Clone claims to have copied a func")
	}
}

func TestAPointerToAFieldFollowsItsCopy(t *testing.T) {
	type machine struct {
		id   int
		disk ring
		seen *ring
	}
	original := &machine{id: 1}
	original.seen = &original.disk
	if duplicate, ok := snapshot.Clone(original); !ok || duplicate.seen != &duplicate.disk {
		t.Error("the copy does not point to its own field")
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
