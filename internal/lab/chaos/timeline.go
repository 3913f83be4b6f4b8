package chaos

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// The picture's measures, in pixels, and its colours.
const (
	margin, laneHeight       = 110, 38
	waitsHeight, loadsHeight = 190, 80
	leastWidth, perSecond    = 1100, 5
	perInterval              = 4

	grey, red, orange, blue = "#495057", "#e03131", "#f08c00", "#1971c2"
	green, faint            = "#2f9e44", "#e9ecef"
)

// stripeKind is something that can be wrong with a node, and a stripe in its lane.
type stripeKind struct {
	name, colour string
	stripe       int
	holds        func(s situation, node int) bool
}

var stripes = []stripeKind{
	{"down", grey, 0, func(s situation, n int) bool { return s.faults[n].Process == local.Down }},
	{"paused", "#adb5bd", 0, func(s situation, n int) bool { return s.faults[n].Process == local.Paused }},
	{"catching up", "#fcc419", 0, situation.catchingUp},
	{"joining or leaving", "#63e6be", 2, func(s situation, n int) bool {
		return s.faults[n].Role == local.Joining || s.faults[n].Role == local.Leaving
	}},
	{"links impaired", "#a5d8ff", 1, anyLink(func(l local.Link) bool { return l != local.Link{} })},
	{"links cut", blue, 1, situation.mostCut},
	{"rotten files", "#e599f7", 2, func(s situation, n int) bool { return s.damaged>>n&1 == 1 }},
	{"bad disk", "#9c36b5", 2, func(s situation, n int) bool { return s.faults[n].Disk != local.DiskCondition{} }},
}

func anyLink(is func(local.Link) bool) func(situation, int) bool {
	return func(s situation, n int) bool { return slices.ContainsFunc(s.faults[n].Links, is) }
}

// mostCut picks the nodes to show a cut on. Each cut has two ends, and the
// picture is clearest with only the ends that have lost the most.
func (s situation) mostCut(node int) bool {
	lost := make([]int, len(s.faults))
	for from, n := range s.faults {
		for to, link := range n.Links {
			if link.Cut && s.present(from) && s.present(to) {
				lost[from]++
				lost[to]++
			}
		}
	}
	return lost[node] > 0 && lost[node] == slices.Max(lost)
}

// moments are the faults that take no time, so that the lane shows their name in place of a stripe.
var moments = []string{"wipe", "snapshot", "restore", "corrupt", "truncate", "rot", "reboot", "power-loss", "reset"}

// timeline draws a run as SVG: a lane for each node, over the clients' waits.
type timeline struct {
	bytes.Buffer
	end   time.Duration
	width float64
	y     float64 // the top of what is drawn next
}

func drawTimeline(report *Report, c *stateLog, served []history.Span, h *history.History, end time.Duration) []byte {
	t := &timeline{end: end, width: max(leastWidth, perSecond*end.Seconds()), y: 30}
	t.text(margin, t.y, `font-size="16" font-weight="bold"`, report.Name+": "+report.Verdict())
	t.y += 14
	t.legend()
	top := t.y
	for node := range c.periods[0].latest().faults {
		t.lane(c, node)
	}
	t.owed(c, served)
	intervals := h.Waits(end, int(t.width/perInterval))
	t.waits(intervals)
	t.load(intervals)
	t.clock(top)
	for promise, finding := range report.Findings {
		for _, b := range finding.Earliest {
			t.box(t.x(min(b.At, end))-1, top, 2, t.y-top, red, "broken: "+string(promise))
		}
	}
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0f" height="%.0f" font-family="sans-serif" font-size="11">
<rect width="100%%" height="100%%" fill="white"/>
%s</svg>
`, t.width+margin+30, t.y+30, t.Bytes())
}

func (t *timeline) legend() {
	x := float64(margin)
	for _, a := range stripes {
		t.box(x, t.y, 10, 10, a.colour, "")
		t.text(x+14, t.y+9, "", a.name)
		x += 36 + 6*float64(len(a.name))
	}
	t.y += 22
}

func (t *timeline) lane(c *stateLog, node int) {
	const stripe, labels = 8, 12
	present := func(s situation) bool { return s.present(node) }
	there := c.perhaps(t.end, present)
	if len(there) == 0 {
		return // the run ended before it was added
	}
	t.label(t.y+labels+16, fmt.Sprint("node ", node))
	t.bars(there, t.y+labels, 3*stripe, "#f1f3f5", "")
	for _, a := range stripes {
		spans := c.perhaps(t.end, func(s situation) bool { return present(s) && a.holds(s, node) })
		t.bars(spans, t.y+labels+float64(a.stripe*stripe), stripe, a.colour, a.name)
	}
	free := 0.0 // where the last name ends
	for _, f := range c.faults {
		if x := t.x(f.At()); slices.Contains(moments, f.Do) && slices.Contains(f.Nodes.Numbers, node) {
			t.box(x, t.y+labels-2, 1.5, 3*stripe+2, "black", f.Do)
			if x+30 > free {
				x = max(x, free)
				t.text(x, t.y+labels-3, `font-size="9"`, f.Do)
				free = x + 5.2*float64(len(f.Do)+1)
			}
		}
	}
	t.y += laneHeight
}

// owed shows when promise 4 required answers.
func (t *timeline) owed(c *stateLog, served []history.Span) {
	t.y += 8
	t.label(t.y+8, "answers owed")
	var settled []history.Span
	for _, s := range history.Outermost(served) {
		if s.From += history.Settling; s.From < s.To {
			settled = append(settled, s)
		}
	}
	t.bars(settled, t.y, 8, green, "a majority has been up and connected for 5 s")
	t.bars(c.hostStalls, t.y, 8, orange, "the recorder was held up")
	t.y += 40
}

// waits plots how long proposals took, on a scale from 100 µs to 100 s.
func (t *timeline) waits(intervals []history.Interval) {
	height := func(d time.Duration) float64 {
		decades := min(max(math.Log10(d.Seconds())+4, 0), 6)
		return t.y + waitsHeight*(1-decades/6)
	}
	for d := 100 * time.Microsecond; d <= 100*time.Second; d *= 10 {
		t.box(margin, height(d), t.width, 1, faint, "")
		t.label(height(d)+4, strings.Replace(d.String(), "1m40s", "100s", 1))
	}
	t.heading("wait of an answered proposal, by when it began:", "median", blue, "p99", orange, "longest", grey)
	for i, in := range intervals {
		if x := margin + float64(i*perInterval); in.Answered > 0 {
			t.box(x, height(in.Longest)-1, perInterval, 2, grey, "")
			t.box(x, height(in.P99)-1, perInterval, 2, orange, "")
			t.box(x, height(in.Median)-1, perInterval, 2, blue, "")
		}
	}
	t.y += waitsHeight + 32
}

func (t *timeline) load(intervals []history.Interval) {
	most := 1
	for _, in := range intervals {
		most = max(most, in.Answered+in.Unanswered)
	}
	t.heading("proposals a second:", "answered", green, "refused or unanswered", orange)
	t.label(t.y+8, fmt.Sprintf("%.0f", float64(most*len(intervals))/t.end.Seconds()))
	t.y += loadsHeight
	for i, in := range intervals {
		x, each := margin+float64(i*perInterval), loadsHeight/float64(most)
		good, bad := each*float64(in.Answered), each*float64(in.Unanswered)
		t.box(x, t.y-good, perInterval, good, green, "")
		t.box(x, t.y-good-bad, perInterval, bad, orange, "")
	}
}

func (t *timeline) clock(top float64) {
	step := 5 * time.Second
	if t.end > 2*time.Minute {
		step = 30 * time.Second
	}
	for at := time.Duration(0); at <= t.end; at += step {
		t.box(t.x(at), top, 1, t.y-top+4, "#00000018", "")
		t.text(t.x(at), t.y+16, `text-anchor="middle"`, at.String())
	}
}

// heading names a plot, and then each series in its own colour.
func (t *timeline) heading(title string, namesAndColours ...string) {
	fmt.Fprintf(t, `<text x="%d" y="%.1f">%s`, margin, t.y-8, title)
	for pair := range slices.Chunk(namesAndColours, 2) {
		fmt.Fprintf(t, `<tspan dx="10" font-weight="bold" fill="%s">%s</tspan>`, pair[1], pair[0])
	}
	t.WriteString("</text>\n")
}

func (t *timeline) x(at time.Duration) float64 { return margin + t.width*float64(at)/float64(t.end) }

func (t *timeline) bars(spans []history.Span, y, height float64, colour, tip string) {
	for _, s := range spans {
		if s.From = max(s.From, 0); s.From > min(s.To, t.end) {
			continue
		}
		t.box(t.x(s.From), y, max(t.x(min(s.To, t.end))-t.x(s.From), 1), height, colour, tip)
	}
}

func (t *timeline) box(x, y, width, height float64, colour, tip string) {
	if tip != "" {
		tip = "<title>" + html.EscapeString(tip) + "</title>"
	}
	fmt.Fprintf(t, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s">%s</rect>`+"\n", x, y, width, height, colour, tip)
}

func (t *timeline) label(y float64, text string) { t.text(margin-8, y, `text-anchor="end"`, text) }

func (t *timeline) text(x, y float64, attributes, text string) {
	fmt.Fprintf(t, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}
