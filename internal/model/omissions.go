package model

import "strings"

// omissions are the ways in which a scenario does less than a server, beyond having few events. Each names its switch.
var omissions = []struct {
	hides   string
	applies func(*Scenario) bool
}{
	{"proposals and reads in runs, as a server sends those of new slots (--runs adds them)", func(s *Scenario) bool { return !s.Runs }},
	{"the renewal by which a restarted home earns its ballot back, as in a server (--renewal adds it)", func(s *Scenario) bool { return s.Crashes > 0 && !s.homesCopy() }},
	{"a claim that is withheld until it can catch up, as in a server (--reticent adds it)", func(s *Scenario) bool { return s.ChangesEpoch() && !s.Reticent }},
	{"sources that must have met each other, as in a server (--introductions adds that)", func(s *Scenario) bool { return s.ChangesEpoch() && !s.Introductions }},
	{"messages to a replica that is flushing a new epoch, standing, turn or marker (--hurried adds them)", func(s *Scenario) bool { return s.waits() && !s.Prompt }},
	{"writes that wait for a flush (--prompt)", func(s *Scenario) bool { return s.Prompt }},
	{"rivals that join an open round (--no-joins)", func(s *Scenario) bool { return s.NoJoins }},
	{"replicas other than the home before their first restart (--restarted)", func(s *Scenario) bool { return s.Restarted }},
	{"disks put back to an earlier state (--wipes)", func(s *Scenario) bool { return s.Wipes }},
	{"any loss of a disk but the last nodes' return to one snapshot (--snapshots)", func(s *Scenario) bool { return s.Snapshots }},
	{"reads at all nodes but one (--one-reader)", func(s *Scenario) bool { return s.OneReader }},
	{"proposals at the slot's first home (--home-away)", func(s *Scenario) bool { return s.HomeAway }},
	{"proposals and turns of the seats that are passed over from the start (--passed)", func(s *Scenario) bool { return s.Passed > 0 }},
	{"all that comes before the new holder's claim (--claimed)", func(s *Scenario) bool { return s.Claimed }},
	{"all that comes before a spare machine votes (--spared)", func(s *Scenario) bool { return s.Spared }},
	{"all that comes before the parked replicas vote again (--resumed)", func(s *Scenario) bool { return s.Resumed }},
	{"all that comes before the return to a snapshot, and catch-ups at all nodes but one (--went-back)", func(s *Scenario) bool { return s.WentBack }},
	{"proposals and copies (--only-stamps)", func(s *Scenario) bool { return s.OnlyStamps }},
}

// Omissions says what the scenario leaves out of the events that it has.
func (s Scenario) Omissions() (hidden []string) {
	for _, o := range omissions {
		if o.applies(&s) {
			hidden = append(hidden, o.hides)
		}
	}
	return hidden
}

// settingsText lists every switch, so that a report cannot be silent about one that has no bound of its own.
func (s *Scenario) settingsText() []string {
	var on, off []string
	for _, setting := range s.Settings() {
		if setting.Flag != nil && *setting.Flag {
			on = append(on, setting.Name)
		} else if setting.Flag != nil {
			off = append(off, setting.Name)
		}
	}
	if len(on) == 0 {
		on = []string{"none"}
	}
	return []string{"switches on: " + strings.Join(on, ", "), "switches off: " + strings.Join(off, ", ")}
}
