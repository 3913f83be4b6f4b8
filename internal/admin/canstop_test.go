package admin_test

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
)

func TestAWordNamesANodeBeforeAZone(t *testing.T) {
	view := admin.Overview{Nodes: []admin.Node{{Name: "east", Zone: "west"}, {Name: "b", Zone: "east"}, {Name: "a", Zone: "west"}, {Name: "c"}}}
	for _, c := range []struct{ words, want []string }{
		{[]string{"east"}, []string{"east"}},
		{[]string{"@east"}, []string{"b"}},
		{[]string{"west", "a", "c"}, []string{"a", "c", "east"}},
		{[]string{"a", "north"}, nil},
		{[]string{"@"}, nil},
	} {
		if got, err := view.Resolve(c.words); !slices.Equal(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%q stands for %q (%v), want %q", c.words, got, err, c.want)
		}
	}
}
