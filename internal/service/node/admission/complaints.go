package admission

import (
	"slices"
	"sync"
	"time"
)

const (
	// ComplaintGap is how often a node tells its neighbours of more than SlightStrain.
	ComplaintGap = period / 2
	// complaintLasts allows for a strained node's being late with the next.
	complaintLasts = 2 * period
)

// Complaints is what a node's neighbours have lately said of their strain.
type Complaints struct {
	mu     sync.Mutex
	latest map[uint32]complaint
	// most is the strain that more than half of them have at least.
	most complaint
}

type complaint struct {
	strain time.Duration
	lapses time.Duration
}

// Hear takes in the strain of one of so many neighbours.
func (c *Complaints) Hear(from uint32, strain time.Duration, neighbours int, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		c.latest = map[uint32]complaint{}
	}
	c.latest[from] = complaint{strain, now + complaintLasts}
	var strains []time.Duration
	c.most = complaint{lapses: now + complaintLasts}
	for id, heard := range c.latest {
		if now < heard.lapses {
			strains = append(strains, heard.strain)
		} else {
			delete(c.latest, id)
		}
	}
	if slices.Sort(strains); len(strains) > neighbours/2 {
		c.most.strain = strains[len(strains)-1-neighbours/2]
	}
}

// Majority returns the strain that most neighbours have. A few can be done without, and count for nothing.
func (c *Complaints) Majority(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now >= c.most.lapses {
		return 0
	}
	return c.most.strain
}
