package raftcheck

import (
	"errors"
	"flag"
	"slices"

	"github.com/verdict-project/verdict/check"
)

// The kinds of event, each with a budget. Any message may also be delayed,
// dropped or duplicated.
const (
	elections  = "elections"
	proposals  = "proposals"
	reads      = "reads"
	heartbeats = "heartbeats"
	crashes    = "crashes"
)

const (
	goalElected   = "a leader elected"
	goalCommitted = "an entry committed"
	goalRead      = "a read served"
)

var nodeNames = []string{"a", "b", "c"}

// misuses are the mistakes that the library's documentation warns of: sending a
// kind of message before what it rests on is stored.
var misuses = map[string]string{"": "", "vote": "MsgVoteResp", "append": "MsgAppResp"}

type scenario struct {
	Version
	budgets map[string]*int
	misuse  string
}

func newScenario(version Version, flags *flag.FlagSet) *scenario {
	s := &scenario{Version: version, budgets: map[string]*int{}}
	for kind, limit := range map[string]int{elections: 2, proposals: 1, reads: 2, heartbeats: 1, crashes: 1} {
		s.budgets[kind] = flags.Int(kind, limit, "the most "+kind+" in a run")
	}
	flags.Func("misuse", "reply to a `vote` or an append before storing it", func(name string) error {
		if _, known := misuses[name]; !known {
			return errors.New("want vote or append")
		}
		s.misuse = name
		return nil
	})
	return s
}

// ladder returns the systems to search: elections with each other kind of event
// in turn, and then all kinds together. A bug is found soonest among few kinds.
func (s *scenario) ladder() (systems []*check.System) {
	others := slices.DeleteFunc([]string{reads, proposals, heartbeats, crashes}, func(kind string) bool { return *s.budgets[kind] == 0 })
	if len(others) > 1 {
		for _, kind := range others {
			systems = append(systems, s.system(elections, kind))
		}
	}
	return append(systems, s.system(append(others, elections)...))
}

func (s *scenario) system(kinds ...string) *check.System {
	sys := &check.System{
		Name:       "etcd raft " + s.Name,
		Nodes:      nodeNames,
		NewNode:    func(id int) check.Node { return newNode(s, id) },
		NewMonitor: newMonitor,
		Budgets:    map[string]int{elections: 0, proposals: 0, reads: 0, heartbeats: 0, crashes: 0},
		Goals:      []string{goalElected, goalCommitted},
		Bounds:     []string{"3 voters; any number of messages dropped, duplicated, delayed and reordered"},
	}
	for _, kind := range kinds {
		sys.Budgets[kind] = *s.budgets[kind]
	}
	if sys.Budgets[reads] > 0 {
		sys.Goals = append(sys.Goals, goalRead)
	}
	if s.misuse != "" {
		sys.Name += ", misuse " + s.misuse
	}
	return sys
}
