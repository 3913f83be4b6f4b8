package node

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/admission"
	"github.com/verdict-project/verdict/internal/service/node/pace"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// A call needs a majority's processors, and the node that takes it may be stronger than they
// are. So a strained node tells its neighbours, and their doors go by what most of them say.

// strain is what the door goes by. What has piled up during a pause comes in a rush, which is no overload.
func (n *Node) strain() time.Duration {
	if n.peers.Awake() < peer.Beat {
		return 0
	}
	return max(n.replicas.Strain(), n.complaints.Majority(pace.Now()))
}

// complainIfDue is called as messages arrive, for a node may be strained with no client of its own.
func (n *Node) complainIfDue(t *turn.Turn) {
	if !n.complaintDue.passed(admission.ComplaintGap) {
		return
	}
	if strain := n.replicas.Strain(); strain > admission.SlightStrain {
		for _, id := range n.neighbours() {
			if n.up(id) {
				t.Send(id, peer.Urgent, wire.AppendUint(t.Message(turn.TagStrain), uint64(strain.Milliseconds())))
			}
		}
	}
}

func (n *Node) receiveStrain(from uint32, r *wire.Reader) error {
	strain := time.Duration(r.Uint32()) * time.Millisecond
	if err := r.Finish(); err != nil {
		return err
	}
	n.complaints.Hear(from, strain, len(n.neighbours()), pace.Now())
	return nil
}

// metronome lets one of many goroutines act in each interval.
type metronome struct{ next atomic.Int64 }

func (m *metronome) passed(interval time.Duration) bool {
	now, next := pace.Now(), m.next.Load()
	return int64(now) >= next && m.next.CompareAndSwap(next, int64(now+interval))
}
