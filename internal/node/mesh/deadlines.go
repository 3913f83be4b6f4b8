package mesh

import "time"

const (
	// Deadline is when a call is given up, counted from when its request reached the machine. Clients are promised
	// 2 s, and the rest of that is for delays that the node cannot see. Both phases fit at 450 ms a flush.
	Deadline = 1850 * time.Millisecond
	// RefusalMargin is how much sooner a call is refused if its group has no majority. Callers then come in crowds,
	// and spend time on their dials that no node sees.
	RefusalMargin = 350 * time.Millisecond
	// Patience is how long a call waits for a node that is not suspected, before it tries the next. Two replicas of
	// five may have failed, and the third must still have time for both phases.
	Patience = 500 * time.Millisecond
)

// Backoff returns how long to sleep before the next look at something that has been awaited
// for a while: a link's timeout at first, and then as long again as it has waited.
func Backoff(timeout, waited time.Duration) time.Duration {
	return min(max(timeout, waited), Patience/2)
}
