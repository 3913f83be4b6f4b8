// Package known marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is named TestKnownIssue..., stands behind the build tag "known", and has a line under
// "Known issues" in the README. It plays its case to the end, and hands this package what went wrong.
// Whatever else it asserts, such as its set-up and that no answer was wrong, fails it as usual.
package known

import "testing"

// Issue reports a bug that its test shows in every run. It fails the test if
// broken is nil, so that a bug that has been mended cannot stay on the list.
func Issue(t testing.TB, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known issue did not show: if it is mended, make this an ordinary test, and take it out of the README")
		return
	}
	t.Logf("EXPECTED FAILURE: %s: %v", t.Name(), broken)
}

// Race reports a bug that its test shows only in some runs, or on some machines.
func Race(t testing.TB, broken error) {
	t.Helper()
	if broken == nil {
		t.Logf("NOT SHOWN THIS TIME: %s", t.Name())
		return
	}
	Issue(t, broken)
}
