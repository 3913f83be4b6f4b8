package stamps_test

import (
	"reflect"
	"testing"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
)

type node struct {
	*stamps.Keeper
	id uint32
}

var nonce uint32

func start(id uint32, disk uint64) node { return node{stamps.Start(stamps.Book{}.Renewed(disk)), id} }

func (n node) from(book stamps.Book) node { return node{stamps.Start(book), n.id} }

func (n node) hears(other node) stamps.Finding { return n.Hear(other.id, other.Book().Greeting(n.id)) }

func (n node) save() {
	nonce++
	next, _ := n.Next([]uint32{1, 2, 3}, nonce)
	n.Saved(next)
}

// run lets two nodes exchange stamps for a while.
func run(a, b node) {
	for range 5 {
		a.hears(b)
		a.save()
		b.hears(a)
		b.save()
	}
}

func expect(t *testing.T, a, b node, atA, atB stamps.Finding) {
	t.Helper()
	if gotB, gotA := b.hears(a), a.hears(b); gotA != atA || gotB != atB {
		t.Errorf("the first node finds %v and the second %v, want %v and %v", gotA, gotB, atA, atB)
	}
}

func TestADiskThatWasPutBackCannotOutrunItsWitness(t *testing.T) {
	a, b, c := start(1, 10), start(2, 20), start(3, 30)
	run(a, b)
	snapshot := a.Book()
	run(a, b)
	a = a.from(snapshot)
	for range 10 {
		run(a, c)
	}
	expect(t, a, b.from(b.Book()), stamps.Disproved, stamps.Stale)
}

func TestASnapshotOfMemoryCannotRepeatAStamp(t *testing.T) {
	a, b := start(1, 10), start(2, 20)
	run(a, b)
	resumed := a.from(a.Book())
	for _, n := range []node{a, resumed} {
		n.hears(b)
		n.save()
	}
	b.hears(a)
	b.save()
	expect(t, resumed, b, stamps.Disproved, stamps.Stale)
}

func TestNoLateGreetingOrLostSaveDisprovesAnHonestDisk(t *testing.T) {
	a, b := start(1, 10), start(2, 20)
	var sent []stamps.Greeting
	for range 3 {
		run(a, b)
		a.hears(b)
		a.Next([]uint32{2}, 1<<20) // the power fails before this is saved
		a, sent = a.from(a.Book()), append(sent, b.Book().Greeting(a.id))
	}
	for _, late := range sent {
		if a.Hear(b.id, late) == stamps.Disproved {
			t.Errorf("%+v disproves an honest disk", late)
		}
	}
	expect(t, a, b, stamps.Sound, stamps.Sound)
}

func TestStampsCountOnlyAgainstTheDiskThatGaveThem(t *testing.T) {
	a, b := start(1, 10), start(2, 20)
	run(a, b)
	snapshot := a.Book()
	run(a, b)
	for _, other := range []node{start(1, 11), a.from(snapshot.Renewed(12))} {
		expect(t, other, b, stamps.Sound, stamps.Sound)
		run(other, b)
	}
	expect(t, a, b, stamps.Sound, stamps.Sound)
	expect(t, a.from(snapshot), b, stamps.Disproved, stamps.Stale)
}

func TestABookThatIsRenewedKeepsItsProof(t *testing.T) {
	a, b := start(1, 10), start(2, 20)
	snapshot := a.Book()
	run(a, b)
	r := wire.NewReader(b.Book().Append(nil))
	stored := stamps.ReadBook(&r)
	if r.Finish() != nil || !reflect.DeepEqual(stored, b.Book()) {
		t.Fatalf("%+v is read as %+v", b.Book(), stored)
	}
	expect(t, a.from(snapshot), b.from(stored.Renewed(21)), stamps.Disproved, stamps.Stale)
}

func TestProofOutlastsAnyNumberOfAttemptsToGoBack(t *testing.T) {
	b := start(2, 20)
	for disk := range uint64(10) {
		run(start(1, 100+disk), b)
	}
	a := start(1, 10)
	run(a, b)
	snapshot := a.Book()
	run(a, b)
	for attempt := range uint64(20) {
		expect(t, a.from(snapshot), b, stamps.Disproved, stamps.Stale)
		run(a.from(snapshot.Renewed(200+attempt)), b)
	}
}

func TestANewDiskIsRememberedBesideManyThatServedLonger(t *testing.T) {
	b := start(2, 20)
	for disk := range uint64(10) {
		for a := start(1, 100+disk); a.Book().Greeting(b.id).Given.Number < 50; {
			run(a, b)
		}
	}
	a := start(1, 10)
	snapshot := a.Book()
	run(a, b)
	run(start(1, 11), b)
	run(start(1, 12), b)
	expect(t, a.from(snapshot), b, stamps.Disproved, stamps.Stale)
}
