package host

import (
	"sync"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A page carries every retired marker that its receiver may lack (replica/retiring.go), and those can outgrow a message. The source then
// drops the page, as a link might, and sends one part of the markers instead. A replica may take a retired marker at any time, and stores it,
// so each pull gets further until its page fits.
//
// A pull's digest covers seals too, which arrive only with the last page. So a replica with many markers also tells the digest of the
// retired ones alone. The source may leave those out of every page for the same boot, since a running replica loses none.

const (
	topicHasRetired  = "has retired"  // group, node, boot, digest
	topicRetiredPart = "retired part" // group, markers

	// manyMarkers is the count below which they fit a page, whatever their names.
	manyMarkers = 1000
	// A page has at most mostMarkerBytes of retired markers, and a part has markerPartBytes.
	mostMarkerBytes, markerPartBytes = 2 << 20, 1 << 20
)

// markerReaders is what a group knows of the retired markers at the nodes that pull from it.
type markerReaders struct {
	mu     sync.Mutex
	byNode map[uint32]*markerReader
}

type markerReader struct {
	boot uint64
	has  seal.Digest
	last string // the prefix of the last marker that was sent in a part
}

// of needs r.mu.
func (r *markerReaders) of(node uint32) *markerReader {
	if r.byNode == nil {
		r.byNode = map[uint32]*markerReader{}
	}
	if r.byNode[node] == nil {
		r.byNode[node] = new(markerReader)
	}
	return r.byNode[node]
}

// tellRetired goes before a pull. The group must be entered.
func (g *group) tellRetired(out *mesh.Batch, pull *replica.Message) {
	if retired := g.replica.Markers().Retired(); retired.Len() >= manyMarkers && !pull.Introduces() {
		b := wire.AppendWord(wire.AppendUint(wire.AppendUint(nil, uint64(g.id)), uint64(g.node.ID)), pull.Pull.Boot)
		g.node.RPC.TellInBulk(out, pull.To, topicHasRetired, wire.AppendString(b, string(retired.Digest())))
	}
}

func (n *machine) hearHasRetired(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	g, from, boot, has := n.replicas.group(r.Uint32()), r.Uint32(), r.Word(), seal.Digest(r.Text())
	if g != nil && r.Finish() == nil {
		g.markerReaders.mu.Lock()
		defer g.markerReaders.mu.Unlock()
		reader := g.markerReaders.of(from)
		reader.boot, reader.has = boot, has
	}
	return nil, r.Finish()
}

// fitMarkers reports whether a page is to be sent, given the replica's retired markers from after its records were read.
func (g *group) fitMarkers(out *mesh.Batch, m *replica.Message, retired *seal.Markers) bool {
	if m.Page.Markers.Retired().Len() < manyMarkers || g.node.Map().Level < topology.MarkerPartsLevel {
		return true
	}
	if m.Introduces() { // and so is read no further
		m.Page.Markers = nil
		return true
	}
	g.markerReaders.mu.Lock()
	defer g.markerReaders.mu.Unlock()
	reader, lacked := g.markerReaders.of(m.To), m.Page.Markers.Retired()
	if reader.boot == m.Pull.Boot {
		lacked = retired.Beyond(reader.has)
	}
	if fitsAPage(lacked) {
		m.Page.Markers = m.Page.Markers.Since(retired).Merge(lacked)
		return true
	}
	if g.node.Links.BulkBacklog(m.To) < mostMarkerBytes {
		g.node.RPC.TellInBulk(out, m.To, topicRetiredPart, reader.appendPart(wire.AppendUint(nil, uint64(g.id)), lacked))
	}
	return false
}

func fitsAPage(markers *seal.Markers) bool {
	var b []byte
	size := 0
	for m := range markers.All {
		if b = m.Append(b[:0]); size+len(b) > mostMarkerBytes {
			return false
		}
		size += len(b)
	}
	return true
}

// appendPart appends the next of the markers. After the last it begins again, since a part may have been lost.
func (r *markerReader) appendPart(b []byte, lacked *seal.Markers) []byte {
	after, previous := r.last, ""
	r.last = ""
	for m := range lacked.All {
		if len(b) >= markerPartBytes && m.Span.Prefix != previous {
			r.last = previous
			break
		} else if after == "" || m.Span.Prefix > after {
			b, previous = m.Append(b), m.Span.Prefix
		}
	}
	return b
}

func (n *machine) hearRetiredPart(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	g, part := n.replicas.group(r.Uint32()), []seal.Marker(nil)
	for r.Len() > 0 {
		part = append(part, seal.ReadMarker(&r))
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	g.event(func() {
		for _, m := range part {
			if m.Stage == seal.Retired && !g.replica.Recovering() {
				g.replica.Retire(m.Span)
			}
		}
	})
	return nil, nil
}
