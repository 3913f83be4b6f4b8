// Package heavy keeps the tests that take about a second of processor, or wait long, out of a plain "go test ./...".
//
// The tag "heavy" adds them, and so do "long" and "known". They take several times as long as the rest, so the tag is off
// for the sake of small machines. Turn it on for the packages that you change. CI does for
// all of them, also under the race detector (journal/faster-ci.md).
package heavy

import "testing"

// Skip skips the test unless On.
func Skip(t testing.TB) {
	t.Helper()
	if !On {
		t.Skip("it is heavy on the processor: add -tags heavy")
	}
}

// SkipSearch is Skip for a long search of a model, which also stays out of the race detector's runs. It would take ten times as long there.
func SkipSearch(t testing.TB) {
	t.Helper()
	if Skip(t); testing.Short() {
		t.Skip("it is a long search: leave out -short")
	}
}
