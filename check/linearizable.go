package check

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Call is the event with which a node shows the [Linearizable] monitor that an operation begins.
type Call struct {
	// ID tells apart operations that are open at one node at one time. It may be used again.
	ID    int
	Input any
}

// Return is the event with which the same node shows that the operation has ended. One
// that never ends, as after a crash or a timeout, may take effect at any time or not at all.
type Return struct {
	ID     int
	Output any
}

// Linearizability is the Property that the [Linearizable] monitor judges.
const Linearizability = "linearizability"

// Linearizable returns a [System.NewMonitor] that objects unless each operation seems to
// take effect at one instant between its [Call] and its [Return]. Any other event is a
// violation too, so that an operation cannot go unjudged by mistake.
//
// Apply is the sequential specification: it returns the state and the output that follow
// from an input, and may change the state that it is given, which is a deep copy. Outputs
// are compared with [reflect.DeepEqual].
func Linearizable[State any](start State, apply func(state State, input any) (State, any)) func() Monitor {
	return func() Monitor {
		return &linearizer[State]{apply: apply, possible: []linearization[State]{{state: copyOf(start)}}}
	}
}

// Read and Write are the inputs of a [Register]. A read returns the value, and a write nil.
type (
	Read  struct{}
	Write struct{ Value any }
)

// Register returns a [Linearizable] monitor of one variable that is read and written.
func Register(initial any) func() Monitor {
	return Linearizable(initial, func(value, input any) (any, any) {
		if write, ok := input.(Write); ok {
			return write.Value, nil
		}
		_ = input.(Read) // any other input is a mistake, and panics
		return value, value
	})
}

// linearizer keeps no history, but only what the history leaves possible, so that runs
// which end alike are one state. It puts off placing an operation until one returns
// (just-in-time linearization: Lowe, "Testing for linearizability", 2017).
type linearizer[State any] struct {
	apply    func(State, any) (State, any) `check:"-"`
	open     []operation                   // sorted, with their inputs
	possible []linearization[State]        // sorted by key
}

// operation is a call, with its input or its output.
type operation struct {
	node, id int
	value    any
}

// linearization is what came of one order of the operations so far.
type linearization[State any] struct {
	state State
	// done is the open operations that have taken effect: sorted, with their outputs.
	done []operation
}

func (l *linearizer[State]) Observe(node int, event any) error {
	switch e := event.(type) {
	case Call:
		if _, open := find(l.open, operation{node: node, id: e.ID}); open {
			return &Violation{Property: Linearizability, Detail: fmt.Sprintf("node %d begins operation %d, which is still open there", node, e.ID)}
		}
		l.open = with(l.open, operation{node, e.ID, e.Input})
	case Return:
		return l.finish(operation{node, e.ID, e.Output})
	default:
		return &Violation{Property: Linearizability, Detail: fmt.Sprintf("node %d shows a %T, which is neither a check.Call nor a check.Return", node, event)}
	}
	return nil
}

// finish keeps the orders in which an operation has taken effect with that output,
// perhaps after some of the other open ones.
func (l *linearizer[State]) finish(ended operation) error {
	call, open := find(l.open, ended)
	if !open {
		return &Violation{Property: Linearizability, Detail: fmt.Sprintf("node %d ends operation %d, which is not open there", ended.node, ended.id)}
	}
	// Keys must be exact, since a specification may tell nil from empty as a node may.
	keys := new(snapshot.Scope).NewEncoder()
	seen, kept, outputs := map[string]bool{}, map[string]linearization[State]{}, map[string]bool{}
	for queue := slices.Clone(l.possible); len(queue) > 0; queue = queue[1:] {
		order := queue[0]
		if i, done := find(order.done, ended); done {
			if output := order.done[i].value; reflect.DeepEqual(output, ended.value) {
				order.done = without(order.done, i)
				order = copyOf(order)
				kept[keys.Key(order)] = order
			} else {
				outputs[strconv.Quote(snapshot.Text(output))] = true
			}
			continue
		}
		for _, next := range l.open {
			if _, done := find(order.done, next); !done {
				state, output := l.apply(copyOf(order.state), copyOf(next.value))
				longer := linearization[State]{state, with(order.done, operation{next.node, next.id, output})}
				if key := keys.Key(longer); !seen[key] {
					seen[key], queue = true, append(queue, longer)
				}
			}
		}
	}
	if len(kept) == 0 {
		return &Violation{Property: Linearizability, Detail: fmt.Sprintf("%s at node %d returns %q, but in any order of the operations it returns %s",
			snapshot.Text(l.open[call].value), ended.node, snapshot.Text(ended.value), strings.Join(slices.Sorted(maps.Keys(outputs)), " or "))}
	}
	l.open, l.possible = without(l.open, call), make([]linearization[State], 0, len(kept))
	for _, key := range slices.Sorted(maps.Keys(kept)) {
		l.possible = append(l.possible, kept[key])
	}
	return nil
}

func copyOf[T any](v T) T { return snapshot.Clone(new(snapshot.Scope), v) }

func find(sorted []operation, op operation) (int, bool) {
	return slices.BinarySearchFunc(sorted, op, func(a, b operation) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.id, b.id)) })
}

// with and without return a new slice that is nil or else full, so that equal ones have equal keys.
func with(sorted []operation, op operation) []operation {
	i, _ := find(sorted, op)
	return slices.Clip(slices.Concat(sorted[:i], []operation{op}, sorted[i:]))
}

func without(sorted []operation, i int) []operation {
	return slices.Clip(slices.Concat(sorted[:i], sorted[i+1:]))
}
