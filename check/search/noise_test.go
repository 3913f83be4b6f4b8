package search_test

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// noisyRule says: in a state, on a message (or an action, if on is -1), go to a state, send some messages and perhaps show an event.
type noisyRule struct {
	in, on, to int
	send       [][2]int // receiver and body
	show       []int
}

var noisyRules = [][]noisyRule{{
	{0, 3, 2, [][2]int{{0, 2}}, nil},
	{0, -1, 3, [][2]int{{2, 2}, {1, 0}}, nil},
	{2, 1, 4, nil, nil},
	{3, 0, 3, [][2]int{{1, 1}}, nil},
	{4, 2, 7, nil, []int{1}},
}, {
	{0, 0, 2, [][2]int{{1, 2}, {3, 0}}, nil},
	{0, 2, 1, [][2]int{{1, 2}}, nil},
	{0, 3, 0, nil, []int{0}},
	{1, 4, 3, [][2]int{{2, 0}}, nil},
	{2, 1, 5, nil, nil},
	{5, 1, 6, nil, nil},
	{6, 2, 8, [][2]int{{2, 3}}, nil},
}, {
	{0, 2, 3, [][2]int{{0, 0}, {2, 4}, {1, 4}}, nil},
	{0, 3, 2, [][2]int{{0, 0}, {2, 4}, {1, 4}}, nil},
	{0, 4, 2, [][2]int{{1, 3}}, nil},
	{0, -1, 2, [][2]int{{1, 2}, {1, 4}}, nil},
	{2, 0, 3, nil, nil},
	{2, 2, 3, [][2]int{{0, 1}}, nil},
	{3, 3, 6, nil, []int{0}},
	{3, 4, 4, [][2]int{{2, 0}}, nil},
	{3, -1, 3, [][2]int{{2, 3}}, nil},
	{4, 4, 6, [][2]int{{2, 2}}, nil},
	{5, -1, 0, nil, nil},
	{6, 0, 3, nil, nil},
	{6, 3, 5, [][2]int{{0, 3}}, nil},
}, {
	{0, -1, 3, [][2]int{{3, 3}}, nil},
	{3, 3, 6, nil, nil},
	{6, 0, 7, [][2]int{{0, 0}}, nil},
}}

type noisyNode struct{ id, state int }

func (n *noisyNode) find(on int) *noisyRule {
	for i, r := range noisyRules[n.id] {
		if r.in == n.state && r.on == on {
			return &noisyRules[n.id][i]
		}
	}
	return nil
}

func (n *noisyNode) Actions() []check.Action {
	if n.find(-1) == nil {
		return nil
	} else if n.id == 3 {
		return []check.Action{{Name: "z", Budget: "z"}}
	}
	return []check.Action{{Name: "go"}}
}

func (n *noisyNode) Act(env *check.Env, _ string) { n.Receive(env, 0, -1) }

func (n *noisyNode) Receive(env *check.Env, _ int, body any) {
	if r := n.find(body.(int)); r != nil {
		n.state = r.to
		for _, m := range r.send {
			env.Send(m[0], m[1])
		}
		for _, e := range r.show {
			env.Observe(e)
		}
	}
}

// contentMonitor never objects.
type contentMonitor struct{ state int }

func (m *contentMonitor) Observe(_ int, event any) error {
	m.state = [][2]int{{1, 0}, {3, 1}, {2, 2}, {4, 4}, {4, 4}}[m.state][event.(int)]
	return nil
}

// Here a step that sends only noise leads from one root of an exit to another, and lies outside the view that has the exit.
func TestAWrongGuessOfNoiseBeyondAnExitOnlyCostsTime(t *testing.T) {
	sys := &check.System{
		Name: "table", Nodes: []string{"a", "b", "c", "d"}, Budgets: map[string]int{"z": 1},
		NewNode:    func(id int) check.Node { return &noisyNode{id: id} },
		NewMonitor: func() check.Monitor { return new(contentMonitor) },
		Noise:      func(body any) bool { return body == 1 },
	}
	if report, err := search.Merge(t.Context(), sys, search.Options{Workers: 1}); err != nil || report.Outcome != check.Safe {
		t.Errorf("%v%v", report, err)
	}
}
