package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// namesSince reads in pages of three, and returns whether each slot was shown as decided.
func (n *node) namesSince(group uint32, since store.Bookmark) (names map[string]bool, err error) {
	names, shown := map[string]bool{}, 0
	for at, more := (store.Place{}), true; more && err == nil; more = at != (store.Place{}) {
		at, err = n.Group(group).NamesSince(since, at, func(slot string, decided bool) bool {
			names[slot], shown = decided, shown+1
			return shown%3 != 0
		})
	}
	return names, err
}

func TestABookmarkGivesExactlyTheVotesAndLaterDecisionsThroughCheckpointsAndCrashes(t *testing.T) {
	n, random := newNode(t), rand.New(rand.NewPCG(1, 1))
	votes, expected := [3]map[string]bool{{}, {}, {}}, map[store.Bookmark][3]map[string]bool{}
	for i := range 400 {
		switch group, e := random.Uint32N(3)*random.Uint32N(2), decision(i-random.IntN(5)+5); random.IntN(100) {
		case 0:
			n.crash().open()
		case 1:
			must(t, n.Checkpoint())
		case 2, 3, 4, 5, 6, 7:
			expected[n.Bookmark()] = [3]map[string]bool{maps.Clone(votes[0]), maps.Clone(votes[1]), maps.Clone(votes[2])}
		default:
			if n.record(group, e.Slot).Decided {
				continue
			}
			if delete(votes[group], e.Slot); random.IntN(2) == 0 {
				e, votes[group][e.Slot] = votesFor([]replica.Entry{e})[0], false
			}
			n.merge(group, e)
			for _, names := range expected {
				names[group][e.Slot] = e.Record.Decided
			}
		}
	}
	for bookmark, names := range expected {
		for group, want := range names {
			if got, err := n.namesSince(uint32(group), bookmark); err != nil || !maps.Equal(got, want) {
				t.Fatalf("group %d shows %v after %v, and %v; want %v", group, got, bookmark, err, want)
			}
		}
	}
}

func TestABookmarkIsRefusedOnceTheLogMayLackSomething(t *testing.T) {
	for what, happen := range map[string]func(n *node, rollBack func()){
		"a rollback": func(n *node, rollBack func()) { rollBack(); n.decide(20, 60) },
		"a shipment": func(n *node, _ func()) { must(t, n.Group(0).Discard()); n.ship(shipper(t), "") },
		"a lost file": func(n *node, _ func()) {
			n.decide(20, 60)
			must(t, n.crash().open().crash().disk.Remove(n.largest(".changes")))
			n.open()
		},
	} {
		n := newNode(t)
		old := n.backup()
		n.decide(0, 10)
		bookmark := n.Bookmark()
		happen(n, func() { n.swap(old).open() })
		if _, err := n.namesSince(0, bookmark); !errors.Is(err, store.ErrLogEnded) {
			t.Errorf("after %s: %v", what, err)
		}
	}
}

func TestAbandonedPromisesTakeNoRoomInTheManifest(t *testing.T) {
	const names, nameBytes = 2000, 500
	n := newNode(t)
	var promises []replica.Entry
	for i := range names {
		promises = append(promises, replica.Entry{Slot: fmt.Sprintf("%-*d", nameBytes, i), Record: paxos.Record{Promised: paxos.Ballot{Round: 1}}})
	}
	n.merge(0, promises...)
	n.crash().open().decide(0, 1)
	must(t, n.FlushTables())
	if size := len(n.readFile(n.largest("MANIFEST"))); size > names*nameBytes/2 {
		t.Errorf("after a restart, %d abandoned promises make a manifest of %d bytes", names, size)
	}
}
