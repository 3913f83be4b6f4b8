package admin_test

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/admintest"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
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

// A drained node still finishes a move. So n4 would end the vote of n3, and then park.
func TestANewHolderCannotBeDrainedWithAnotherNodeThatItsGroupWouldNeed(t *testing.T) {
	c := admintest.New(t, 3, 1)
	c.Map = replacingN3(t, c.Map)
	c.Reports[4] = admin.NodeReport{Status: diagnosis.Status{Replicas: []diagnosis.ReplicaStatus{{Term: 1, State: diagnosis.Behind, Unclaimed: true}}}}
	view := c.Overview()
	for other, want := range map[string]bool{"n1": false, "n3": true, "n4": true} {
		if outage := view.Without([]string{other, "n4"}); outage.CanStop != want {
			t.Error(outage.Advice())
		}
	}
}
