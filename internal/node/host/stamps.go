package host

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// A node's part in proving that a disk was put back. The rules are in package stamps. Greetings go through the links' peer.Gate,
// and the book is saved with a flush that the replicas need anyway, or by itself on an idle node.

const (
	// stampInterval is the longest time from the start of one saving of the book to the next, however long that one took.
	// A peer holds proof against a snapshot within about three of these.
	stampInterval = time.Second
	// stampsRipe is from when a flush takes the book along. So a node with any load needs no commit for the book alone.
	stampsRipe = stampInterval * 3 / 4
)

var errDisproved = errors.New("this node's disk was put back to an earlier moment")

// gate is the node's peer.Gate.
type gate struct {
	// passing is held for reading while messages are delivered. So a replica gets none that its own store's book has not judged.
	passing sync.RWMutex
	// book is that of the store which was open last. Without one the node has no replica, and lets everything pass.
	book atomic.Pointer[stampBook]
	// kept, unless it is nil, is shown while there is no book: see witness.go.
	kept atomic.Pointer[greetings]
	// proof is why the store must next open as behind, if it must. Only the goroutine that opens the store uses it.
	proof string
}

// Gate returns what the node's network must ask before it delivers any message.
func (rs *Replicas) Gate() peer.Gate {
	if rs.node.cfg.Unstamped {
		return nil
	}
	return &rs.node.gate
}

// stampBook is the stamps of one opening of the store.
type stampBook struct {
	host      *host
	greetings atomic.Pointer[greetings]
	disproved atomic.Pointer[error]

	mu      sync.Mutex
	keeper  *stamps.Keeper
	unsaved bool     // it holds stamps that the store lacks
	peers   []uint32 // whose stamps it may hold, in order
	// toKeep has the next content of each of the node's evidence.ProofFiles.
	toKeep []chan []evidence.HeldStamp

	// Only the flusher uses these: when the book was last taken to be saved, and whether it has been saved since the store opened.
	taken   time.Time
	written bool
}

// greetings is a book whose given stamps are durable, and the encoded greeting for each peer that has been given one from it.
type greetings struct {
	of      func(peer uint32) stamps.Greeting
	encoded sync.Map
}

func newStampBook(h *host, kept []evidence.HeldStamp) (*stampBook, error) {
	book, err := h.store.Stamps(cmp.Or(uint64(h.diskID), rand.Uint64()|1))
	b := &stampBook{host: h, keeper: stamps.Start(book)}
	b.greetings.Store(&greetings{of: book.Greeting})
	for range h.node.cfg.Store.ProofFiles() {
		b.toKeep = append(b.toKeep, make(chan []evidence.HeldStamp, 1))
	}
	for _, held := range kept {
		b.notePeer(held.Peer)
	}
	hearAgain(b.keeper, kept)
	b.holdInMemory()
	return b, err
}

// notePeer needs b.mu.
func (b *stampBook) notePeer(peer uint32) {
	if i, known := slices.BinarySearch(b.peers, peer); !known {
		b.peers = slices.Insert(b.peers, i, peer)
	}
}

// use must come before any replica of the book's store starts.
func (g *gate) use(b *stampBook) {
	g.passing.Lock()
	defer g.passing.Unlock()
	g.book.Store(b)
}

// Greeting implements peer.Gate.
func (g *gate) Greeting(to uint32) string {
	if b := g.book.Load(); b != nil {
		return b.greetings.Load().to(to)
	}
	if kept := g.kept.Load(); kept != nil {
		return kept.to(to)
	}
	return ""
}

func (all *greetings) to(to uint32) string {
	encoded, ok := all.encoded.Load(to)
	if !ok {
		encoded = string(all.of(to).Append(nil))
		all.encoded.Store(to, encoded)
	}
	return encoded.(string)
}

// Pass implements peer.Gate.
func (g *gate) Pass(from *peer.Visitor, deliver func()) {
	g.passing.RLock()
	defer g.passing.RUnlock()
	if b := g.book.Load(); b == nil || b.admits(from) {
		deliver()
	}
}

// admission is what a book has made of a connection's last greeting.
type admission struct {
	book     *stampBook
	greeting string
	disk     uint64
	admitted bool
}

// admits reports whether a connection's messages count. A node whose greeting is missing, or names no disk, has no open store.
//
// A connection that was admitted stays so while it names the same disk. The other lane may have overtaken it, but
// no snapshot can go on with a connection that has carried more since.
func (b *stampBook) admits(from *peer.Visitor) bool {
	last, _ := from.Notes.(admission)
	if last.book != b || last.greeting != from.Greeting {
		now := admission{book: b, greeting: from.Greeting, admitted: true}
		if from.Greeting != "" {
			r := wire.NewReader([]byte(from.Greeting))
			theirs := stamps.ReadGreeting(&r)
			now.disk = theirs.Given.Disk
			now.admitted = r.Finish() == nil && (b.hear(from.Node, theirs) || last.book == b && last.admitted && last.disk == now.disk)
		}
		if n := b.host.node; !now.admitted && b.disproved.Load() == nil && (last.admitted || last.book != b) {
			n.Log.Warn("ignoring a node whose disk seems to have been put back, until it has taken that in", "peer", n.NameOf(from.Node))
		}
		from.Notes, last = now, now
	}
	return last.admitted && b.disproved.Load() == nil
}

// hear reports whether a greeting is sound. If it disproves this node's disk, the host stops.
func (b *stampBook) hear(from uint32, theirs stamps.Greeting) bool {
	b.mu.Lock()
	b.notePeer(from)
	finding := b.keeper.Hear(from, theirs)
	b.mu.Unlock()
	if finding == stamps.Disproved {
		err := fmt.Errorf("%w: %s remembers a later one", errDisproved, b.host.node.NameOf(from))
		if b.disproved.CompareAndSwap(nil, &err) {
			b.host.fail(err)
		}
	}
	return finding == stamps.Sound
}

// next returns the book that a flush is to save, or nil. The first flush always saves it, so that a new id is durable before any replica has caught up.
func (b *stampBook) next() *stamps.Book {
	if b.written && time.Since(b.taken) < stampsRipe {
		return nil
	}
	return b.latest()
}

// timeLeft returns how long the book can still wait for a flush.
func (b *stampBook) timeLeft() time.Duration { return time.Until(b.taken.Add(stampInterval)) }

// latest returns the book to save now, or nil if it has no news.
func (b *stampBook) latest() *stamps.Book {
	now := time.Now()
	b.taken = now
	neighbours := b.host.node.Neighbours()
	b.mu.Lock()
	defer b.mu.Unlock()
	// A process that is resumed from a snapshot draws the same random numbers again, but seldom in the same nanosecond.
	if book, news := b.keeper.Next(neighbours, rand.Uint32()^uint32(now.Nanosecond())); news || b.unsaved || !b.written {
		return &book
	}
	return nil
}

// saved takes the result of next or latest, once that is durable.
func (b *stampBook) saved(book *stamps.Book) {
	if book == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.keeper.Saved(*book)
	b.greetings.Store(&greetings{of: book.Greeting})
	inFiles := b.unsaved
	if b.unsaved = false; inFiles {
		b.holdInMemory() // those that came while the book was being written
	}
	if !b.unsaved && (inFiles || !b.written) {
		b.keep(nil) // which at first gives the files their room
	}
	b.written = true
}

// heedProof prepares the next opening of a store that was disproved. Its replicas must have stopped. What they have
// said must not go out behind the greetings of that opening, which the peers will admit.
func (n *machine) heedProof() {
	b := n.gate.book.Load()
	if b == nil || b.disproved.Load() == nil {
		return
	}
	reason := (*b.disproved.Load()).Error()
	n.Log.Error(reason + ". It may have forgotten votes, so it catches up before it votes again, whatever --trust-disk or a vouch says. " +
		"If too few sound disks are left for that, 'verdict status' says what to do")
	n.gate.proof = reason
	n.Outbox.AwaitBatches()
	<-n.Started
	n.Peers.Retract()
	n.gate.use(nil)
}
