package timeline

import "time"

// world is how the nodes and their links stand during one tick.
type world struct {
	running, stuck, rebooted, forgot set
	reaches                          links
}

// links holds, for each node, those to which its packets get.
type links [maxNodes]set

// worldAt applies the faults that are in force, by either measure.
func worldAt(t time.Duration, nodes int, faults []fault, inForce func(fault, time.Duration) bool) world {
	w := world{running: set(1<<nodes - 1)}
	var lost links
	for _, f := range faults {
		if !inForce(f, t) {
			continue
		}
		switch f.kind {
		case down:
			w.running &^= f.nodes
		case reboot:
			w.rebooted |= f.nodes
		case forget:
			w.forgot |= f.nodes
		case stuck:
			w.stuck |= f.nodes
		case cut:
			lost.add(f.others, f.nodes)
			fallthrough
		case mute:
			lost.add(f.nodes, f.others)
		}
	}
	w.running &^= w.rebooted | w.forgot
	w.reaches.add(w.running, w.running)
	for node := range lost {
		w.reaches[node] &^= lost[node]
	}
	return w
}

func (l *links) add(from, to set) {
	for node := range l {
		if from.has(node) {
			l[node] |= to
		}
	}
}

// connects says whether all of the nodes run, and reach each other both ways.
func (l links) connects(nodes set) bool {
	for node := range l {
		if nodes.has(node) && l[node]&nodes != nodes {
			return false
		}
	}
	return true
}

// around returns the nodes that can hear from this one, and those that it can hear from, by any path.
func (l links) around(node int) (hearers, heard set) {
	hearers, heard = 1<<node, 1<<node
	for range l {
		for other, reached := range l {
			if hearers.has(other) {
				hearers |= reached
			}
			if reached&heard != 0 {
				heard |= 1 << other
			}
		}
	}
	return hearers, heard
}
