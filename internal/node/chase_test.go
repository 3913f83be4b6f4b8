package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestARebootedNodeOutrunsABusyGroupFarAway(t *testing.T) {
	heavy.Skip(t)
	onLongWires(t, 3, 1, 50*time.Millisecond, func(t *testing.T, w *wired) {
		defer w.offer(100, 12*time.Second, []int{0, 1}, values(40_000))()
		time.Sleep(time.Second)
		w.stop(2)
		w.reboot(2)
		time.Sleep(time.Second)
		w.start(2)
		time.Sleep(9 * time.Second)
		if err := w.members[2].Replicas().Ready(); err != nil {
			t.Error(err)
		}
	})
}

// The group writes over 3 MB in each round trip of node 2, which is more than the widest page.
func TestARebootedNodeOutrunsAGroupThatFillsSeveralPagesInARoundTrip(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.cards[2].delay.Store(int64(300 * time.Millisecond))
		defer w.offer(200, 12*time.Second, []int{0, 1}, values(64_000))()
		time.Sleep(time.Second)
		w.stop(2)
		w.reboot(2)
		time.Sleep(time.Second)
		w.start(2)
		time.Sleep(9 * time.Second)
		if err := w.members[2].Replicas().Ready(); err != nil {
			t.Error(err)
		}
	})
}

func TestAFormerHolderErasesWhatIsRetiredWhileItKeepsAGroup(t *testing.T) {
	t.Parallel()
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		for _, slot := range []string{"card/1", "other/1"} {
			w.expect(0, propose(slot, "k", "value of "+slot), node.Won, "value of "+slot)
		}
		time.Sleep(time.Second)
		w.stop(4)
		added := w.newNode()
		w.changeUntil(1, topology.Change{Add: added}, begun)
		w.members[5].file = w.members[1].Map()
		w.start(5)
		enrol := topology.Step{Step: moves.Step{Kind: moves.Enrol, Seat: 0, Node: 6}}
		w.eventually(func() error {
			return w.members[1].Maps().Propose(t.Context(), w.members[1].Map(), topology.Decision{Steps: []topology.Step{enrol}})
		})
		former := int(w.layout.Groups[0][0].Node - 1)
		w.hasSeats(1, former, false)
		w.carry(1, orderFor("card/", true))
		time.Sleep(time.Minute)
		disk := w.members[former].fs
		if retired, kept := filesWith(disk, "/data", "value of card/1"), filesWith(disk, "/data", "value of other/1"); len(retired) > 0 || len(kept) == 0 {
			t.Errorf("the retired value is in %v, and the other in %v", retired, kept)
		}
	})
}

func TestAFounderCannotLeaveAGroupThatHasNotFormed(t *testing.T) {
	c := newCluster(t, 10, 2)
	missing := c.layout.Groups[1][0].Node
	var started []int
	for _, i := range c.all() {
		if i != int(missing-1) {
			started = append(started, i)
		}
	}
	c.start(started...)
	c.eventually(func() error {
		change := topology.Change{Remove: c.layout.Nodes[missing-1].Name, DryRun: true}
		_, err := c.members[c.layout.Groups[0][0].Node-1].Members().Change(t.Context(), change, func() {})
		if !errors.Is(err, topology.ErrMistaken) || !strings.Contains(err.Error(), "cannot form without") {
			return fmt.Errorf("the removal gets: %w", err)
		}
		return nil
	})
}

func TestAnEmptyNodeCatchesUpThoughTheMarkersOutgrowAMessage(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.decide(0, "kept/", 50)
		for i := range 100 { // which make every part of a pull's digest differ until the last page
			w.advance(fmt.Sprint("sealed/", i, "/"), seal.Sealed, 0, 1)
		}
		w.stop(2)
		var retired []seal.Marker
		for i := range 9000 {
			prefix := fmt.Sprintf("%05d/%0490d/", i, 0)
			retired = append(retired, seal.Marker{Span: seal.Before(prefix, prefix+"m"), Stage: seal.Retired})
		}
		for _, m := range w.members[:2] {
			m.Replicas().Retire(0, retired)
		}
		w.setDisk(2, pebblefs.NewMem())
		w.start(2)
		w.ready(2)
		w.eventually(func() error {
			if markers, err := w.members[2].Replicas().Markers(0); markers.Len() != 100+len(retired) || len(markers.Append(nil)) < 8<<20 {
				return fmt.Errorf("it has %d markers (%w)", markers.Len(), err)
			}
			return nil
		})
		w.challenge(2, "kept/", 50)
	})
}
