package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

const (
	// spareAfter is how long a majority has to send its excerpts before the
	// other replicas are asked as well.
	spareAfter = 250 * time.Millisecond
	// maxResolving bounds the reads that one listing has in flight.
	maxResolving = 64
)

// Listing is the start of a Range.
type Listing struct {
	Decisions []replica.Entry // in order; a record may be Conflicted
	// Next is the After from which to go on, or empty at the end of the Range.
	Next string
}

// List returns the first decisions in a range. It leaves out none that a client
// was told before the call (see replica.Attestation), and fails rather than risk that.
func (rd *RecordReader) List(ctx context.Context, r Range) (Listing, error) {
	excerpts, err := rd.gather(ctx, r)
	if err != nil {
		return Listing{}, err
	}
	entries, next := mergeExcerpts(excerpts)
	entries = slices.DeleteFunc(entries, func(e replica.Entry) bool { return topology.CheckName(e.Slot) != nil }) // no client's

	resolving, ctx := errgroup.WithContext(ctx)
	resolving.SetLimit(maxResolving)
	for i := range entries {
		if e := &entries[i]; !e.Record.Decided && e.Record.HasVote() {
			resolving.Go(func() error { return rd.resolve(ctx, e) })
		}
	}
	if err := resolving.Wait(); err != nil {
		return Listing{}, err
	}
	return Listing{slices.DeleteFunc(entries, func(e replica.Entry) bool { return !e.Record.Decided }), next}, nil
}

// gather returns excerpts of the range from a majority of its group. It asks no
// more replicas than that unless some fail or are slow.
func (rd *RecordReader) gather(ctx context.Context, r Range) ([]excerpt, error) {
	unasked := rd.byNearness(rd.holders(r.Group))
	replies, pending := make(chan reply, len(unasked)), 0
	ask := func(count int) {
		for ; count > 0 && len(unasked) > 0; count-- {
			go func(to uint32) { replies <- rd.excerptAt(ctx, to, r) }(unasked[0])
			unasked, pending = unasked[1:], pending+1
		}
	}
	var excerpts []excerpt
	var attestations []replica.Attestation
	var failures strings.Builder
	ask(paxos.Majority(len(rd.node.Map().Groups[r.Group])))
	for slow := time.After(spareAfter); pending > 0; {
		select {
		case <-slow:
			ask(len(unasked))
		case got := <-replies:
			if pending--; got.err != nil {
				fmt.Fprintf(&failures, "; node %s: %v", rd.nameOf(got.from), got.err)
			} else {
				excerpts, attestations = append(excerpts, got.excerpt), append(attestations, got.attestation)
			}
			if replica.Conclusive(attestations) {
				return excerpts, nil
			}
			if got.err != nil || pending == 0 {
				ask(1)
			}
		}
	}
	return nil, fmt.Errorf("group %d has no majority of voting replicas in reach%s", r.Group, &failures)
}

// reply is one replica's excerpt, or why there is none.
type reply struct {
	excerpt
	from uint32
	err  error
}

func (rd *RecordReader) excerptAt(ctx context.Context, holder uint32, r Range) reply {
	answer, err := rd.node.Inquiries.Ask(ctx, holder, topicExcerpt, r.encode())
	e, malformed := decodeExcerpt(answer)
	return reply{e, holder, cmp.Or(err, malformed)}
}

// mergeExcerpts returns the slots up to next, which is as far as every
// excerpt goes, each with the sum of its records.
func mergeExcerpts(excerpts []excerpt) (merged []replica.Entry, next string) {
	var all []replica.Entry
	for _, e := range excerpts {
		all = append(all, e.entries...)
		if e.more && (next == "" || all[len(all)-1].Slot < next) {
			next = all[len(all)-1].Slot
		}
	}
	slices.SortFunc(all, func(a, b replica.Entry) int { return strings.Compare(a.Slot, b.Slot) })
	for _, e := range all {
		switch last := len(merged) - 1; {
		case last >= 0 && merged[last].Slot == e.Slot:
			merged[last].Record = merged[last].Record.Merge(e.Record)
		case next == "" || e.Slot <= next:
			merged = append(merged, e)
		}
	}
	return merged, next
}

// resolve finds out whether a slot with a vote is decided, and if so fills in the
// decision. A read tells the first, and leaves a replica that knows the second.
func (rd *RecordReader) resolve(ctx context.Context, e *replica.Entry) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if decided, err := rd.node.Decided(ctx, e.Slot); !decided {
		return err
	}
	for _, id := range rd.byNearness(rd.holders(rd.node.Map().Locate(e.Slot).Group)) {
		if _, record, err := decodeHolding(rd.node.Inquiries.Ask(ctx, id, topicRecord, []byte(e.Slot))); err == nil && record.Decided {
			e.Record = record
			return nil
		}
	}
	return fmt.Errorf("the replica that knew the decision of %q has gone", e.Slot)
}
