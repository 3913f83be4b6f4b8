package chaos

import (
	"fmt"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
)

// Report is what a run found.
type Report struct {
	Name      string  `json:"name"`
	Seconds   float64 `json:"seconds"` // of load
	Faults    int     `json:"faults"`
	Requests  int64   `json:"requests"`
	Decisions int     `json:"decisions"` // that some client was told
	// HeldUpSeconds is for how long the machine itself kept the nodes from
	// running or flushing. No promise about time is judged across that.
	HeldUpSeconds float64          `json:"held_up_seconds"`
	Findings      history.Findings `json:"promises"`
	Timeline      string           `json:"timeline"` // the path of the picture
}

// Kept reports whether every promise was kept.
func (r *Report) Kept() bool { return len(r.Findings.Broken()) == 0 }

// Verdict sums the run up in a few words.
func (r *Report) Verdict() string {
	verdict := "no promise broken"
	if !r.Kept() {
		verdict = fmt.Sprintf("%d of %d promises BROKEN", len(r.Findings.Broken()), len(history.Promises))
	}
	return fmt.Sprintf("%s in %.0f s, %d faults, %d requests and %d decisions", verdict, r.Seconds, r.Faults, r.Requests, r.Decisions)
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n\n%12s %10s\n", r.Name, r.Verdict(), "tested", "broken")
	for _, p := range history.Promises {
		fmt.Fprintf(&b, "%12d %10d  %s\n", r.Findings[p].Tested, r.Findings[p].Broken, p)
	}
	for _, p := range r.Findings.Broken() {
		fmt.Fprintf(&b, "\nBROKEN: %s\n", p)
		for _, breach := range r.Findings[p].Earliest {
			where := "at " + breach.At.Round(time.Millisecond).String()
			if breach.Slot != "" {
				where += fmt.Sprintf(", slot %q", breach.Slot)
			}
			fmt.Fprintf(&b, "  %s\n    %s\n", where, strings.ReplaceAll(breach.What, "\n", "\n    "))
		}
	}
	if r.HeldUpSeconds > 0 {
		fmt.Fprintf(&b, "\nThis machine was held up for %.1f s, across which no deadline was judged.\n", r.HeldUpSeconds)
	}
	fmt.Fprintf(&b, "\nTimeline: %s\n", r.Timeline)
	return b.String()
}
