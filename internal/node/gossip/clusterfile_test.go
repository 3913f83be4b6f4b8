package gossip

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestAFoundingFileWithoutAChecksumIsComparedWithTheStoredOne(t *testing.T) {
	const stored = `format: 3
cluster: "000102030405060708090a0b0c0d0e0f"
version: 0
nodes:
  - {id: 1, name: "a", address: "a:7400", zone: "east"}
  - {id: 2, name: "b", address: "b:7400", zone: "west"}
  - {id: 3, name: "c", address: "c:7400", zone: "north"}
groups: 1
placement:
  0: ["a", "b", "c"]
`
	for _, edit := range []struct {
		from, to string
		allowed  bool
	}{{"a:7400", "moved:7400", true}, {"north", "east", false}, {"nodes:", "heal_after: \"off\"\nnodes:", false}} {
		file, err := topology.Parse([]byte(strings.Replace(stored, edit.from, edit.to, 1)))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := New(mesh.New(t.Context(), file.Nodes[0], nil, slog.New(slog.DiscardHandler)), file, nil).Recall([]byte(stored), "/data"); (err == nil) != edit.allowed {
			t.Errorf("with %q: %v", edit.to, err)
		}
	}
}
