package replica

import "github.com/verdict-project/verdict/internal/core/seal"

// ShareMarkers has the replica keep its markers in the memory of the flushed ones, which a store shares among its groups.
// Whatever set it is given, the replica holds the same markers as before.
func (r *Replica) ShareMarkers(flushed *seal.Markers) {
	if same := flushed.Merge(r.markers); same.Digest() == r.markers.Digest() {
		r.markers = same
	}
}
