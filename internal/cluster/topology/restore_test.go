package topology_test

import (
	"bytes"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestOnlyADecisionOpensAClusterThatWasMadeForARestore(t *testing.T) {
	sure := func(m *topology.Map, err error) *topology.Map {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	open, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 2)
	closed := sure(topology.Parse(sure(open, err).ForRestore().Marshal()))
	if !closed.Restore.Closed() || closed.SameCluster(open) || !closed.SameCluster(open.ForRestore()) {
		t.Error("a founding file without the line passes for one with it")
	}

	state := topology.Restore{Stage: topology.RestoreWhole, Source: "old", Loaded: "A B", Complete: "2027-01-08T14:46:53.093Z"}
	whole := sure(sure(closed.Follow(topology.Decision{Restore: state}.Marshal())).Follow(topology.Decision{HealAfter: topology.HealNever}.Marshal()))
	if got := sure(topology.Parse(whole.Marshal())).Restore; got != state || !got.Closed() {
		t.Errorf("the map has %#v, want %#v", got, state)
	}
	if _, err := topology.Parse(bytes.Replace(whole.Marshal(), []byte("stage: whole"), []byte("stage: opened"), 1)); err == nil {
		t.Error("an edit has opened it")
	}
	if state.CheckNext(topology.Restore{Stage: topology.RestoreLoading, Source: "other"}) == nil {
		t.Error("it takes the backup of a second cluster")
	}
	if got := sure(whole.Recovered(9, []string{"a"}, nil)).Restore; got != (topology.Restore{Stage: topology.RestoreAwaited, Source: "old", Recovery: topology.RecoveryClosed}) {
		t.Errorf("a recovery, which may lose slots, leaves %#v", got)
	}
}
