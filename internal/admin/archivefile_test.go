package admin_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
)

func TestASpoiltHeaderOrTrailerIsNotExplainedAsABadDecision(t *testing.T) {
	const header = `{"verdict_export":"header"}`
	for _, file := range []string{header + "\r" + `{"verdict_export":"trailer"}`, header + "\n" + `{"verdict_export":"trailer","lines":"0"}`} {
		var last error
		for _, err := range admin.ReadLines(strings.NewReader(file), 0) {
			last = err
		}
		if last == nil || !strings.Contains(last.Error(), "header or trailer has been edited") {
			t.Errorf("%q gives %v", file, last)
		}
	}
}
