package host

import (
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
)

// The tables of a shipment (copying/shipment.go) reach the disk here, by the rules of replica/ingest.go.

// awaitsTables reports whether the replica should pass by the decisions that it is told of. One of them would be enough
// to make the rest of the names no empty range. It will find them in its source's change log.
func (g *group) awaitsTables() bool { return g.replica.TakesTables() && g.copying.ExpectsTables() }

var errNotIngested = errors.New("the replica may not ingest the table")

// Ingest implements copying.Owner.
func (g *group) Ingest(table *store.Table, count uint64) error {
	g.host.flusher.ingesting.Lock()
	defer g.host.flusher.ingesting.Unlock()
	g.ingesting.Lock()
	defer g.ingesting.Unlock()
	if !g.enter() {
		return errNotIngested
	}
	last := ""
	if g.disk.Count() != count {
		last = table.First // a late page has brought some slot, which may be any
	}
	allowed := g.replica.BeginIngest(table.Table, last)
	if g.mu.Unlock(); !allowed {
		return errNotIngested
	}

	err := table.Ingest()
	if err != nil && !errors.Is(err, store.ErrFull) && !errors.Is(err, store.ErrBadPiece) {
		g.host.fail(err) // the table may be on the disk or not, so the replica must stay as it is
		return err
	}
	if !g.enterWithNoRecordInMemory() {
		return errNotIngested
	}
	defer g.mu.Unlock()
	if err != nil {
		g.replica.AbandonIngest()
		return err
	}
	g.replica.EndIngest(table.Table)
	g.host.flusher.enqueue(g) // for the cursor
	g.host.flusher.Wake()
	return nil
}

// enterWithNoRecordInMemory waits out the look-ups in progress. One that began before a table was ingested would say that
// its slot is new.
func (g *group) enterWithNoRecordInMemory() bool {
	for g.enter() {
		if g.memory.forget() {
			return true
		}
		g.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	return false
}

// answerPiece reads the next piece of another node's shipment.
func (n *machine) answerPiece(to, question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	g, after := n.replicas.group(r.Uint32()), replica.Cursor(r.Text())
	var has seal.Digest
	if r.Len() > 0 {
		has = seal.Digest(r.Text())
	}
	if r.Finish() != nil || !g.enter() {
		return nil, ErrNoReplica
	}
	recovering := g.replica.Recovering() // and so sends nothing at all
	if g.mu.Unlock(); recovering {
		return nil, ErrNoReplica
	}
	return g.copying.Ship(to, after, has)
}
