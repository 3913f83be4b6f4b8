// Package stamps lets a node's peers prove that its disk was put back to an earlier moment. Like package replica it is a
// pure state machine, which the server and the model checker both drive. It has one [Keeper] for each node, whatever its groups.
//
// A node numbers the stamps that it gives to each peer, and the peer stores the latest. Every message travels behind a
// [Greeting], which has the sender's last stamp for the receiver, and those of the receiver that the sender holds.
//
//  1. A stamp is durable at its owner before any greeting shows it.
//  2. A node gives a peer the next stamp only after that peer has shown that it holds the last one.
//  3. A node that is shown a stamp of its own disk which it does not remember is disproved. It stops, and starts again as behind.
//  4. A node ignores a message whose greeting lacks a stamp that it holds.
//  5. A disk that is known to be behind takes a new id, and stamps of different ids are never compared.
//
// Why no honest disk is disproved. By rule 1, a disk that keeps what it has synced remembers the last stamp that it gave, and
// every earlier one has a lesser number. So no greeting disproves it, however late that comes. Only rule 3 condemns a disk.
// Rule 4 may meet a late greeting of an honest node, and then only loses a message.
//
// Why proof is never lost. Say that d holds stamp 9 of a, and a is put back to when it had given d stamp 7. By rule 2, a stays at 7
// however long it runs without d, and whomever else it meets. If it had already heard that d holds 7, as a snapshot of its memory may have, it
// can give a second stamp 8. That has another nonce than the first, and d never stores it, so a gets no further.
// By rule 4, d counts nothing that a says, and by rule 3, a counts nothing that d says. So no quorum that either of them counts has both,
// until a has admitted that it is behind. Neither a vouch nor --trust-disk can overrule that: see replica/catchup.go.
//
// Why proof does no harm later. By rule 5, a peer that returns after a has caught up cannot condemn it again. Nor do the
// stamps of a disk that was emptied, or of another machine, count against the node's present disk: replica/fence.go covers those.
//
// No third node passes stamps on, since rule 2 needs the word of the peer that holds them. Nodes that hold no proof against
// each other see an honest past, and may act on it until one that has proof is in reach. A third node that holds none may even count both a and d.
package stamps

import (
	"cmp"
	"slices"
)

// Stamp marks a moment in the life of a disk.
type Stamp struct {
	// Disk is never zero in a stamp that was given.
	Disk uint64
	// Number counts the stamps that the disk has given to one peer.
	Number uint64
	// Nonce tells two stamps of one number apart.
	Nonce uint32
}

// lacks reports whether a disk whose last stamp is s has forgotten the other one.
func (s Stamp) lacks(other Stamp) bool {
	return other.Disk == s.Disk && other.Number >= s.Number && other != s
}

// Greeting is what one node's disk remembers of another node.
type Greeting struct {
	// Given is the last stamp for that node. Before the first, it only names the disk.
	Given Stamp
	// Held has the last stamps from some of that node's disks, the most recent first. A node may return to an earlier disk, as after a
	// start without its volume. Each such start has a new id, and so has each attempt to go back to a snapshot. So that those
	// cannot push the proof out, the disks that have given the most stamps are kept beside the latest.
	Held [latestDisks + longestDisks]Stamp
}

const latestDisks, longestDisks = 3, 3

func (g *Greeting) disproves(last Stamp) bool { return slices.ContainsFunc(g.Held[:], last.lacks) }

// hold keeps a stamp, unless it is no later than one that is held.
func (g *Greeting) hold(s Stamp) {
	i := slices.IndexFunc(g.Held[:], func(held Stamp) bool { return held.Disk == s.Disk })
	if s.Number == 0 || i >= 0 && g.Held[i].Number >= s.Number {
		return
	}
	if i < 0 {
		older := g.Held[latestDisks-1:]
		briefest := slices.MinFunc(older, func(a, b Stamp) int { return cmp.Compare(a.Number, b.Number) })
		i = latestDisks - 1 + slices.Index(older, briefest)
	}
	copy(g.Held[1:], g.Held[:i])
	g.Held[0] = s
}

// Book is what a node stores. It is never changed once made.
type Book struct {
	disk uint64
	// pages are sorted. None is ever dropped: even a node that has been removed may show the stamp that it holds.
	pages []page
}

type page struct {
	peer uint32
	Greeting
}

// Renewed returns the book for a disk that is new, or known to be behind: rule 5. The stamps that it holds are still proof.
func (b Book) Renewed(disk uint64) Book {
	b = Book{disk, slices.Clone(b.pages)}
	for i := range b.pages {
		b.pages[i].Given = Stamp{Disk: disk}
	}
	return b
}

func find(pages []page, peer uint32) (int, bool) {
	return slices.BinarySearchFunc(pages, peer, func(p page, peer uint32) int { return cmp.Compare(p.peer, peer) })
}

// Greeting returns the one for a peer.
func (b Book) Greeting(peer uint32) Greeting {
	if i, ok := find(b.pages, peer); ok {
		return b.pages[i].Greeting
	}
	return Greeting{Given: Stamp{Disk: b.disk}}
}

// Keeper is a node's book, and what it has heard since that was saved. It is not safe for concurrent use.
type Keeper struct {
	saved Book
	// heard has, for some peers, the stamps that are to be held. Given is the node's own last stamp, once the peer is ready for the next.
	heard []page
}

// Start returns the keeper of a book that is durable, or has just been Renewed.
func Start(saved Book) *Keeper { return &Keeper{saved: saved} }

// Book returns the book from which greetings are taken. It is durable: rule 1.
func (k *Keeper) Book() Book { return k.saved }

// Finding is what a greeting shows.
type Finding uint8

const (
	// Sound means that the messages behind the greeting count.
	Sound Finding = iota
	// Stale means that they must be ignored: rule 4.
	Stale
	// Disproved means that this node's own disk was put back: rule 3.
	Disproved
)

// Hear takes in a peer's greeting. It must come before any message that travels behind that.
func (k *Keeper) Hear(peer uint32, theirs Greeting) Finding {
	ours := k.saved.Greeting(peer)
	if theirs.disproves(ours.Given) {
		return Disproved
	}
	if ours.disproves(theirs.Given) {
		return Stale
	}
	i, ok := find(k.heard, peer)
	if !ok {
		k.heard = slices.Insert(k.heard, i, page{peer: peer})
	}
	if k.heard[i].hold(theirs.Given); ours.Given.Number == 0 || slices.Contains(theirs.Held[:], ours.Given) {
		k.heard[i].Given = ours.Given
	}
	return Sound
}

// Next returns the book to save next, and whether it has any news. It has a new stamp for each of the wanted peers that is ready
// for one. The nonce must differ from that of any other call, even one that a snapshot of memory has undone.
func (k *Keeper) Next(wanted []uint32, nonce uint32) (next Book, news bool) {
	next = Book{k.saved.disk, slices.Clone(k.saved.pages)}
	for _, heard := range k.heard {
		was := k.saved.Greeting(heard.peer)
		now := was
		for _, stamp := range slices.Backward(heard.Held[:]) {
			now.hold(stamp)
		}
		if heard.Given == was.Given && slices.Contains(wanted, heard.peer) {
			now.Given.Number, now.Given.Nonce = was.Given.Number+1, nonce
		}
		if now == was {
			continue
		}
		i, ok := find(next.pages, heard.peer)
		if !ok {
			next.pages = slices.Insert(next.pages, i, page{peer: heard.peer})
		}
		next.pages[i].Greeting, news = now, true
	}
	return next, news
}

// Saved reports that the last result of Next is durable.
func (k *Keeper) Saved(next Book) { k.saved = next }
