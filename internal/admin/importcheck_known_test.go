//go:build known

package admin_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The value was "OK", a line break and "then", until PostgreSQL's COPY doubled the backslash.
func TestKnownIssueDoubledTextPassesInRowsThatLookLikeAnOldExport(t *testing.T) {
	const row = `{"slot":"s","value":"OK\\nthen","key":"k"`
	if _, err := stepsOfImport(t, row+"}\n"); err == nil {
		t.Error("the row passes even without a time")
	}
	var broken error
	if _, err := stepsOfImport(t, row+`,"at":"2026-03-01T10:00:00.12Z"}`+"\n"); err == nil {
		broken = errors.New("a value with a doubled backslash is decided as it stands")
	}
	known.Issue(t, broken)
}
