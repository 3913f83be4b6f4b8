package timeline

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// The promised times.
const (
	Settle  = 5 * time.Second // a majority has been up and connected for this long,
	Answer  = 2 * time.Second // and then answers within this
	CatchUp = time.Minute     // a node that forgot votes again after this long with a majority
)

const tick = 10 * time.Millisecond

// majorityOf is that of a group of five seats, or of three where the record has just three nodes.
// One more must be present for a rebooted node to count.
func majorityOf(nodes int) int {
	if nodes == 3 {
		return 2
	}
	return 3
}

// Timeline answers for the span of one record.
type Timeline struct {
	names []string
	begin time.Duration
	ticks []standing
}

// standing is what holds during one tick.
type standing struct {
	steady set   // have run since Settle ago, and go on for Answer
	served set   // have been with one and the same majority for all that time
	voting set   // are served, and must have been voters for all that time
	open   links // carry packets, or may
}

// Load reads the faults of the named nodes. Before begin, all is taken to have been as it was then.
func Load(r io.Reader, names []string, begin, end time.Duration) (*Timeline, error) {
	if len(names) > maxNodes {
		return nil, fmt.Errorf("the record has %d nodes, and a timeline at most %d", len(names), maxNodes)
	}
	faults, err := parse(r, names)
	if err != nil {
		return nil, err
	}
	l := &Timeline{names: names, begin: begin - Settle - tick}
	var h history
	for t := l.begin; t <= end+2*Answer; t += tick {
		l.ticks = append(l.ticks, standing{open: worldAt(t, len(names), faults, fault.surely).reaches})
		h.advance(worldAt(t, len(names), faults, fault.possibly), len(names))
		if earlier := len(l.ticks) - 1 - int(Answer/tick); earlier >= 0 {
			h.conclude(&l.ticks[earlier])
		}
	}
	return l, nil
}

func (l *Timeline) at(t time.Duration) standing {
	return l.ticks[min(int((t-l.begin)/tick), len(l.ticks)-1)]
}

// named returns the node of that name. Any other name stands for a client that may ask them all.
func (l *Timeline) named(name string) set {
	if node := slices.Index(l.names, name); node >= 0 {
		return 1 << node
	}
	return set(1<<len(l.names) - 1)
}

// Steady says whether the node has run for Settle at t, and goes on for Answer.
func (l *Timeline) Steady(node string, t time.Duration) bool {
	return l.at(t).steady&l.named(node) != 0
}

// Voting says whether the node must be a voter with a majority at t.
func (l *Timeline) Voting(node string, t time.Duration) bool {
	return l.at(t).voting&l.named(node) != 0
}

// Served returns the first moment from start to end at which the node has been with
// a majority for Settle, and stays with it for the wait and Answer.
func (l *Timeline) Served(node string, start, end, wait time.Duration) (time.Duration, bool) {
	nodes := l.named(node)
	for t := start; t <= end; t += tick {
		if l.at(t).served&l.at(t+wait).served&nodes != 0 {
			return t, true
		}
	}
	return 0, false
}

// Apart says whether, from start to end, no word can have got from the node to a majority, and none from a majority to it.
func (l *Timeline) Apart(node string, start, end time.Duration) (unheard, deaf bool) {
	var open links
	for t := max(start, l.begin); t < end+tick; t += tick {
		before := open
		for from, to := range l.at(min(t, end)).open {
			open[from] |= to
		}
		if open != before || t == max(start, l.begin) {
			if unheard, deaf = open.apart(l.named(node), majorityOf(len(l.names))); !unheard && !deaf {
				break
			}
		}
	}
	return unheard, deaf
}

func (l links) apart(nodes set, majority int) (unheard, deaf bool) {
	unheard, deaf = true, true
	for node := range l {
		if nodes.has(node) {
			hearers, heard := l.around(node)
			unheard, deaf = unheard && hearers.size() < majority, deaf && heard.size() < majority
		}
	}
	return unheard, deaf
}
