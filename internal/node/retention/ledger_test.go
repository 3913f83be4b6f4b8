package retention

import (
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestARecoveryEndsTheTrimsThatWereUnderWay(t *testing.T) {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	retiring := func(span seal.Span) Pending {
		return Pending{Order: Order{Span: stream.Span{Span: span}, Retire: true}}
	}
	orders := []Pending{retiring(seal.Prefix("old/")), retiring(seal.Before("c\x1fb", "c\x1fb0000000000000009"))}
	for cluster, want := range map[string]int{layout.Cluster.String(): 2, "an earlier one": 1} {
		k := &Coordinator{maps: gossip.New(mesh.New(t.Context(), layout.Nodes[0], nil, nil), layout, nil)}
		err := k.learn(encode(Ledger{Version: 1, Cluster: cluster, UnderWay: orders}))
		if got := k.known().UnderWay; err != nil || len(got) != want || got[0].Order != orders[0].Order {
			t.Errorf("of the ledger of %s it goes on with %v: %v", cluster, got, err)
		}
	}
}
