package markers

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Group is what a checkpoint stores of one group's markers.
type Group struct {
	ID  uint32
	All *seal.Markers
	// Deleted has the retired spans whose records the group no longer counts.
	Deleted *seal.Markers
}

// Encode returns the markers of many groups, with a checksum. Groups have nearly the same markers, so each marker is
// written once, and so is each set of them:
//
//	markers, sets as the numbers of their markers, groups with the numbers of their sets, checksum
func Encode(groups []Group) []byte {
	var markers, sets, list []byte
	markerNumbers, setNumbers := map[seal.Marker]int{}, map[seal.Digest]int{}
	for _, g := range groups {
		list = wire.AppendUint(list, uint64(g.ID))
		for _, set := range [...]*seal.Markers{g.All, g.Deleted} {
			if _, seen := setNumbers[set.Digest()]; !seen {
				setNumbers[set.Digest()], sets = len(setNumbers), wire.AppendUint(sets, uint64(set.Len()))
				for m := range set.All {
					if _, seen := markerNumbers[m]; !seen {
						markerNumbers[m], markers = len(markerNumbers), m.Append(markers)
					}
					sets = wire.AppendUint(sets, uint64(markerNumbers[m]))
				}
			}
			list = wire.AppendUint(list, uint64(setNumbers[set.Digest()]))
		}
	}
	b := append(wire.AppendUint(nil, uint64(len(markerNumbers))), markers...)
	b = append(append(wire.AppendUint(b, uint64(len(setNumbers))), sets...), list...)
	return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b))
}

// Decode decodes what Encode returned.
func Decode(b []byte) (groups []Group, err error) {
	end := len(b) - 8
	if end < 0 || binary.LittleEndian.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return nil, errors.New("the markers fail their checksum")
	}
	r := wire.NewReader(b[:end])
	markers := make([]seal.Marker, r.Count()+1) // one more, so that a malformed number finds an element
	for i := range len(markers) - 1 {
		markers[i] = seal.ReadMarker(&r)
	}
	sets := make([]*seal.Markers, r.Count()+1)
	for i := range len(sets) - 1 {
		members := make([]seal.Marker, r.Count())
		for j := range members {
			members[j] = markers[r.UpTo(uint64(len(markers)-1))]
		}
		sets[i] = Shared(sets[i].With(members...), nil)
	}
	for last := uint64(len(sets) - 1); r.Len() > 0; {
		groups = append(groups, Group{r.Uint32(), sets[r.UpTo(last)], sets[r.UpTo(last)]})
	}
	return groups, r.Finish()
}
