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
// from an input. It is given copies of both, whose fields, maps and slices it may change. What a
// pointer leads to is not copied, since it may be known by its address, as a sentinel error is. So
// apply must replace that and not change it, or the search ends in an error that names the field.
// Outputs are compared with [reflect.DeepEqual].
func Linearizable[State any](start State, apply func(state State, input any) (State, any)) func() Monitor {
	return func() Monitor {
		state, err := exactCopy(start)
		return &linearizer[State]{apply: apply, invalid: err, possible: []linearization[State]{{state: state}}}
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
	invalid  error                         `check:"-"` // why the start cannot be copied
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
	if l.invalid != nil {
		return l.invalid
	}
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
	seen, kept, outputs := orders[State]{keys: keys}, orders[State]{keys: keys}, map[string]bool{}
	for queue := slices.Clone(l.possible); len(queue) > 0; queue = queue[1:] {
		order := queue[0]
		if i, done := find(order.done, ended); done {
			if output := order.done[i].value; reflect.DeepEqual(output, ended.value) {
				state, err := exactCopy(order.state)
				if err != nil {
					return err
				}
				kept.add(linearization[State]{state, snapshot.CloneValues(without(order.done, i))})
			} else {
				outputs[strconv.Quote(snapshot.Text(output))] = true
			}
			continue
		}
		for _, next := range l.open {
			if _, done := find(order.done, next); !done {
				state, output, err := l.try(keys, order.state, next.value)
				if err != nil {
					return err
				}
				if longer := (linearization[State]{state, with(order.done, operation{next.node, next.id, output})}); seen.add(longer) {
					queue = append(queue, longer)
				}
			}
		}
	}
	if len(kept.all) == 0 {
		return &Violation{Property: Linearizability, Detail: fmt.Sprintf("%s at node %d returns %q, but in any order of the operations it returns %s",
			snapshot.Text(l.open[call].value), ended.node, snapshot.Text(ended.value), strings.Join(slices.Sorted(maps.Keys(outputs)), " or "))}
	}
	l.open, l.possible = without(l.open, call), make([]linearization[State], 0, len(kept.all))
	slices.SortStableFunc(kept.all, func(a, b keyed[State]) int { return strings.Compare(a.key, b.key) })
	for _, order := range kept.all {
		l.possible = append(l.possible, order.linearization)
	}
	return nil
}

// specified is what a specification is given. An error names its fields.
type specified[State any] struct {
	State State
	Input any
}

// try applies an input to a state, and leaves both as they are for the other orders.
func (l *linearizer[State]) try(keys *snapshot.Encoder, state State, input any) (_ State, output any, err error) {
	given := specified[State]{state, input}
	before := keys.Key(given)
	if state, err = exactCopy(state); err != nil {
		return state, nil, err
	}
	state, output = l.apply(state, snapshot.CloneValues(input))
	if field := keys.Difference(before, given); field != "" {
		err = fmt.Errorf("%w: the specification changes %s, which lies behind a pointer; point to a changed copy instead", ErrInvalid, field)
	}
	return state, output, err
}

// exactCopy fails for a state whose copy would not act as it does, as when a pointer leads into one of its slices.
func exactCopy[State any](state State) (State, error) {
	copied := snapshot.CloneValues(state)
	keys := (&snapshot.Scope{IgnoreCapacity: true}).NewEncoder()
	if field := keys.Difference(keys.Key(specified[State]{State: state}), specified[State]{State: copied}); field != "" {
		return copied, fmt.Errorf("%w: the specification's state cannot be copied, because %s shares memory with another part of it", ErrInvalid, field)
	}
	return copied, nil
}

// orders is a set, oldest first. Two that hold the same data are one only if their
// pointers are the same too, since a specification can tell two sentinels with one text apart.
type orders[State any] struct {
	keys  *snapshot.Encoder
	known map[[2]string]bool
	all   []keyed[State] // this also keeps each address in known from being used again
}

type keyed[State any] struct {
	key string
	linearization[State]
}

// add reports whether the order is new.
func (o *orders[State]) add(order linearization[State]) bool {
	key := o.keys.Key(order)
	identity := [2]string{key, o.keys.Addresses()}
	if o.known[identity] {
		return false
	} else if o.known == nil {
		o.known = map[[2]string]bool{}
	}
	o.known[identity], o.all = true, append(o.all, keyed[State]{key, order})
	return true
}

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
