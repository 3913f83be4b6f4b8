package markers_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/markers"
)

func TestSharedSetsKeepTheirOwnMarkers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var plain, shared [8]*seal.Markers
	for step := range 4000 {
		i, name := random.IntN(len(plain)), fmt.Sprintf("%o", random.IntN(200))
		m := seal.Marker{Span: []seal.Span{seal.Prefix(name), seal.Slot(name)}[random.IntN(2)], Stage: seal.Stage(1 + random.IntN(3))}
		plain[i], shared[i] = plain[i].With(m), markers.Shared(shared[i].With(m), shared[i])
		for _, pair := range [][2]*seal.Markers{{shared[i], plain[i]}, {shared[i].Closed(), plain[i].Closed()}, {shared[i].Retired(), plain[i].Retired()}} {
			if got, want := pair[0], pair[1]; got.Digest() != want.Digest() || !slices.Equal(got.List(), want.List()) {
				t.Fatalf("step %d: got %v, want %v", step, got.List(), want.List())
			}
		}
		if step%100 == 0 {
			plain[i], shared[i] = nil, nil
			runtime.GC()
		}
	}
}

func TestGroupsThatDifferShareTheirCommonMarkersAfterARestart(t *testing.T) {
	const replicas, orders = 200, 1000
	var common *seal.Markers
	for i := range orders {
		common = common.With(seal.Marker{Span: seal.Prefix(fmt.Sprint("day/", i, "/")), Stage: seal.Sealed + seal.Stage(i%2)})
	}
	var groups []markers.Group
	for id := range uint32(replicas) {
		all := common.With(seal.Marker{Span: seal.Slot(fmt.Sprint("day/", id)), Stage: seal.Retired})
		groups = append(groups, markers.Group{ID: id, All: all, Deleted: all.Retired()})
	}
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	decoded, err := markers.Decode(markers.Encode(groups))
	if each := (live() - before) / orders; each > 2000 {
		t.Errorf("each order holds %d bytes in %d replicas", each, replicas)
	}
	same := func(a, b markers.Group) bool { return slices.Equal(a.All.List(), b.All.List()) }
	if err != nil || !slices.EqualFunc(decoded, groups, same) {
		t.Errorf("the markers have changed: %v", err)
	}
}
