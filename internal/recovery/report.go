package recovery

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// Report tells an operator what a plan will do, and what may have been lost.
type Report struct {
	// Groups lists the groups of each health, in order.
	Groups map[replica.Health][]uint32

	plan        *Plan
	old, layout *topology.Map
	surveys     []*Survey
	conflicts   Records
	// standings has the worst of each node's replicas.
	standings map[string]replica.Standing
	// sealsInDoubt is set if a group may have lost a seal, now or before an earlier recovery.
	sealsInDoubt bool
}

func newReport(p *Plan, old, layout *topology.Map, surveys []*Survey, conflicts Records) (*Report, error) {
	r := &Report{map[replica.Health][]uint32{}, p, old, layout, surveys, conflicts, map[string]replica.Standing{}, false}
	headers := make([][]replica.Header, len(layout.Groups))
	for _, s := range surveys {
		for group, held := range s.Groups {
			// The header that an abandoned plan wrote says nothing of what the old cluster had lost.
			if held.Header == nil || s.Owner.Cluster != p.From {
				continue
			}
			header, err := replica.DecodeHeader(held.Header)
			if err != nil {
				return nil, fmt.Errorf("the survey of %s, group %d: %w", s.Node, group, err)
			}
			header.Standing = max(header.Standing, s.State.Standing)
			if headers[group] = append(headers[group], header); header.Joined {
				r.standings[s.Node] = max(r.standings[s.Node], header.Standing)
			}
		}
	}
	for group := range uint32(len(headers)) {
		health := replica.Assess(headers[group])
		r.Groups[health] = append(r.Groups[health], group)
	}
	return r, nil
}

// String returns the report for a terminal.
func (r *Report) String() string {
	text := fmt.Sprintf("This plan ends cluster %s, which goes on as cluster %s.\n", r.plan.From, r.plan.To)
	section := func(heading string, lines []string) {
		if len(lines) > 0 {
			text += "\n" + heading + ":\n  " + strings.Join(lines, "\n  ") + "\n"
		}
	}
	section("Nodes", r.nodes())
	section("Groups", r.groups())
	section("Seals", r.seals())
	section("Slots that were decided twice", r.conflictLines())
	section("Afterwards, once every node is ready", r.chores())
	return text
}

func (r *Report) nodes() (lines []string) {
	for _, n := range r.layout.Nodes {
		text := "not surveyed; it joins on an empty directory, and nothing on its old disk is ever merged"
		if i := slices.IndexFunc(r.surveys, func(s *Survey) bool { return s.Node == n.Name }); i >= 0 {
			text = r.describe(r.surveys[i])
		}
		lines = append(lines, n.Name+": "+text)
	}
	return lines
}

func (r *Report) describe(s *Survey) string {
	records, salvaged := s.total()
	text := count(records, "record", "records")
	switch standing, joined := r.standings[s.Node]; {
	case s.State.Damage != "":
		text = "damaged"
	case !joined && records == 0:
		text = "empty"
	case s.Owner.Cluster != r.plan.From:
		text += ", not counted as current because it has taken an earlier plan; that plan's report says what it was"
	case !joined:
		text += ", had not caught up"
	case standing == replica.Current:
		text += ", current"
	case standing == s.State.Standing:
		text += ", may be old (" + s.State.Reason + ")"
	default:
		text += ", may be old (the node found that at an earlier start, and has not caught up since)"
	}
	if salvaged > 0 || s.State.Damage != "" {
		text += "; " + count(salvaged, "record", "records") + " can be salvaged from its logs and damaged files"
	}
	return text
}

func (r *Report) groups() (lines []string) {
	if groups := r.Groups[replica.Sound]; len(groups) > 0 {
		lines = append(lines, count(len(groups), "group has", "groups have")+" lost nothing.")
	}
	if groups := r.Groups[replica.Unproven]; len(groups) > 0 {
		lines = append(lines, count(len(groups), "group has", "groups have")+
			" lost nothing, provided that each directory holds all that its node ever wrote: "+ranges(groups))
	}
	if groups := r.Groups[replica.Wounded]; len(groups) > 0 {
		lines = append(lines, count(len(groups), "group", "groups")+" MAY HAVE LOST DECISIONS, and would decide those slots again: "+ranges(groups))
	}
	for _, s := range r.surveys {
		nameless := 0
		groups := slices.DeleteFunc(slices.Clone(r.Groups[replica.Wounded]), func(group uint32) bool { return s.Groups[group].Nameless == 0 })
		for _, group := range groups {
			nameless += s.Groups[group].Nameless
		}
		if nameless > 0 {
			lines = append(lines, "The log of "+s.Node+" shows "+count(nameless, "recent decision whose name is", "recent decisions whose names are")+
				" damaged. Each IS LOST unless another disk has it, so check your own records for these groups: "+ranges(groups))
		}
	}
	return lines
}

func (r *Report) seals() []string {
	switch found := "The disks show " + count(len(r.plan.Sealed), "seal", "seals") + ". "; {
	case len(r.plan.Sealed) == 0 || !r.sealsInDoubt:
		return nil
	case r.plan.Choices.SealLater:
		return append([]string{found + "In a group that has lost them, SEALED SLOTS CAN BE WON.",
			"Before you let clients in, import your export, and run 'verdict seal' for each prefix under \"sealed\" in " + PlanFile + "."}, r.withdrawals()...)
	default:
		return []string{found + "Every group gets them, so no sealed slot can be won.",
			"A LOST DECISION UNDER A SEAL THEN READS AS NEVER DECIDED, and no import can restore it. If you have an export, plan with --seal-later."}
	}
}

func (r *Report) withdrawals() (lines []string) {
	if len(r.plan.Withdrawn) == 0 {
		return nil
	}
	var groups []uint32
	for group := range uint32(len(r.layout.Groups)) {
		if r.plan.withdrawnFrom(group) != nil {
			groups = append(groups, group)
		}
	}
	lines = []string{"It takes back the seals that an earlier recovery may have given to these groups: " + ranges(groups)}
	logs := map[string]bool{}
	for _, s := range r.surveys {
		for _, slot := range s.Filled {
			if slices.ContainsFunc(r.plan.Withdrawn, func(w retention.ImposedSeal) bool { return w.Span.Contains(slot) }) {
				logs[path.Dir(slot)] = true
			}
		}
	}
	if len(logs) > 0 {
		lines = append(lines, "It CANNOT take back the copies that were decided in the gaps of "+count(len(logs), "log", "logs")+
			" of once. The import may print those slots; once still finds each log's last record.")
	}
	return lines
}

func (r *Report) conflictLines() (lines []string) {
	for _, slot := range slices.Sorted(maps.Keys(r.conflicts)) {
		fate := "  It goes on refusing, unless you add --keep ID."
		if kept, chosen := r.plan.Kept[slot]; chosen {
			fate = "  It keeps " + admin.ChoiceID(slot, kept.Proposal) + "."
		}
		lines = append(lines, strings.Split(admin.ConflictOf(slot, r.conflicts[slot]).String()+fate, "\n")...)
	}
	return lines
}

func (r *Report) chores() (lines []string) {
	for _, n := range r.layout.Nodes {
		if was, member := r.old.NodeNamed(n.Name); !member {
			lines = append(lines, "verdict node remove "+n.Name+"   # it is a member only so that its records are merged")
		} else if was.Leaving {
			lines = append(lines, "verdict node remove "+n.Name+"   # it was leaving, and the recovery ends that change")
		}
	}
	return lines
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

// ranges writes rising numbers as in "0-3, 7".
func ranges(numbers []uint32) string {
	var parts []string
	for first, last := 0, 0; first < len(numbers); first = last + 1 {
		for last = first; last+1 < len(numbers) && numbers[last+1] == numbers[last]+1; {
			last++
		}
		if parts = append(parts, fmt.Sprint(numbers[first])); last > first {
			parts[len(parts)-1] += fmt.Sprint("-", numbers[last])
		}
	}
	return strings.Join(parts, ", ")
}
