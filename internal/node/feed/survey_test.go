package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// oneVote is a cluster of one replica, which always shows a vote for the slot "payroll/7".
type oneVote struct {
	Cluster
	resolve func(slot string) (Listing, error)
}

func (oneVote) Map() *topology.Map {
	return &topology.Map{Nodes: []topology.Node{{ID: 1}}, Groups: [][]topology.Seat{{{}}}}
}
func (oneVote) Holders(uint32) []uint32                                       { return []uint32{1} }
func (oneVote) List(context.Context, uint32, string, string) (Listing, error) { return Listing{}, nil }
func (c oneVote) Resolve(_ context.Context, slot string) (Listing, error)     { return c.resolve(slot) }

func (c oneVote) start(t *testing.T) *Feed {
	m := mesh.New(t.Context(), topology.Node{ID: 1}, nil, nil)
	f := New(m, nil, c, prometheus.NewRegistry())
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the answers that are under way
	for topic, answer := range map[string][]byte{
		topicSubscribe: store.Bookmark{Lineage: 1}.Append(nil),
		topicNames:     (&excerpt{votes: []string{"payroll/7"}}).append(f.source.retired.appendAnswer(nil, 0)),
		topicRecords:   new(paxos.Record).Append(wire.AppendString(f.source.retired.appendAnswer(nil, 0), "payroll/7")),
	} {
		m.RPC.Handle(topic, func([]byte) ([]byte, error) { time.Sleep(time.Millisecond); return answer, nil })
	}
	return f
}

// watchUntil returns the updates up to the first that is wanted.
func watchUntil(t *testing.T, f *Feed, q Query, wanted func(Update) bool) (all []Update) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	updates, err := f.Watch(ctx, q)
	for u := range updates {
		if all = append(all, u); wanted(u) {
			return all
		}
	}
	t.Fatalf("the feed has ended, with the error %v", err)
	return nil
}

func TestAWatcherIsNotToldWhichSlotOfAnotherPrefixHoldsUpTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := oneVote{resolve: func(slot string) (Listing, error) { return Listing{}, fmt.Errorf("a read of %q is unavailable", slot) }}.start(t)
		defer f.leave(f.join("payroll/"))
		updates := watchUntil(t, f, Query{Prefix: "shard/", FromNow: true}, func(u Update) bool { return u.Waiting != "" })
		if why := updates[len(updates)-1].Waiting; strings.Contains(why, "payroll") {
			t.Errorf("the watcher of shard/ is told: %s", why)
		}
	})
}

func TestAVoteThatIsRetiredBeforeItIsReadLeavesAMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := oneVote{resolve: func(slot string) (found Listing, _ error) {
			found.Retired = found.Retired.With(seal.Marker{Span: seal.Slot(slot), Stage: seal.Retired})
			return found, nil
		}}.start(t)
		updates := watchUntil(t, f, Query{Prefix: "payroll/"}, func(u Update) bool { return !u.Complete.IsZero() })
		if !slices.ContainsFunc(updates, func(u Update) bool { return slices.Contains(u.Retired, seal.Slot("payroll/7")) }) {
			t.Errorf("the feed is complete with neither the decision nor its retirement: %+v", updates)
		}
	})
}

func TestAFeedFromNowGivesACursorBeforeAnyDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := oneVote{resolve: func(string) (Listing, error) { return Listing{}, nil }}.start(t)
		other := f.join("other/")
		defer f.leave(other)
		time.AfterFunc(time.Microsecond, func() { // the watcher takes its first point and a decision together
			other.hub.mu.Lock()
			defer other.hub.mu.Unlock()
			other.hub.send("shard/", &item{reached: new(point)})
			other.hub.send("shard/", &item{decisions: []replica.Entry{{Slot: "shard/1"}}})
		})
		updates := watchUntil(t, f, Query{Prefix: "shard/", FromNow: true}, func(u Update) bool { return len(u.Decisions) > 0 })
		if updates[0].Cursor == "" {
			t.Errorf("it begins with %+v", updates[0])
		}
	})
}

func TestACatchUpWaitsForSilentReplicasOnceAndNotForEachGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s survey
		five := replica.Epoch{}
		for i := range 5 {
			five[i].Holder = 1
		}
		scans := func(logEnded int) bool {
			group := &task{majority: 3, logEnded: logEnded}
			for seat := range 3 - logEnded {
				group.attested = append(group.attested, replica.Attestation{Seat: paxos.Seat(seat), Epoch: five})
			}
			s.planScans([]*task{group})
			return group.needsScan
		}
		if scans(1) {
			t.Error("it gives the silent replicas no time")
		}
		time.Sleep(scanPatience)
		if got := []bool{scans(1), scans(0), scans(1)}; !slices.Equal(got, []bool{true, false, true}) {
			t.Errorf("of three groups, of which only the second has enough logs, it scans %v", got)
		}
	})
}
