package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/verdict-project/verdict/audit/record"
)

const (
	spellGap    = 3 * time.Second // breaches closer than this are printed as one spell
	spellsShown = 20
	storyShown  = 12
)

// Print writes every status by door, every rule's count, and then the breaches.
func (r *Report) Print(w io.Writer) {
	decided := 0
	for _, s := range r.slots {
		if s.told != nil {
			decided++
		}
	}
	fmt.Fprintf(w, "%d decisions in %v from %.3f, on nodes %v\n\n", decided, (r.end - r.begin).Round(time.Second), r.begin.Seconds(), r.nodes)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, door := range slices.Sorted(maps.Keys(r.statuses)) {
		fmt.Fprintf(table, "%s\t%s\n", door, tally(r.statuses[door]))
	}
	fmt.Fprintln(table, "\nRULE\tJUDGED\tBROKEN")
	for _, rule := range Rules {
		fmt.Fprintf(table, "%s\t%d\t%d\n", rule, r.Judged[rule], len(r.Breaches[rule]))
	}
	table.Flush()
	for _, rule := range Rules {
		if breaches := r.Breaches[rule]; len(breaches) > 0 {
			fmt.Fprintf(w, "\nBROKEN: %s\n", rule)
			slices.SortFunc(breaches, byStart)
			r.printSpells(w, breaches)
			if slices.Index(Rules, rule) <= slices.Index(Rules, Exported) {
				r.printStory(w, breaches[0].Slot)
			}
		}
	}
}

func (r *Report) printSpells(w io.Writer, breaches []*record.Entry) {
	for shown := 0; len(breaches) > 0 && shown < spellsShown; shown++ {
		n := 1
		for n < len(breaches) && breaches[n].Start-breaches[n-1].Start < spellGap {
			n++
		}
		nodes, doors, statuses, longest := map[string]int{}, map[string]int{}, map[record.Status]int{}, time.Duration(0)
		for _, e := range breaches[:n] {
			nodes[e.Node]++
			doors[e.Door]++
			statuses[e.Status]++
			longest = max(longest, e.End-e.Start)
		}
		fmt.Fprintf(w, "  %d begun from %.1f s to %.1f s, the longest %v; %s; %s; %s\n    such as %v\n", n,
			(breaches[0].Start - r.begin).Seconds(), (breaches[n-1].Start - r.begin).Seconds(), longest.Round(time.Millisecond),
			tally(nodes), tally(doors), tally(statuses), breaches[n/2])
		breaches = breaches[n:]
	}
	if len(breaches) > 0 {
		fmt.Fprintf(w, "  and %d more\n", len(breaches))
	}
}

func (r *Report) printStory(w io.Writer, name string) {
	fmt.Fprintf(w, "  the story of %q begins:\n", name)
	story := slices.SortedFunc(slices.Values(r.slots[name].entries), byStart)
	for _, e := range story[:min(len(story), storyShown)] {
		fmt.Fprintf(w, "    %v\n", e)
	}
}

func tally[K string | record.Status](counts map[K]int) (text string) {
	for i, key := range slices.Sorted(maps.Keys(counts)) {
		if i > 0 {
			text += ", "
		}
		text += fmt.Sprintf("%v: %d", key, counts[key])
	}
	return text
}
