package server_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/store"
)

func TestNothingOfAChainIsProposedWhileANodeMaySendItToAnotherGroup(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	layout := a.cfg.Node.Map
	founding, err := topology.Parse([]byte(strings.NewReplacer("format: 6", "format: 3", layout.ChecksumLine(), "").Replace(string(layout.Marshal()))))
	must(t, err)
	a.cfg.Node.Map = founding
	old := *founding
	old.Level, old.Version = topology.ChainLevel-1, 1
	s, err := store.Open(store.Options{Dir: a.cfg.Node.Dir, CounterDir: a.cfg.Node.CounterDir, Logger: a.cfg.Node.Logger, Cluster: old.Cluster, Node: 1, NodeName: "a"})
	must(t, err)
	must(t, errors.Join(s.SetMeta(host.StoredMap, old.Marshal()), s.Close()))
	a.start() // alone, so the level cannot rise
	eventually(t, "it has its map", func() bool { return a.askInHTTP1("POST", "/v1/import", "[]").StatusCode == http.StatusOK })
	a.askInHTTP1("POST", "/v1/chains/c", "v").has("there are no chains yet")
	a.askInHTTP1("POST", "/v1/leaders/c?holder=me&lease=1s", "").has("there are no elections yet")
	a.askInHTTP1("POST", "/v1/claims", `{"owner": "me", "names": ["c"]}`).has("there are no claims yet")
	a.askInHTTP1("POST", "/v1/import", `[{"slot": "c\u001fc", "value": "v", "key": "chain"}]`).has("of a claim")
	a.askInHTTP1("POST", "/v1/import", `[{"slot": "c\u001fk`+strings.Repeat("0", 32)+`", "value": "v", "key": "chain"}]`).has("is one of a chain")
}

func TestNoOrderRetiresOneSlotOfAChainOrAnElection(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.askInHTTP1("POST", "/v1/chains/c", "v").has(`"number":1`)
	a.elect("POST", "c?holder=me&lease=1h").has(`"term":1`)
	for _, slot := range []string{"c%1Fb0000000000000001", "c%1Ft%1Fb0000000000000001", "c%1Fk" + strings.Repeat("0", 32)} {
		a.order("/v1/books/retire?name="+slot, "").has("one slot of a chain or an election")
	}
	b.get("/v1/chains/c").has(`"value":"v"`)
	b.elect("GET", "c").is(200, standing(1, true, "me"))
}
