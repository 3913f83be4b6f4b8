//go:build known

package edge

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// Networks take turns, so a flood in which each hello has its own is served in order of arrival.
func TestKnownIssueAFloodOfHellosFromManyNetworksKeepsEverybodyOut(t *testing.T) {
	known.Issue(t, shakeHandsBesideAFlood(t, "2001:db8:%x:%x::1", "10.0.0.2"))
}
