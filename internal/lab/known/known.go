// Package known marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is named TestKnownIssue..., stands behind the build tag "known", and has an entry in
// docs/known-issues.md. It plays its case to the end, and hands this package what went wrong.
// Whatever else it asserts, such as its set-up and that no answer was wrong, fails it as usual.
//
// The tag shows that each known issue still stands; there is no gain to measure. It is off since these tests wait out
// deadlines, and some need a machine to themselves. Turn it on, by ".ci/run known", after a change that might mend one. No
// journal entry is about the tag; journal/eased-tests.md says which tests went behind it.
package known

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

// Issue reports a bug that its test shows in every run. It fails the test if
// broken is nil, so that a bug that has been mended cannot stay on the list.
func Issue(t testing.TB, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known issue did not show: if it is mended, make this an ordinary test, and take it out of docs/known-issues.md")
		return
	}
	Note(t, "EXPECTED FAILURE", broken.Error())
}

// Ceiling bounds the harm that a known issue may do. Set it well above the worst that a sound run has shown.
type Ceiling struct {
	text     string
	exceeded bool
}

// AtMost returns the ceiling most, for a figure that the test has measured.
func AtMost[T cmp.Ordered](what string, got, most T) Ceiling {
	return Ceiling{fmt.Sprintf("%s: %v, of at most %v", what, got, most), got > most}
}

// Race reports a bug that its test shows only in some runs, or on some machines. So the test
// passes whether or not the bug shows, and fails if the bug has grown beyond a ceiling.
func Race(t testing.TB, broken error, ceiling Ceiling, more ...Ceiling) {
	t.Helper()
	for _, c := range append(more, ceiling) {
		if Note(t, "MARGIN", c.text); c.exceeded {
			t.Errorf("this is worse than the known issue: %s", c.text)
		}
	}
	if broken == nil {
		Note(t, "NOT SHOWN THIS TIME", "it shows only in some runs")
		return
	}
	Issue(t, broken)
}

// NotRun skips a test for which this machine lacks something. That fails .ci/run.
func NotRun(t testing.TB, why string) {
	t.Helper()
	Note(t, "NOT RUN", why)
	t.SkipNow()
}

// Inconclusive ends a test whose deadlines say nothing because the machine stalled. It must have judged every answer.
// The test is skipped, and does not pass. "go test" prints no skips, so .ci/run names a file in which to list them.
func Inconclusive(t testing.TB, why string) {
	t.Helper()
	Note(t, "INCONCLUSIVE", why)
	t.SkipNow()
}

// Note logs a line that the summary of .ci/run repeats, even if the test's own output is not printed.
func Note(t testing.TB, kind, text string) {
	t.Helper()
	line := fmt.Sprintf("%s: %s: %s", kind, t.Name(), text)
	t.Log(line)
	if path := os.Getenv("VERDICT_CI_NOTES"); path != "" {
		notes, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err == nil {
			_, err = fmt.Fprintln(notes, strings.SplitN(line, "\n", 2)[0])
			err = errors.Join(err, notes.Close())
		}
		if err != nil {
			t.Error(err)
		}
	}
}
