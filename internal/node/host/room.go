package host

import (
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// A learner copies only while the disk has room beyond what voting needs. It then stands still, and a coordinator drops it:
// see members/room.go.

// learning is what the host knows of its learners' room.
type learning struct {
	some    atomic.Bool // the map has this node as a learner
	cramped atomic.Bool // as of the last look at the disk
}

// Room returns how many bytes learners may still copy here, and the size of each group in the store. It may wait for the
// disk. There is no room while the store is closed.
func (rs *Replicas) Room() (room uint64, groups map[uint32]uint64) {
	h := rs.host.Load()
	if h == nil {
		return 0, nil
	}
	return h.store.RoomToLearn(), h.store.GroupBytes()
}

func (h *host) learns(seats []topology.Seat) bool {
	return slices.ContainsFunc(seats, func(s topology.Seat) bool { return s.Learner.Node == h.node.ID && !s.Returning() })
}

// noteLearners must precede the start of a map's learners.
func (h *host) noteLearners(layout *topology.Map) {
	h.learning.some.Store(slices.ContainsFunc(layout.Groups, h.learns))
	h.MeasureRoom()
}

// MeasureRoom implements copying.Host. It also follows each flush and each probe of the disk.
func (h *host) MeasureRoom() {
	h.learning.cramped.Store(h.learning.some.Load() && h.store.RoomToLearn() == 0)
}

// LacksRoomToLearn implements copying.Host.
func (h *host) LacksRoomToLearn(group uint32) bool {
	return h.learning.cramped.Load() && h.learns(h.node.Map().Groups[group])
}
