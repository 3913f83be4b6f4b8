package host

import "time"

// Two machines that run at once under one node's name take its links from each other, and fence each other in turn.
// That is safe (replica/fence.go), but neither keeps its vote. So a node whose replica keeps being displaced drops
// its links and waits to be dialled. Only the machine at the address in the cluster's map is, so that
// machine keeps the seats, and the other tries ever more seldom.

const (
	// harmlessDisplacements is more than the forgotten claims that one machine hears of after losing its disk.
	harmlessDisplacements = 3
	// displacementLasts is how long a displacement is remembered.
	displacementLasts = time.Minute
)

// displacements counts how often a replica has lately been fenced by a claim of its own node.
type displacements struct {
	count int
	last  time.Time
}

// noteDisplaced acts on replica.Effects.Displaced. The group must be entered.
func (g *group) noteDisplaced(now time.Time) {
	d := &g.displacements
	if now.Sub(d.last) > displacementLasts {
		d.count = 0
	}
	if d.count, d.last = d.count+1, now; d.count > harmlessDisplacements && g.node.Peers.Yield() {
		g.node.Log.Error("another machine is running under this node's name; stop one of the two. "+
			"This machine now waits for the other nodes to dial it", "group", g.id)
	}
}
