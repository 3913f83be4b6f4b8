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
	if !outlastsACut(t, 3*time.Second, 1500*time.Millisecond) {
		broken = errors.New("an outage of 1.5 s has ended a term with a lease of 3 s")
	}
	known.Issue(t, broken)
}
