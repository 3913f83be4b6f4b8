package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Retiring a span of names. A deleted record looks like a slot that nobody has proposed, and a rival could win that
// again. So a marker takes the place of the records, under three rules:
//
//  1. The marker is durable before any record is deleted. The store may delete only what a flushed Batch has retired.
//  2. A replica with the marker answers Gone to whatever it is asked about such a slot, and stores nothing more for it.
//     To Paxos it is an acceptor that has stopped for ever, which is always safe.
//  3. Whatever stands for a disk's records carries the marker: every page, every table, and a recovery. So a replica
//     that has copied a source holds either the source's votes, or the marker that replaced them.
//
// Say that a and b have decided x and deleted it, and c was away. A rival at c needs a or b, and hears Gone. If b loses
// its disk, it has to copy a before it votes, and so has the marker again.
//
// No rule here needs the span to be sealed. But until a majority is, a replica without the marker may say Undecided.

// Retire forgets a span for good. The caller seals the span in the whole group first. A sweep attests the marker.
func (r *Replica) Retire(span seal.Span) { r.mark(seal.Marker{Span: span, Stage: seal.Retired}) }

// gone reports whether the slot is retired.
func (r *Replica) gone(slot string) bool {
	return r.markers != nil && r.markers.Retired().Stage(slot) == seal.Retired
}

// endRetired answers the requests that wait for slots which are now retired.
func (r *Replica) endRetired() {
	for _, slot := range slices.Sorted(slices.Values(r.questions.Slots())) {
		if r.gone(slot) {
			r.close(slot, Retired, paxos.Proposal{})
		}
	}
}

// CompletePage is for a caller that reads a page's records later than the replica made the page. It must be called
// after that read, and adds the markers under which records may have been deleted meanwhile.
func (r *Replica) CompletePage(page *PullReply) {
	if !page.End {
		page.Markers = page.Markers.WithoutSealed() // only the last page needs those
	}
	if retired := r.markers.Retired(); retired.Digest() != page.retired {
		page.Markers = page.Markers.Merge(retired)
	}
}
