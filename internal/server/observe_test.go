package server_test

import (
	"net/http"
	"testing"
)

func TestANodeGivesProfilesButNotItsCommandLine(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.get("/debug/pprof/goroutine?debug=1").has("internal/node.")
	a.get("/debug/pprof/cmdline").isProblem(http.StatusBadRequest, "bad-request")
}
