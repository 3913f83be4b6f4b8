package members

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// When a node's seats are marked absent (replica/absence.go). That needs no spare, no steward and no new map. A node that has missed
// a neighbour for as long as healing would wait asks the others of their groups, and marks the seat wherever a majority of the group misses it now.
// So one broken link marks nothing. A mistake here costs only time.

const topicMissed = "missed"

// markAbsences does that until ctx ends.
func (c *Changer) markAbsences(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var missedFor map[uint32]time.Duration // counted in looks, since a node that was frozen has seen nothing meanwhile
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		layout, before := c.maps.Map(), missedFor
		missedFor = map[uint32]time.Duration{}
		var overdue []uint32
		for _, id := range c.missed() {
			n, _ := layout.Node(id)
			if missedFor[id] = before[id] + watchEvery; before[id] >= patience(layout, n) {
				overdue = append(overdue, id)
			}
		}
		if len(overdue) > 0 && layout.Level >= topology.AbsenceLevel {
			for _, id := range c.markAbsent(ctx, overdue) {
				if c.mesh.Up(id) {
					missedFor[id] = 0 // a node whose reads hang can still return, and would be marked at every look
				}
			}
		}
	}
}

// markAbsent returns the nodes of which it has marked a seat.
func (c *Changer) markAbsent(ctx context.Context, overdue []uint32) (marked []uint32) {
	missed := map[uint32][]uint32{c.mesh.ID: c.missed()}
	asked := slices.DeleteFunc(c.replicas.WouldMarkAbsent(overdue), func(id uint32) bool { return slices.Contains(missed[c.mesh.ID], id) })
	if len(asked) == 0 {
		return nil
	}
	for id, answer := range c.mesh.RPC.AskAll(ctx, distinct(asked), topicMissed, nil) {
		r := wire.NewReader(answer)
		if ids := readIDs(&r); r.Finish() == nil {
			missed[id] = ids
		}
	}
	for _, id := range overdue {
		if groups := c.replicas.MarkAbsent(id, func(other uint32) bool { return slices.Contains(missed[other], id) }); groups > 0 {
			c.mesh.Log.Warn("marking a node's seats absent, so that no reboot waits for it", "member", c.maps.NameOf(id), "groups", groups)
			marked = append(marked, id)
		}
	}
	return marked
}

func (c *Changer) answerMissed([]byte) ([]byte, error) { return appendIDs(nil, c.missed()), nil }
