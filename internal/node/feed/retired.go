package feed

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/markersets"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// retirements is the retired spans that a node knows of. A replica has the marker before it deletes a record, so every
// answer about records bears the markers as they were afterwards. A watcher is given them before its next cursor.
type retirements struct {
	sets *markersets.Sets

	mu      sync.Mutex
	all     *seal.Markers            // half-retired spans are only Sealed, and those that a wider seal covers only Closed
	strict  *seal.Markers            // all, without the names that a loose span may have left to some groups
	version uint64                   // of all; random, and 0 while there are none
	merged  map[uint32]*seal.Markers // the latest of each of this node's replicas, by group
	heard   map[uint32]uint64        // the latest version of each other node
}

func (rs *retirements) get() *seal.Markers {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.all
}

// everywhere returns the retirements that every group has, or will have.
func (rs *retirements) everywhere() *seal.Markers {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.strict
}

func (rs *retirements) add(more *seal.Markers) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.merge(more)
}

func (rs *retirements) merge(more *seal.Markers) {
	if all := rs.all.Merge(more); all != rs.all {
		for m := range all.Since(rs.all).All {
			rs.strict = rs.strict.With(seal.Marker{Span: m.Span.Strict(), Stage: m.Stage})
		}
		rs.all, rs.version = all, rand.Uint64()|1
	}
}

// addOwn is add for a replica's markers, and costs next to nothing while they stay the same.
func (rs *retirements) addOwn(group uint32, markers *seal.Markers) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.merged[group] != markers {
		rs.merged[group] = markers
		rs.merge(markers.Retired())
		rs.merge(halfRetired(markers))
	}
}

// halfRetired returns all of [seal.Markers.HalfRetiredSpans], as seals. Those that a wider seal may have replaced are only Closed.
func halfRetired(markers *seal.Markers) (half *seal.Markers) {
	for m := range markers.Retired().All {
		if m.Span.IsStrict() {
			if markers.StageOf(m.Span.Loose()) != seal.Open {
				half = half.With(seal.Marker{Span: m.Span.Loose(), Stage: seal.Closed})
			}
			for _, span := range markers.HalfRetiredSpans(m.Span.Prefix) {
				half = half.With(seal.Marker{Span: span, Stage: seal.Sealed})
			}
		}
	}
	return half
}

// appendQuestion begins a question to a node.
func (rs *retirements) appendQuestion(b []byte, to uint32) []byte {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return wire.AppendWord(b, rs.heard[to])
}

// appendAnswer begins the answer to a node that has heard some version.
func (rs *retirements) appendAnswer(b []byte, heard uint64) []byte {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	news := rs.all
	if heard == rs.version {
		news = nil
	}
	return rs.sets.Append(wire.AppendWord(b, rs.version), news)
}

// readAnswer fails if the retirements could not be fetched. The rest of the answer must then not be used.
func (rs *retirements) readAnswer(ctx context.Context, r *wire.Reader, from uint32) error {
	version := r.Word()
	news, err := rs.sets.Read(ctx, r, from, rs.get())
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.merge(news); news != nil {
		rs.heard[from] = version
	}
	return err
}

// retiredNews returns the spans that the watcher has yet to be given. They are those that a listing of its prefix names.
func (w *watcher) retiredNews() (spans []seal.Span) {
	known := w.source.retired.get()
	if known == w.known {
		return nil
	}
	var news []seal.Marker
	give := func(span seal.Span) {
		if w.retired.StageOf(span) != seal.Retired {
			spans, news = append(spans, span), append(news, seal.Marker{Span: span, Stage: seal.Retired})
		}
	}
	for _, span := range append(stream.SpansOf(known.Retired()), stream.HalfRetiredAbove(w.queue.prefix, known.Since(known.Closed()))...) {
		if part, concerns := span.Under(w.queue.prefix); concerns {
			give(part.Span)
		}
	}
	for m := range known.Closed().All { // most likely nothing under the prefix was deleted, so only the watermark is named
		if stream.LiesAround(w.queue.prefix, m.Span.Strict()) {
			give(m.Span.Strict())
		}
	}
	w.known, w.retired = known, w.retired.With(news...)
	return spans
}
