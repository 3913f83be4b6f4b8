package client

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func newMapText(t *testing.T) string {
	var nodes []topology.Node
	for i := range 5 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("n", i), Address: fmt.Sprintf("host%d:7400", i)})
	}
	m, _, err := topology.New(nodes, topology.DefaultGroups)
	if err != nil {
		t.Fatal(err)
	}
	return string(m.Marshal())
}

func TestAMapThatManyClientsGetAtOnceIsParsedOnce(t *testing.T) {
	var cache mapCache
	var wg sync.WaitGroup
	text, got := newMapText(t), make([]*topology.Map, 100)
	for i := range got {
		wg.Go(func() { got[i], _ = cache.parse(strings.Clone(text)) })
	}
	wg.Wait()
	for i, m := range got {
		if m == nil || m != got[0] {
			t.Fatalf("client %d has the map at %p, and the first has that at %p", i, m, got[0])
		}
	}
}

func TestAClientGetsOnlyTheMapThatItsOwnNodeSent(t *testing.T) {
	var cache mapCache
	text := newMapText(t)
	for _, host := range []string{"elsewhere", "host0", "elsewhere"} { // of one cluster, and one version
		m, err := cache.parse(strings.Replace(text, "host0", host, 1))
		if err != nil || m.Nodes[0].Address != host+":7400" {
			t.Fatalf("a map that names %s gave %+v, %v", host, m, err)
		}
	}
	if m, err := cache.parse(text[:len(text)/2]); err == nil {
		t.Errorf("half a map gave %+v", m)
	}
}

func TestAProcessKeepsOnlyTheMapsThatWereUsedLast(t *testing.T) {
	var cache mapCache
	busy, idle := newMapText(t), newMapText(t)
	busyMap, _ := cache.parse(busy)
	idleMap, _ := cache.parse(idle)
	for range 2 * keptMaps {
		if _, err := cache.parse(newMapText(t)); err != nil {
			t.Fatal(err)
		}
		if again, _ := cache.parse(busy); again != busyMap || len(cache.kept) > keptMaps {
			t.Fatalf("with %d maps kept, the one in use was parsed again: %v", len(cache.kept), again != busyMap)
		}
	}
	if again, _ := cache.parse(idle); again == idleMap || again.Cluster != idleMap.Cluster {
		t.Errorf("the map that nobody used is still kept, or has become another: %v", again.Cluster)
	}
}
