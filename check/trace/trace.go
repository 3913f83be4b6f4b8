// Package trace turns a violation into something that a person can read and a
// machine can repeat: a shortest-found run, as text and as a web page.
//
// Everything here runs the handlers through [check.Run], with no reduction and
// no cache, so a trace does not depend on the search that found it being right.
package trace

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Trace is a run that ends in a broken promise.
type Trace struct {
	System   string // the [check.System]'s name
	Property string
	Detail   string
	Steps    []Step
}

// Step is one step of a trace. It is named by its content, not by its position
// in a queue, so a change to the code cannot silently redirect it.
type Step struct {
	Node string
	// Input is the name of an action, or the message if From is set.
	Input string
	From  string
	// State is a hash of the node's state after the step, and of its effects.
	State string
	// Notes tell a reader what the step did. Replay ignores them.
	Notes []string
}

func (s Step) String() string {
	if s.From == "" {
		return s.Node + ": " + quote(s.Input)
	}
	return s.Node + " <- " + s.From + ": " + quote(s.Input)
}

// New shrinks a violation that a search of sys found, and returns its trace,
// which it has written, read back and replayed.
func New(sys *check.System, found *check.Violation) (*Trace, error) {
	if _, err := repeat(sys, found.Steps, repeats); err != nil {
		return nil, err
	}
	steps, ok := Shrink(sys, found)
	if !ok {
		return nil, notAgain(found)
	}
	shrunk, err := repeat(sys, steps, repeats)
	if err != nil {
		return nil, err
	}
	t := shrunk.trace(sys)
	if err := t.confirm(sys, repeats); err != nil {
		return nil, err
	}
	return t, nil
}

// Confirm is the quick part of [New], which every search applies to what it has found. It writes the steps
// as they are, reads them back and replays them once. Its error wraps [check.ErrInvalid].
func Confirm(sys *check.System, found *check.Violation) error {
	run := execute(sys, found.Steps)
	if run.violation == nil || run.violation.Property != found.Property {
		return notAgain(found)
	}
	run.steps = slices.DeleteFunc(run.steps, func(done executed) bool { return done.skipped })
	return run.trace(sys).confirm(sys, 1)
}

func notAgain(found *check.Violation) error {
	return fmt.Errorf("the %d steps found do not break %q when run again: either the search is wrong, or %w",
		len(found.Steps), found.Property, check.ErrNondeterministic)
}

func (t *Trace) confirm(sys *check.System, times int) error {
	var result Result
	read, err := Parse(strings.NewReader(t.String()))
	if err == nil {
		result, err = read.replay(sys, times)
	}
	if err == nil && (result.Violation == nil || result.Diverged != 0) {
		err = errors.New(result.String())
	}
	if err != nil {
		return fmt.Errorf("%w: a run breaks %q, but its trace does not replay from its text (node names must be distinct "+
			"and hold no colon, and messages must print the same every time): %w", check.ErrInvalid, t.Property, err)
	}
	return nil
}

// execution is what happened when a list of steps was run.
type execution struct {
	start     []string // each node's first state, in words
	steps     []executed
	violation *check.Violation
}

type executed struct {
	check.Step
	skipped  bool // it was not enabled
	budgeted bool
	effects  check.Effects
	state    string // in words
	hash     string
}

// repeats is how often a run is compared with itself. Go walks a map of two
// entries in the other order one time in eight.
const repeats = 100

// repeat executes steps, and fails unless that gives the same result each time.
func repeat(sys *check.System, steps []check.Step, times int) (execution, error) {
	runs := make([]execution, times)
	var all sync.WaitGroup
	for i := range runs {
		all.Go(func() { runs[i] = execute(sys, steps) })
	}
	all.Wait()
	for _, again := range runs[1:] {
		for i, step := range runs[0].steps {
			if i >= len(again.steps) || again.steps[i].hash != step.hash {
				return again, fmt.Errorf("step %d (%v) had two different results: %w", i+1, name(sys, step.Step), check.ErrNondeterministic)
			}
		}
	}
	return runs[0], nil
}

// execute takes those of the steps that are enabled, up to the first violation.
func execute(sys *check.System, steps []check.Step) execution {
	run := sys.Start()
	var e execution
	for _, node := range run.Nodes {
		e.start = append(e.start, describe(node))
	}
	for _, step := range steps {
		var done executed
		done, e.violation = take(run, step)
		if e.steps = append(e.steps, done); e.violation != nil {
			break
		}
	}
	return e
}

func take(run *check.Run, step check.Step) (executed, *check.Violation) {
	done := executed{Step: step}
	var node check.Node
	if step.Node != check.Everyone {
		node = run.Nodes[step.Node]
		done.budgeted = slices.ContainsFunc(node.Actions(), func(a check.Action) bool { return a.Name == step.Action && a.Budget != "" })
	}
	var err error
	done.effects, err = run.Do(step)
	done.skipped = errors.Is(err, check.ErrNotEnabled)
	violation, _ := errors.AsType[*check.Violation](err)
	if done.effects.Panic != nil {
		done.state, done.hash = "panicked: "+violation.Detail, "panicked"
	} else {
		// A handler may send to its peers in the order of a map.
		effects := done.effects
		effects.Sent = slices.SortedFunc(slices.Values(effects.Sent), func(a, b check.Message) int { return strings.Compare(snapshot.Key(a), snapshot.Key(b)) })
		sum := snapshot.Sum([]any{node, effects, violation})
		done.state, done.hash = describe(node), hex.EncodeToString(sum[:4])
	}
	return done, violation
}

func (e execution) trace(sys *check.System) *Trace {
	t := &Trace{System: sys.Name}
	if e.violation != nil {
		t.Property, t.Detail = oneLine(e.violation.Property), oneLine(e.violation.Detail)
	}
	for _, done := range e.steps {
		step := name(sys, done.Step)
		step.State, step.Notes = done.hash, append(done.sent(sys), done.seen()...)
		t.Steps = append(t.Steps, step)
	}
	if last := len(t.Steps) - 1; e.violation != nil && e.violation.Stack != "" {
		for call := range strings.SplitSeq(e.violation.Stack, "\n") {
			t.Steps[last].Notes = append(t.Steps[last].Notes, "panic in "+call)
		}
	}
	return t
}

// sent lists the step's messages, with the receivers of equal ones together.
func (e executed) sent(sys *check.System) []string {
	var bodies, lines []string
	receivers := map[string][]string{}
	for _, m := range e.effects.Sent {
		body := m.Delivery().Message
		if receivers[body] == nil {
			bodies = append(bodies, body)
		}
		receivers[body] = append(receivers[body], sys.Nodes[m.To])
	}
	for _, body := range bodies {
		lines = append(lines, "sends to "+strings.Join(receivers[body], ", ")+": "+body)
	}
	return lines
}

func (e executed) seen() []string {
	var lines []string
	for _, event := range e.effects.Events {
		lines = append(lines, oneLine(snapshot.Text(event)))
	}
	return lines
}

// everyone stands in a trace for [check.Everyone].
const everyone = "everyone"

func name(sys *check.System, step check.Step) Step {
	if step.Node == check.Everyone {
		return Step{Node: everyone, Input: step.Action}
	}
	if step.Action != "" {
		return Step{Node: sys.Nodes[step.Node], Input: step.Action}
	}
	return Step{Node: sys.Nodes[step.Node], From: sys.Nodes[step.From], Input: step.Message}
}

// describe uses the node's String method, if it has one.
func describe(node check.Node) string {
	return strings.TrimSpace(strings.TrimPrefix(fmt.Sprintf("%+v", node), "&"))
}

func oneLine(s string) string { return strings.Join(strings.Fields(s), " ") }

// Save writes the trace of sys to path, and its page to path + ".html".
func (t *Trace) Save(sys *check.System, path string) error {
	if err := os.WriteFile(path, []byte(t.String()), 0o644); err != nil {
		return err
	}
	result, err := t.Replay(sys)
	if err != nil {
		return err
	}
	return result.SavePage(path + ".html")
}

// SavePage writes the page of [Result.WritePage] to a file.
func (r Result) SavePage(path string) error {
	var page bytes.Buffer
	if err := r.WritePage(&page); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
