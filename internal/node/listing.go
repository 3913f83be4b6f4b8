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
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// spareAfter is how long the first majority has to send its excerpts, before the request is hedged to the
	// other replicas.
	spareAfter = 250 * time.Millisecond
	// maxResolving bounds the reads that one listing has in flight.
	maxResolving = 64
)

// Listing is the start of a Range.
type Listing struct {
	Decisions []replica.Entry // in order; a record may be Conflicted
	// Next is the After from which to go on, or empty at the end of the Range.
	Next string
	// Retired covers every decision up to Next that is left out. It may also cover names outside the Range.
	Retired *seal.Markers
	// HalfRetired has the spans of [stream.HalfRetiredAbove], which may hold decisions both listed and left out.
	HalfRetired []stream.Span
}

// List returns the first decisions in a range. It leaves out none that a client
// was told before the call (see replica.Attestation) unless that is retired, and fails rather than risk that.
func (rd *RecordReader) List(ctx context.Context, r Range) (Listing, error) {
	return rd.list(ctx, r, func(slot string) bool { return topology.CheckStored(slot) == nil })
}

// list is List for the slots that are wanted, which may be the cluster's own.
func (rd *RecordReader) list(ctx context.Context, r Range, wanted func(slot string) bool) (Listing, error) {
	excerpts, err := rd.gather(r.Group, func(holder uint32) excerptReply { return rd.excerptAt(ctx, holder, r) })
	if err != nil {
		return Listing{}, err
	}
	entries, next := mergeExcerpts(excerpts)
	var retired *seal.Markers
	for _, e := range excerpts {
		retired = retired.Merge(e.retired)
	}
	entries = slices.DeleteFunc(entries, func(e replica.Entry) bool { return !wanted(e.Slot) || retired.Stage(e.Slot) == seal.Retired })

	overtaken, err := rd.resolveAll(ctx, entries)
	if err != nil {
		return Listing{}, err
	}
	entries = slices.DeleteFunc(entries, func(e replica.Entry) bool { return !e.Record.Decided })
	return Listing{entries, next, retired.Retired().Merge(overtaken), stream.SpansOf(retired.Since(retired.Retired()))}, nil
}

// resolveAll resolves each entry that has only a vote. It returns the slots that a retirement has overtaken.
func (rd *RecordReader) resolveAll(ctx context.Context, entries []replica.Entry) (*seal.Markers, error) {
	overtaken := make([]seal.Marker, len(entries))
	resolving, unfailed := errgroup.WithContext(ctx) // questions to the slower replicas may still read ctx
	resolving.SetLimit(maxResolving)
	for i := range entries {
		if e := &entries[i]; !e.Record.Decided && e.Record.HasVote() {
			resolving.Go(func() error {
				gone, err := rd.resolve(unfailed, e)
				if gone {
					overtaken[i] = seal.Marker{Span: seal.Slot(e.Slot), Stage: seal.Retired}
				}
				return err
			})
		}
	}
	err := resolving.Wait()
	return (*seal.Markers)(nil).With(overtaken...), err
}

// gather returns excerpts from a majority of a group. It asks no
// more replicas than that unless some fail or are slow.
func (rd *RecordReader) gather(group uint32, excerptAt func(holder uint32) excerptReply) ([]excerpt, error) {
	unasked := rd.byNearness(rd.holders(group))
	replies, pending := make(chan excerptReply, len(unasked)), 0
	ask := func(count int) {
		for ; count > 0 && len(unasked) > 0; count-- {
			go func(to uint32) { replies <- excerptAt(to) }(unasked[0])
			unasked, pending = unasked[1:], pending+1
		}
	}
	excerpts, attestations := map[seal.Digest][]excerpt{}, map[seal.Digest][]replica.Attestation{}
	var failures strings.Builder
	ask(paxos.Majority(len(rd.node.Map().Groups[group])))
	for slow := time.After(spareAfter); pending > 0; {
		select {
		case <-slow:
			ask(len(unasked))
		case got := <-replies:
			if pending--; got.err != nil {
				fmt.Fprintf(&failures, "; node %s: %v", rd.nameOf(got.from), got.err)
			} else {
				excerpts[got.kind], attestations[got.kind] = append(excerpts[got.kind], got.excerpt), append(attestations[got.kind], got.attestation)
			}
			if replica.Conclusive(attestations[got.kind]) {
				return excerpts[got.kind], nil
			}
			if got.err != nil || pending == 0 {
				ask(1)
			}
		}
	}
	if len(excerpts) > 1 {
		return nil, fmt.Errorf("a retirement is under way in group %d%s", group, &failures)
	}
	return nil, fmt.Errorf("group %d has no majority of voting replicas in reach%s", group, &failures)
}

// excerptReply is one replica's excerpt, or why there is none.
type excerptReply struct {
	excerpt
	from uint32
	err  error
	// kind, if set, is what the replica has retired. A majority must then be of one kind.
	kind seal.Digest
}

func (rd *RecordReader) excerptAt(ctx context.Context, holder uint32, r Range) excerptReply {
	answer, err := rd.node.mesh.RPC.Ask(ctx, holder, topicExcerpt, r.encode())
	e, malformed := decodeExcerpt(answer)
	return excerptReply{excerpt: e, from: holder, err: cmp.Or(err, malformed)}
}

// mergeExcerpts returns the slots up to next, which is as far as every
// excerpt goes, each with the sum of its records.
func mergeExcerpts(excerpts []excerpt) (merged []replica.Entry, next string) {
	total := 0
	for _, e := range excerpts {
		total += len(e.entries)
	}
	all := make([]*replica.Entry, 0, total) // pointers, since a sort would spend its time on copying entries
	for _, e := range excerpts {
		for i := range e.entries {
			all = append(all, &e.entries[i])
		}
		merged = slices.Grow(merged, len(e.entries))
		if e.more && (next == "" || all[len(all)-1].Slot < next) {
			next = all[len(all)-1].Slot
		}
	}
	slices.SortFunc(all, func(a, b *replica.Entry) int { return strings.Compare(a.Slot, b.Slot) })
	for _, e := range all {
		switch last := len(merged) - 1; {
		case last >= 0 && merged[last].Slot == e.Slot:
			merged[last].Record = merged[last].Record.Merge(e.Record)
		case next == "" || e.Slot <= next:
			merged = append(merged, *e)
		}
	}
	return merged, next
}

// resolve finds out whether a slot that has a vote is decided, and if so fills in the decision. A read finds out,
// and finishes the round if need be. It returns only the value, so the whole record is then fetched from a
// replica.
func (rd *RecordReader) resolve(ctx context.Context, e *replica.Entry) (retired bool, _ error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	switch result := rd.node.Do(ctx, Request{Slot: e.Slot}); result.Outcome {
	case Unavailable, Overloaded:
		return false, fmt.Errorf("a read of %q is %s: %s", e.Slot, result.Outcome, result.Reason)
	case Undecided, Sealed, Retired:
		return result.Outcome == Retired, nil
	case Decided, Conflict, Won, Lost:
	}
	for _, id := range rd.byNearness(rd.holders(rd.node.Map().Locate(e.Slot).Group)) {
		if h := decodeHolding(rd.node.mesh.RPC.Ask(ctx, id, topicRecord, []byte(e.Slot))); h.Err == nil && h.Record.Decided {
			e.Record = h.Record
			return false, nil
		} else if h.Err == nil && h.Stage == seal.Retired {
			return true, nil
		}
	}
	return false, fmt.Errorf("the replica that knew the decision of %q has gone", e.Slot)
}

const (
	topicExcerpt = "excerpt"
	// An excerpt ends once its entries reach either of these, or its markers the second.
	excerptEntries = 1000
	excerptBytes   = 256 << 10
)

// Range names the slots of a group that have a prefix and sort after a slot.
type Range struct {
	Group         uint32
	Prefix, After string
	// Limit, unless zero, is how many records are enough. It spares the replicas a whole excerpt for a short page.
	Limit uint32
}

func (r Range) encode() []byte {
	b := wire.AppendString(wire.AppendString(wire.AppendUint(nil, uint64(r.Group)), r.Prefix), r.After)
	return wire.AppendUint(b, uint64(r.Limit))
}

// excerpt is the first records in a Range, from one replica's disk.
type excerpt struct {
	attestation replica.Attestation
	entries     []replica.Entry
	more        bool
	retired     *seal.Markers // that cover the records which are left out; half-retired spans are only Sealed
	plainText   bool          // only in an answer to topicPlainText
	sorted      []byte        // only in an answer to topicSorted, in place of entries
}

func (rd *RecordReader) answerExcerpt(question []byte) ([]byte, error) {
	return rd.excerptOf(question, func(r Range, visit func(replica.Entry) bool) (replica.Attestation, error) {
		return rd.node.replicas.Scan(r.Group, r.Prefix, r.After, visit)
	})
}

// retiredIn returns the markers that may have hidden records from a scan of a range, which has ended before the name
// upTo, or else at the range's end. A cluster may hold thousands of others.
func (rd *RecordReader) retiredIn(r Range, upTo string) (found *seal.Markers, _ error) {
	markers, err := rd.node.replicas.Markers(r.Group)
	meeting := stream.RetiredAround(r.Prefix, markers)
	for m := range markers.Retired().All {
		part, some := stream.Span{Span: m.Span}.Under(r.Prefix)
		if names, _ := part.Range(); some && (names.To == "" || names.To > r.After) && (upTo == "" || names.From < upTo) {
			meeting = append(meeting, seal.Marker{Span: part.Span, Stage: seal.Retired})
		}
	}
	found = stream.SetOf(stream.HalfRetiredAbove(r.Prefix, markers), seal.Sealed)
	if rd.node.Map().Level < topology.StrictLevel { // an asker of release 0.2.0 would pass them on uncut
		found = found.Since(markers.Retired())
	}
	return found.With(meeting...), err
}

// lastAmongRetired returns the name with which an excerpt must end so that it has few enough markers, or "" if there is no need.
func (rd *RecordReader) lastAmongRetired(r Range) (last string) {
	markers, _ := rd.node.replicas.Markers(r.Group) // the scan fails too
	if markers.Retired().Len() < excerptBytes>>10 {
		return ""
	}
	size := 0
	for m := range markers.Retired().All {
		if names, _ := m.Span.Range(); names.From > r.After && strings.HasPrefix(m.Span.Prefix, r.Prefix) {
			if size += stream.SizeOf(m.Span); size > excerptBytes {
				return last
			}
			last = names.From
		}
	}
	return ""
}

// excerptOf encodes the first entries that scan finds in an encoded Range.
func (rd *RecordReader) excerptOf(question []byte, scan func(Range, func(replica.Entry) bool) (replica.Attestation, error)) ([]byte, error) {
	r := wire.NewReader(question)
	asked := Range{Group: r.Uint32(), Prefix: r.Text(), After: r.Text(), Limit: r.Uint32()}
	if err := r.Finish(); err != nil {
		return nil, err
	}

	var entries []byte
	limit := min(cmp.Or(uint64(asked.Limit), excerptEntries), excerptEntries)
	count, more, upTo := uint64(0), false, ""
	last, reached := rd.lastAmongRetired(asked), ""
	add := func(e replica.Entry) {
		entries, reached = e.Record.Append(wire.AppendString(entries, e.Slot)), e.Slot
		count++
	}
	attestation, err := scan(asked, func(e replica.Entry) bool {
		if last != "" && e.Slot > last {
			return false
		} else if more = count == limit || len(entries) >= excerptBytes; more {
			upTo = e.Slot
		} else {
			add(e)
		}
		return !more
	})
	if err != nil {
		return nil, err
	}
	if last != "" && !more {
		if more, upTo = true, last+"\x00"; reached != last {
			add(replica.Entry{Slot: last}) // an excerpt goes as far as its last entry, and this one says that nothing is held there
		}
	}
	retired, err := rd.retiredIn(asked, upTo) // after the scan, which a retirement may overtake
	return append(wire.AppendUint(retired.Append(wire.AppendBool(attestation.Append(nil), more)), count), entries...), err
}

func decodeExcerpt(b []byte) (excerpt, error) {
	r := wire.NewReader(b)
	e := excerpt{attestation: replica.ReadAttestation(&r), more: r.Bool(), retired: seal.ReadMarkers(&r)}
	count := r.Count()
	e.entries = make([]replica.Entry, 0, min(uint64(count), excerptEntries))
	for range count {
		e.entries = append(e.entries, replica.Entry{Slot: r.Text(), Record: paxos.ReadRecord(&r)})
	}
	if e.more && len(e.entries) == 0 {
		r.Fail()
	}
	return e, r.Finish()
}
