package timeline

import "time"

// history follows the worst case from tick to tick: for how long things have held, and who may not yet vote.
type history struct {
	running, voting [maxNodes]time.Duration
	together        [maxNodes][1 << maxNodes]time.Duration // a node with a set that can decide

	// How much longer a node may take before it votes. These run down only while it has the company that it needs.
	comparing, copying [maxNodes]time.Duration
}

func (h *history) advance(w world, nodes int) {
	majority := majorityOf(nodes)
	var sound, voters set
	for node := range nodes {
		if w.rebooted.has(node) {
			h.comparing[node] = Settle + Answer
		}
		if w.forgot.has(node) {
			h.copying[node] = CatchUp
		}
		if w.running.has(node) && !w.stuck.has(node) && h.copying[node] <= 0 {
			sound |= 1 << node
			if h.comparing[node] <= 0 {
				voters |= 1 << node
			}
		}
	}
	for node := range nodes {
		extend(&h.running[node], w.running.has(node))
		extend(&h.voting[node], voters.has(node))
		var served, witnessed bool
		for i := range 1 << nodes {
			s := set(i)
			ample := s.size() > majority && s&sound == s
			holds := (ample || s.size() >= majority && s&voters == s) && w.reaches.connects(s|1<<node)
			extend(&h.together[node][s], holds)
			served, witnessed = served || holds, witnessed || holds && ample
		}
		if witnessed {
			h.comparing[node] -= tick
		}
		if served {
			h.copying[node] -= tick
		}
	}
}

func extend(streak *time.Duration, holds bool) {
	if *streak += tick; !holds {
		*streak = 0
	}
}

// conclude fills in the standing of the tick that lies Answer in the past.
func (h *history) conclude(s *standing) {
	const span = Settle + Answer
	for node := range maxNodes {
		if h.running[node] > span {
			s.steady |= 1 << node
		}
		for _, streak := range h.together[node][:] {
			if streak > span {
				s.served |= 1 << node
			}
		}
		if s.served.has(node) && h.voting[node] > span {
			s.voting |= 1 << node
		}
	}
}
