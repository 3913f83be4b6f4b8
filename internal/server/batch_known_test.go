//go:build known

package server_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueTheOldBatchTakesSomeTextForBase64(t *testing.T) {
	a, _, _ := startCluster(t)
	a.batch(`{"calls": [{"propose": {"slot": "s", "value": "worker/1"}}]}`)
	var broken error
	if got := a.read("s"); got.StatusCode == 200 && got.body != "worker/1" {
		broken = fmt.Errorf("worker/1 was decided as %q", got.body)
	}
	known.Issue(t, broken)
}
