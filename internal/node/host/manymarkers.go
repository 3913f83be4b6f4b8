package host

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/markersets"
)

// A page carries every marker that its receiver may lack, and those can outgrow a message. It then names a set of them
// (package markersets), in the field that had the pull's digest. Until the receiver has fetched that set, it takes the page for lost.

// MarkerSets returns the node's, or nil if there is no node.
func (rs *Replicas) MarkerSets() *markersets.Sets {
	if rs == nil {
		return nil
	}
	return rs.node.markerSets
}

// splitMarkers is the last step before a page is sent.
func (g *group) splitMarkers(m *replica.Message) {
	if !m.Introduces() {
		m.Pull.Markers, m.Page.Markers = g.node.markerSets.Split(m.Page.Markers)
	} else if !markersets.Fits(m.Page.Markers) {
		m.Page.Markers = nil // such a page is read no further
	}
}

// joinMarkers undoes splitMarkers, and reports whether it could. The group must be entered.
func (g *group) joinMarkers(m *replica.Message) bool {
	if m.Pull.Markers == "" {
		return true
	}
	own := g.replica.Markers()
	all, ok := g.node.markerSets.Join(m.From, m.Pull.Markers, m.Page.Markers, own)
	if ok && !m.Page.End {
		// A voter takes the seals of such a page as Closed, and lists those in each pull. One is enough to have it copy to the end.
		lacked := slices.DeleteFunc(all.Since(own).List(), func(m seal.Marker) bool { return m.Stage != seal.Sealed })
		all = all.WithoutSealed().With(lacked[:min(1, len(lacked))]...)
	}
	m.Pull.Markers, m.Page.Markers = "", all
	return ok
}
