package model_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/model"
)

func TestAScenarioIsKnownByItsName(t *testing.T) {
	want := model.Scenario{Replicas: 5, Proposers: 3, Crashes: 2, DiskLosses: 1, Move: true}
	if got, err := model.Parse(want.System().Name); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, name := range []string{"", "replicas=4 proposers=1", "replicas=3 proposers=4", "replicas=3 proposers=1 move=1", "raft"} {
		if _, err := model.Parse(name); err == nil {
			t.Errorf("%q was accepted", name)
		}
	}
}

// Each of these has a node without proof count a disk that was put back, which no stamp can prevent.
func TestPutBackIsRefusedWhereTheProofIsMissing(t *testing.T) {
	for _, settings := range []string{"put-back=2 with-memory introductions", "put-back=1 all-emptied", "put-back=1 move", "put-back=1 move crossing introductions"} {
		if _, err := model.Parse("replicas=5 proposers=1 " + settings); err == nil {
			t.Errorf("%q was accepted", settings)
		}
	}
}

func TestTheFirstProposerIsTheHomeOfTheSlot(t *testing.T) {
	for _, size := range []int{3, 5} {
		first := model.Scenario{Replicas: size, Proposers: 1}.System().Start().Enabled()[0]
		slot := strings.Fields(first.Action)[1]
		if home := new(paxos.Homes).Home(slot, size); int(home) != first.Node {
			t.Errorf("of %d: node %d would %s, but the home is %d", size, first.Node, first.Action, home)
		}
	}
}

func TestWentBackIsRefusedWhereTheHomeCannotDecideFirst(t *testing.T) {
	const base = "replicas=3 proposers=2 put-back=2 went-back prompt stand-ins=2"
	if _, err := model.Parse(base); err != nil {
		t.Fatal(err)
	}
	for _, setting := range []string{"home-away", "floor", "conflict"} {
		if _, err := model.Parse(base + " " + setting); err == nil {
			t.Errorf("%q was accepted", setting)
		}
	}
}

func TestTheBoundsNameEverySetting(t *testing.T) {
	least := model.Scenario{Replicas: 3, Proposers: 1}
	bounds := least.System().Bounds
	named := strings.FieldsFunc(strings.Join(bounds, " "), func(r rune) bool { return r == ' ' || r == ',' })
	for _, setting := range least.Settings() {
		if !slices.Contains(named, setting.Name) && !slices.Contains([]string{"proposers", "slots"}, setting.Name) {
			t.Errorf("the bounds do not say that %s is left out:\n%s", setting.Name, strings.Join(bounds, "\n"))
		}
	}
}
