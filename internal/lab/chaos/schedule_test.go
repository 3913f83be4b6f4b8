package chaos

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestASeedAlwaysGivesTheSameSchedule(t *testing.T) {
	one, again, other := Seeded(1, time.Minute, 100), Seeded(1, time.Minute, 100), Seeded(2, time.Minute, 100)
	if !reflect.DeepEqual(one, again) || reflect.DeepEqual(one.Faults, other.Faults) {
		t.Error("a schedule must depend on its seed, and on nothing else")
	}
}

func TestALongRunPlaysEveryEpisode(t *testing.T) {
	played := strings.Fields(Seeded(1, time.Hour, 100).Why)
	for _, e := range episodes {
		if !slices.Contains(played, e.name) {
			t.Errorf("%s was never drawn", e.name)
		}
	}
}

// A schedule that lost three disks would blame Verdict for the impossible.
func TestSchedulesStayWithinWhatIsSurvivable(t *testing.T) {
	for seed := range uint64(300) {
		w := Seeded(seed, 3*time.Minute, 100)
		if err := w.Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		state, lost := local.Healthy(w.Nodes, w.Faults), map[int]bool{}
		for _, f := range w.Faults {
			for _, node := range f.Nodes.Numbers {
				switch f.Do {
				case "wipe", "restore", "truncate", "corrupt", "rot":
					if lost[node] = true; len(lost) > 2 || state[node].Process != local.Down {
						t.Fatalf("seed %d: %s at %v, with %v lost and %v", seed, describe(f), f.At(), lost, state[node])
					}
				case "await":
					delete(lost, node)
				}
			}
			state = state.After(f)
		}
		well := local.Healthy(len(state), nil)[0]
		unwell := func(node int) bool { return lost[node] || !reflect.DeepEqual(state[node], well) }
		if members := state.Members(); len(members) != 5 || slices.ContainsFunc(members, unwell) {
			t.Fatalf("seed %d ends with %v, and %v lost", seed, state, lost)
		}
	}
}
