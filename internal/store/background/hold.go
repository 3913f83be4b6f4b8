package background

import "time"

// MergePause leaves the disk and the processors, after a start, to the callers that have waited for it. A merge that
// a loss of power interrupted is due again at once.
const MergePause = 10 * time.Second

// HoldMerges returns a function that says whether a merge should wait: after a start, and for a backlog of calls. Their
// writes bring a merge on, just when the answers are owed. Merges make way for a backlog for half of the time at most,
// so a link that keeps breaking cannot stop them.
func HoldMerges(restarted bool, backlogged func() bool) func() bool {
	opened := time.Now()
	heldSince := opened.Add(-MergePause) // or repeated restarts would hold them back for ever
	return func() bool {
		if time.Since(opened) < MergePause && restarted {
			return true
		}
		if backlogged == nil || !backlogged() {
			return false
		}
		if time.Since(heldSince) >= 2*MergePause {
			heldSince = time.Now()
		}
		return time.Since(heldSince) < MergePause
	}
}
