package host

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

// A node stays a witness while its store hangs or is full. It holds the stamps that it hears in memory and in its
// evidence.ProofFiles. After a restart it shows those even before its store opens, and then takes them into its book.

// witnessWithoutDisk holds what the node hears while its disk is full or hangs, until ctx ends.
func (h *host) witnessWithoutDisk(ctx context.Context) {
	for i, file := range h.node.cfg.Store.ProofFiles() { // each by itself, since one may be on the disk that hangs
		h.tasks.Go(func() { h.keepProof(ctx, file, h.stamps.toKeep[i]) })
	}
	for sleep.For(ctx, stampInterval/2) {
		if h.full() || h.flusher.running() > stampInterval {
			h.stamps.mu.Lock()
			h.stamps.holdInMemory()
			h.stamps.mu.Unlock()
		}
	}
}

// holdInMemory has the node hold the stamps that it has heard, though it cannot store them. It needs b.mu.
//
// Its peers then give it further ones. It gives no stamp itself, so rule 1 holds, and no honest disk is disproved.
// If it loses these stamps, it holds what it would have held without them.
func (b *stampBook) holdInMemory() {
	book, news := b.keeper.Next(nil, 0)
	if !news {
		return
	}
	b.keeper.Saved(book)
	b.unsaved = true
	b.greetings.Store(&greetings{of: book.Greeting})
	var held []evidence.HeldStamp
	for _, peer := range b.peers {
		theirs := book.Greeting(peer)
		for _, stamp := range slices.Backward(theirs.Held[:]) {
			if stamp.Number > 0 {
				held = append(held, evidence.HeldStamp{Peer: peer, Stamp: stamp})
			}
		}
	}
	b.keep(held)
}

// keep has each file's stamps replaced. It needs b.mu.
func (b *stampBook) keep(held []evidence.HeldStamp) {
	for _, next := range b.toKeep {
		select {
		case <-next:
		default:
		}
		next <- held
	}
}

func (h *host) keepProof(ctx context.Context, file evidence.ProofFile, next <-chan []evidence.HeldStamp) {
	for warned := false; ctx.Err() == nil || len(next) > 0; {
		select {
		case <-ctx.Done():
		case held := <-next:
			if err := file.Write(held); err != nil && len(held) > 0 && !warned {
				warned = true
				h.node.Log.Warn("cannot keep the other nodes' stamps outside the store", "error", err)
			}
		}
	}
}

// showKeptProof reads the files, before the store opens. Until then the node's greetings have their stamps, and name no disk of its own.
func (n *machine) showKeptProof() (held []evidence.HeldStamp) {
	for _, file := range n.cfg.Store.ProofFiles() {
		if held = append(held, file.Read()...); len(held) == 0 {
			continue
		}
		keeper := stamps.Start(stamps.Book{}.Renewed(1))
		hearAgain(keeper, held)
		book, _ := keeper.Next(nil, 0)
		n.gate.kept.Store(&greetings{of: func(peer uint32) stamps.Greeting { return stamps.Greeting{Held: book.Greeting(peer).Held} }})
	}
	return held
}

func hearAgain(keeper *stamps.Keeper, held []evidence.HeldStamp) {
	for _, h := range held {
		keeper.Hear(h.Peer, stamps.Greeting{Given: h.Stamp})
	}
}
