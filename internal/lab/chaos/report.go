package chaos

import (
	"cmp"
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
	Unsent    int64   `json:"unsent"`    // for want of a connection
	Decisions int     `json:"decisions"` // that some client was told
	// HeldUpSeconds is for how long the recorder could not run, flush or open a file.
	HeldUpSeconds float64          `json:"held_up_seconds"`
	CutShort      string           `json:"cut_short,omitempty"` // why the recorder could not go on
	Findings      history.Findings `json:"promises"`
	Effects       []Effect         `json:"effects,omitempty"` // of the faults in a log
	Timeline      string           `json:"timeline"`          // the path of the picture
}

// Effect is what a fault did to the proposals on the groups of its nodes, from its
// start until five seconds after its end.
type Effect struct {
	Fault     string           `json:"fault"`
	AtSeconds float64          `json:"at_s"`
	GoClient  history.Interval `json:"go_client"`
	HTTP      history.Interval `json:"http"` // through the other nodes that run
	// ReadyAfter is how long the nodes that it brought back took to vote.
	ReadyAfter time.Duration `json:"ready_after_ns,omitempty"`
}

func (e Effect) String() string {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	waits := func(in history.Interval) string {
		return fmt.Sprintf("%7.1f %7.1f %7.1f %6d", ms(in.P99), ms(in.P999), ms(in.Longest), in.Unanswered)
	}
	text := fmt.Sprintf("%7.1f  %s  %s  %s", e.AtSeconds, waits(e.GoClient), waits(e.HTTP), e.Fault)
	if e.ReadyAfter > 0 {
		text += fmt.Sprintf(", ready after %.1f s", e.ReadyAfter.Seconds())
	}
	return text
}

const effectsHeading = `
Waits in ms of proposals on the affected groups, until 5 s after each fault:
         the Go client                   plain HTTP, through other nodes
   at s      p99   p99.9 longest missed      p99   p99.9 longest missed
`

// Kept reports whether the run is a pass: every promise was kept, and the recorder did all its work.
func (r *Report) Kept() bool { return len(r.Findings.Broken()) == 0 && r.Doubts() == "" }

// Broke reports whether a promise was broken beyond doubt. A run that is neither that nor a pass is inconclusive.
func (r *Report) Broke() bool { return len(r.Findings.SurelyBroken()) > 0 }

// OwedAndUnsent counts the requests that were not sent while a sound majority owed an answer, away from any stall.
func (r *Report) OwedAndUnsent() int {
	if f := r.Findings[history.Progress]; f != nil {
		return f.Unsent
	}
	return 0
}

// Doubts says how the recorder fell short, or nothing if it did not.
func (r *Report) Doubts() string {
	var doubts []string
	if r.HeldUpSeconds > 0 {
		doubts = append(doubts, fmt.Sprintf("the recorder was held up or out of files for %.1f s", r.HeldUpSeconds))
	}
	if r.Unsent > 0 {
		doubts = append(doubts, fmt.Sprintf("%d requests were not sent, for want of connections (share the load among more processes)", r.Unsent))
	}
	if owed := r.OwedAndUnsent(); owed > 0 {
		doubts = append(doubts, fmt.Sprintf("%d of those were owed an answer", owed))
	}
	if r.CutShort != "" {
		doubts = append(doubts, "the run was cut short: "+r.CutShort)
	}
	return strings.Join(doubts, "; ")
}

// Verdict sums the run up in a few words.
func (r *Report) Verdict() string {
	verdict := "no promise broken"
	if r.Broke() {
		verdict = fmt.Sprintf("%d of %d promises BROKEN", len(r.Findings.SurelyBroken()), len(r.Findings))
	} else if !r.Kept() {
		verdict = "INCONCLUSIVE"
	}
	return fmt.Sprintf("%s in %.0f s, %d faults, %d requests and %d decisions", verdict, r.Seconds, r.Faults, r.Requests, r.Decisions)
}

// Margin says how near the run came to the deadline of promise 4.
func (r *Report) Margin() string {
	f := cmp.Or(r.Findings[history.Progress], &history.Finding{})
	return fmt.Sprintf("Longest wait for an answer that was owed: %v of %v", f.Slowest.Round(time.Millisecond), history.Patience)
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n\n%12s %10s\n", r.Name, r.Verdict(), "tested", "broken")
	for _, p := range r.Findings.Judged() {
		fmt.Fprintf(&b, "%12d %10d  %s\n", r.Findings[p].Tested, r.Findings[p].Broken, p)
	}
	fmt.Fprintf(&b, "\n%s\n", r.Margin())
	if len(r.Effects) > 0 {
		b.WriteString(effectsHeading)
	}
	for _, e := range r.Effects {
		fmt.Fprintln(&b, e)
	}
	for _, p := range r.Findings.Broken() {
		f, word := r.Findings[p], "BROKEN"
		if f.InDoubt == f.Broken {
			word = "IN DOUBT"
		}
		fmt.Fprintf(&b, "\n%s: %s\n", word, p)
		if f.InDoubt > 0 {
			fmt.Fprintf(&b, "  The recorder may be to blame for %d of the %d.\n", f.InDoubt, f.Broken)
		}
		for _, breach := range f.Earliest {
			where := "at " + breach.At.Round(time.Millisecond).String()
			if breach.Slot != "" {
				where += fmt.Sprintf(", slot %q", breach.Slot)
			}
			fmt.Fprintf(&b, "  %s\n    %s\n", where, strings.ReplaceAll(breach.What, "\n", "\n    "))
		}
	}
	if doubts := r.Doubts(); doubts != "" {
		fmt.Fprintf(&b, "\nThis run cannot be a pass: %s.\n", doubts)
	}
	if r.Timeline != "" {
		fmt.Fprintf(&b, "\nTimeline: %s\n", r.Timeline)
	}
	return b.String()
}
