package retention

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestTheProgressOfARestoreIsReadInAPageForEachGroup(t *testing.T) {
	notes, pages := map[string]string{}, 0
	k := &Coordinator{maps: gossip.New(mesh.New(t.Context(), topology.Node{ID: 1}, nil, nil), new(topology.Map), nil)}
	k.slots.Decide = func(_ context.Context, slot string, value []byte) ([]byte, error) {
		notes[slot] = string(value)
		return value, nil
	}
	k.slots.List = func(_ context.Context, _ uint32, prefix, after string) (page Listing, _ error) {
		pages++
		for _, slot := range slices.Sorted(maps.Keys(notes)) {
			if strings.HasPrefix(slot, prefix) && slot > after && len(page.Decisions) < 3 {
				page.Decisions, page.Next = append(page.Decisions, replica.Entry{Slot: slot, Record: paxos.Record{Decided: true, Proposal: paxos.Proposal{Value: notes[slot]}}}), slot
			}
		}
		return page, nil
	}
	want := map[uint32]Loaded{}
	for group := range uint32(12) {
		for count := range 50 {
			if want[group] = (Loaded{"t", group, count, false}); group == 3 || group == 4 && count < 5 { // as release 0.4.0 noted it
				notes[fmt.Sprintf("%s%d/%020d/false", k.loadedPrefix("t"), group, count)] = string(encode(want[group]))
			} else if err := k.NoteLoaded(t.Context(), want[group]); err != nil {
				t.Fatal(err)
			}
		}
	}
	want[1] = Loaded{"t", 1, 49, true}
	if err := k.NoteLoaded(t.Context(), want[1]); err != nil {
		t.Fatal(err)
	}
	if got, err := k.Loaded(t.Context(), "t"); err != nil || !maps.Equal(got, want) || pages > 12+50/3+2 {
		t.Errorf("after %d pages: %v, %v", pages, got, err)
	}
}
