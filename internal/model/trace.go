package model

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/trace"
)

// Open returns the system that a trace or a certificate names.
func Open(name string) (*check.System, error) {
	scenario, err := Parse(name)
	if err != nil {
		return nil, err
	}
	return scenario.System(), nil
}

// Replay runs the trace in a file on this program's handlers.
func Replay(path string) (trace.Result, error) {
	t, err := trace.Load(path)
	if err != nil {
		return trace.Result{}, err
	}
	system, err := Open(t.System)
	if err != nil {
		return trace.Result{}, fmt.Errorf("%s: %w", path, err)
	}
	return t.Replay(system)
}
