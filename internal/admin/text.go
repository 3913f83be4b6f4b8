package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// These limits make an overview fit on a screen at any size of cluster.
const (
	maxNodeRows   = 13
	maxGroupsSaid = 8
)

// String returns the overview for a terminal.
func (o Overview) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n\n", o.Summary)
	table(&b, func(row func(...any)) {
		row("cluster", fmt.Sprintf("%s, map version %d, seen from %s", o.Cluster, o.MapVersion, o.SeenFrom))
		if o.Restore.Stage == topology.RestoreOpened && !o.Restore.NeedsName() {
			row("", o.Restore)
		}
		row("traffic", o.Traffic)
		for i, rule := range o.Homes[:min(len(o.Homes), maxNodeRows)] {
			row(map[int]string{0: "homes"}[i], homeText(rule))
		}
		if rest := len(o.Homes) - maxNodeRows; rest > 0 {
			row("", fmt.Sprintf("and %d more; 'verdict home list' shows them all", rest))
		}
		row("groups", fmt.Sprintf("%d at full strength", o.Counts[Full]))
		for _, h := range []Health{Short, Fragile, Stopped} {
			if o.Counts[h] > 0 {
				row("", fmt.Sprintf("%d %s: %s", o.Counts[h], healthWords[h], o.numbersOf(h)))
			}
		}
		row("control", fmt.Sprintf("group %d, on %s", o.Control.Group, strings.Join(o.Control.Nodes, " ")))
		o.Books.writeRows(row)
		if o.Healing.Summary != "" {
			row("healing", o.Healing.Summary)
		}
	})
	b.WriteString("\n")
	o.writeNodes(&b)
	var notes strings.Builder
	if o.writeSlow(&notes); o.Control.Cure != "" {
		notes.WriteString("The control group has stopped, so no seat can move. Other groups decide without it.\n")
	}
	if o.writeCures(&notes); notes.Len() > 0 {
		b.WriteString("\n" + notes.String())
	}
	return b.String()
}

func homeText(rule paxos.HomeRule) string {
	return fmt.Sprintf("slots under %q are decided from zone %s", rule.Prefix, rule.Zone)
}

var healthWords = map[Health]string{Short: "short of a replica", Fragile: "one failure from stopping", Stopped: "stopped"}

func (o *Overview) numbersOf(h Health) string {
	var numbers []string
	for id, g := range o.Groups {
		if g.Health == h {
			numbers = append(numbers, strconv.Itoa(id))
		}
	}
	if len(numbers) > maxGroupsSaid {
		numbers = append(numbers[:maxGroupsSaid], "...")
	}
	return strings.Join(numbers, " ")
}

func (o *Overview) writeNodes(b *strings.Builder) {
	nodes := slices.Clone(o.Nodes)
	if len(nodes) > maxNodeRows {
		slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(b.concern(), a.concern()) })
		nodes = nodes[:maxNodeRows]
	}
	table(b, func(row func(...any)) {
		row("NODE", "ADDRESS", "STATE", "VOTING", "RECORDS", "CAN STOP", "UP FOR", "RELEASE")
		for _, n := range nodes {
			records, canStop, uptime := "-", "-", "-"
			if n.State != NodeDown && n.State != NodeLost {
				records, canStop = fmt.Sprint(n.Records), map[bool]string{true: "yes", false: "NO"}[n.CanStop]
				uptime = (time.Duration(n.Uptime) * time.Second).String()
			}
			row(n.Name, strings.TrimSuffix(n.Address+"@"+n.Zone, "@"), n.condition(),
				fmt.Sprintf("%d/%d", n.Voting, n.Replicas), records, canStop, uptime, cmp.Or(n.Release, "-"))
		}
	})
	if rest := len(o.Nodes) - len(nodes); rest > 0 {
		fmt.Fprintf(b, "and %d more, none worse off; --json lists them all\n", rest)
	}
}

func (n Node) concern() int {
	switch {
	case n.State != Up && !n.healed():
		return 3
	case !n.CanStop || n.Leaving || n.Slow != "" || n.Maintenance:
		return 2
	case n.Away:
		return 1
	}
	return 0
}

func (n Node) condition() string {
	text := string(n.State)
	if n.State == CatchingUp && n.Missing > 0 {
		text += fmt.Sprintf(" %d%%", 100*n.Records/(n.Records+n.Missing))
	}
	if n.Leaving {
		text += ", leaving"
	}
	if n.Spare {
		text += ", spare"
	}
	if n.Away {
		text += ", away"
	}
	if n.Maintenance {
		text += ", in maintenance"
	}
	if n.Slow != "" {
		text += ", slow"
	}
	return text
}

func (t Traffic) String() string {
	text := fmt.Sprintf("%.0f decisions/s, %.0f requests/s, %.0f refused/s", t.Decisions, t.Requests, t.Refusals)
	if t.P99 > 0 {
		text += fmt.Sprintf("; proposals wait about %.1f ms, p99 %.1f ms", 1000*t.P50, 1000*t.P99)
	}
	return text
}

// String returns the inspection for a terminal.
func (in Inspection) String() string {
	var b strings.Builder
	table(&b, func(row func(...any)) {
		row("slot", fmt.Sprintf("%s, in group %d", in.Slot, in.Group))
		if in.Rule != nil {
			row("home", fmt.Sprintf("%s: %s", in.Home, homeText(*in.Rule)))
		} else {
			row("home", in.Home+", by the hash of the name")
		}
		if d := in.Decision; d != nil {
			row("decided", quote(d.Value))
			row("won by key", strconv.Quote(d.JoinedKey()))
			row("proposed at", d.Time().Format("2006-01-02 15:04:05.000 MST"))
		} else if in.Conflict != nil {
			row("decided", "MORE THAN ONCE; see 'verdict conflicts'")
		} else if slices.ContainsFunc(in.Replicas, func(h Holding) bool { return h.Stage == "retired" }) {
			row("decided", "no longer known: the slot is retired")
		} else {
			row("decided", "not that these replicas know; only 'verdict read' can tell for sure")
		}
	})
	b.WriteString("\n")
	table(&b, func(row func(...any)) {
		row("SEAT", "NODE", "STATE", "PROMISED", "VOTED", "HOLDS")
		for _, h := range in.Replicas {
			seat := fmt.Sprint(h.Seat)
			if h.Home {
				seat += " home"
			}
			row(seat, h.Node, cmp.Or(h.State, "-"), cmp.Or(h.Promised, "-"), cmp.Or(h.Voted, "-"), h.holds(in.Decision))
		}
	})
	return b.String()
}

func (h Holding) holds(decision *Decision) string {
	switch p := h.Proposal; {
	case h.Error != "":
		return "unknown: " + h.Error
	case p == nil && h.Decided:
		return "CONFLICTING DECISIONS"
	case p == nil && h.Stage != "":
		return "a marker: " + h.Stage
	case p == nil:
		return "no vote"
	case !h.Decided:
		return fmt.Sprintf("a vote for %s, key %q", quote(p.Value), p.JoinedKey())
	case decision == nil || !p.Same(decision.Proposal):
		return fmt.Sprintf("ANOTHER DECISION: %s, key %q", quote(p.Value), p.JoinedKey())
	}
	return "the decision"
}

// quote keeps a value short, and its control characters from the terminal.
func quote(value string) string {
	const most = 80
	if len(value) > most {
		return fmt.Sprintf("%q... (%d bytes)", value[:most], len(value))
	}
	return strconv.Quote(value)
}

func table(b *strings.Builder, fill func(row func(cells ...any))) {
	w := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fill(func(cells ...any) { fmt.Fprintf(w, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...) })
	_ = w.Flush()
}
