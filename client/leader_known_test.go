//go:build known

package client

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueACutOfHalfAShortLeaseEndsATerm(t *testing.T) {
	var broken error
	// TCP repeats a lost packet after 0.2, 0.6 and 1.4 s, and the nodes give their connections up after 1.25 s.
	if !outlastsACut(t, 1500*time.Millisecond, 750*time.Millisecond, 500*time.Millisecond) {
		broken = errors.New("an outage of 0.75 s has ended a term with a lease of 1.5 s")
	}
	known.Issue(t, broken)
}
