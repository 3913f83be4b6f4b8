package ladder

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/model"
)

// Summary says in plain words what a check that found no violation has shown. It is made
// from the reports, so it cannot claim a search that was not run or did not end.
type Summary struct {
	Proved  []string `json:"proved"`
	Sampled []string `json:"only_sampled"`
	// Unfinished are the searches that came to no result, as when they were stopped.
	Unfinished []string `json:"unfinished,omitempty"`
	NotCovered []string `json:"not_covered"`
	// LeftOut is what the whole ladder would add to a plain check.
	LeftOut []string `json:"left_out,omitempty"`
}

// Summary sums up the searches. If bounds were given and proved, those that led up to them are left out.
func (p Plan) Summary(result Result) Summary {
	reports := result.Searches
	if p.Goal != nil && result.Outcome == check.Safe {
		reports = []check.Report{result.Report}
	}
	var proved, sampled, unfinished []Scenario
	var s Summary
	for _, report := range reports {
		scenario, _ := model.Parse(report.System) // it is the name that a scenario gave itself
		switch report.Outcome {
		case check.Safe:
			proved = append(proved, scenario)
		case check.Sampled:
			sampled = append(sampled, scenario)
		case check.Incomplete, check.Vacuous, check.Doubtful, check.Violated:
			unfinished = append(unfinished, scenario)
		}
	}
	s.Proved, s.Sampled, s.Unfinished = describe(proved, nil), describe(sampled, proved), describe(unfinished, nil)
	if all := len(p.rungs()); len(reports) < all && result.Outcome == check.Incomplete {
		s.Unfinished = append(s.Unfinished, fmt.Sprintf("%d of the %d searches, which never began", all-len(reports), all))
	}

	all := slices.Concat(proved, sampled, unfinished)
	var absent []string
	for _, e := range events {
		if e.most(all) == 0 && e.none != "" {
			absent = append(absent, e.none)
		}
	}
	if len(absent) > 0 {
		s.NotCovered = append(s.NotCovered, strings.Join(absent, ", "))
	}
	s.NotCovered = append(s.NotCovered, omittedByAll(all)...)
	s.NotCovered = append(s.NotCovered, "larger numbers, and other mixes",
		"claims of several names, chains and 'once', whose searches are tests of the source",
		"all that is outside the replica: the store, the network code and the timers ('verdict chaos' tests those)")
	if p.isPlain() {
		s.LeftOut = []string{leftOutOfPlain()}
	}
	return s
}

func omittedByAll(scenarios []Scenario) (omitted []string) {
	for i, s := range scenarios {
		if own := s.Omissions(); i == 0 {
			omitted = own
		} else {
			omitted = slices.DeleteFunc(omitted, func(hidden string) bool { return !slices.Contains(own, hidden) })
		}
	}
	return omitted
}

func leftOutOfPlain() string {
	var extra, samples, skipped int64
	for _, r := range standard(true) {
		if samples, skipped = samples+r.samples, skipped+r.skipped; r.extra {
			extra++
		}
	}
	return fmt.Sprintf("what --whole-ladder adds: %d costly proofs, %d%% of its random runs, and a hundred repeats of each new kind of step, "+
		"which test that the handlers are deterministic (here only the smallest scenarios had those)", extra, 100*skipped/samples)
}

// describe gives a line to each size of group, with the most of each event in any of its scenarios.
// Of several scenarios it leaves out the events that the earlier ones, described before, have as often.
func describe(scenarios, earlier []Scenario) (lines []string) {
	for _, size := range []int{3, 5} {
		otherSize := func(s Scenario) bool { return s.Replicas != size }
		sized, told := slices.DeleteFunc(slices.Clone(scenarios), otherSize), slices.DeleteFunc(slices.Clone(earlier), otherSize)
		if len(sized) < 2 {
			told = nil
		}
		var parts []string
		for _, e := range events {
			switch n := e.most(sized); {
			case n <= e.most(told):
			case n == 1:
				parts = append(parts, e.one)
			default:
				parts = append(parts, fmt.Sprintf("%d %s", n, e.many))
			}
		}
		switch list := strings.Join(parts, ", "); {
		case len(sized) == 0:
		case len(sized) == 1:
			lines = append(lines, fmt.Sprintf("%d replicas with %s", size, list))
		case len(told) == 0:
			lines = append(lines, fmt.Sprintf("%d replicas, in %d scenarios that each have a few of: %s", size, len(sized), list))
		case list == "":
			lines = append(lines, fmt.Sprintf("%d replicas, in %d larger mixes of the same", size, len(sized)))
		default:
			lines = append(lines, fmt.Sprintf("%d replicas, in %d larger mixes of the same, and of %s", size, len(sized), list))
		}
	}
	return lines
}

// event is something that may happen in a scenario, with the words for one, several and none of it.
type event struct {
	one, many, none string
	count           func(Scenario) int
}

func (e event) most(scenarios []Scenario) (most int) {
	for _, s := range scenarios {
		most = max(most, e.count(s))
	}
	return most
}

var events = []event{
	{"one proposer", "competing proposers", "", func(s Scenario) int { return s.Proposers }},
	{"a retry", "retries", "retries", retries},
	{"a read", "reads", "reads", func(s Scenario) int { return s.Reads }},
	{"a cancelled call", "cancelled calls", "cancelled calls", func(s Scenario) int { return s.Cancels }},
	{"a second slot", "", "a second slot", once(func(s Scenario) bool { return s.Slots > 1 })},
	{"a crash", "crashes", "crashes", func(s Scenario) int { return s.Crashes }},
	{"a reboot", "reboots", "reboots", func(s Scenario) int { return s.Reboots }},
	{"a lost disk", "lost disks", "lost disks", func(s Scenario) int { return s.DiskLosses + s.PutBack }},
	{"a disk lost after another has caught up", "disks lost after others have caught up", "disks lost after others have caught up", func(s Scenario) int { return s.LaterLosses }},
	{"a parked replica", "parked replicas", "parked replicas", func(s Scenario) int { return s.Parks + s.Parked }},
	{"a machine declared lost", "machines declared lost", "machines declared lost", func(s Scenario) int { return s.Lost }},
	{"a spare machine", "spare machines", "spare machines", func(s Scenario) int { return s.Spares }},
	{"a copied disk", "copied disks", "copied disks", func(s Scenario) int { return s.Copies }},
	{"a disk error", "disk errors", "disk errors", func(s Scenario) int { return s.ReadErrors }},
	{"a background repair", "background repairs", "background repair", func(s Scenario) int { return s.Repairs }},
	{"a change of members", "", "changes of members", once(func(s Scenario) bool { return s.Move })},
	{"a change of home", "", "changes of home", once(func(s Scenario) bool { return s.Rehome })},
	{"a turn of a stand-in", "turns of stand-ins", "stand-ins", func(s Scenario) int { return s.StandIns }},
	{"the group's first start", "", "the group's first start", once(func(s Scenario) bool { return s.Forming })},
	{"a recovery", "", "recoveries", once(func(s Scenario) bool { return s.Recovery })},
	{"a seal", "", "seals", once(func(s Scenario) bool { return s.Seal })},
	{"a retirement", "", "retirements", once(func(s Scenario) bool { return s.Retire })},
	{"an export", "", "exports", once(func(s Scenario) bool { return s.Export })},
	{"an operator's override", "", "operators' overrides", once(func(s Scenario) bool { return s.Vouches || s.Trusted })},
	{"answers in time once faults stop", "", "answers in time", once(func(s Scenario) bool { return s.Progress })},
}

// once counts what either happens in a scenario or does not.
func once(happens func(Scenario) bool) func(Scenario) int {
	return func(s Scenario) int {
		if happens(s) {
			return 1
		}
		return 0
	}
}

func retries(s Scenario) int {
	if s.Each {
		return s.Retries * s.Proposers
	}
	return s.Retries
}

// String lays the summary out in lines of at most about a hundred columns.
func (s Summary) String() string {
	const indent, width = 15, 100
	var b strings.Builder
	section := func(label string, items []string) {
		if len(items) == 0 {
			items = []string{"nothing"}
		}
		for _, item := range items {
			line := fmt.Sprintf("%-*s", indent-1, label)
			for word := range strings.FieldsSeq(item) {
				if len(line)+len(word) >= width {
					b.WriteString(line + "\n")
					line = strings.Repeat(" ", indent+1)
				}
				line += " " + word
			}
			b.WriteString(line + "\n")
			label = ""
		}
	}
	section("Proved safe:", s.Proved)
	if len(s.Sampled) > 0 {
		section("Only sampled:", s.Sampled)
	}
	if len(s.Unfinished) > 0 {
		section("Not finished:", s.Unfinished)
	}
	section("Not covered:", s.NotCovered)
	if len(s.LeftOut) > 0 {
		section("Left out:", s.LeftOut)
	}
	return b.String()
}
