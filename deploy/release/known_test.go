//go:build known

package main

import (
	"path/filepath"
	"testing"
)

// The node's own container holds only its own.
//
// This module cannot import internal/lab/known, so the test does what known.Issue does.
func TestKnownIssueAPodHoldsKeysThatAreNotItsOwn(t *testing.T) {
	c := newCluster(t)
	c.apply(valuesOf(found(t, 0, 1, 2, 3, 4), ""))
	var others []string
	for _, key := range must(filepath.Glob(c.create(0).admin().root + "/keys/*/tls.key")) {
		if owner := filepath.Base(filepath.Dir(key)); owner != podName(0) {
			others = append(others, owner)
		}
	}
	if len(others) == 0 {
		t.Fatal("the known issue did not show: if it is mended, make this an ordinary test, and take it out of the README")
	}
	t.Logf("EXPECTED FAILURE: %s: pod 0 holds the keys of %v", t.Name(), others)
}
