package server

import (
	"net/http"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/ticket"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// errClosed stands in for every answer that could say or imply that a slot is undecided: see topology/restore.go.
var errClosed = problem.Unavailable.Because("this cluster is being restored from a backup, and is closed until an operator runs 'verdict open'")

// closed returns the problem of a cluster that is closed to clients, or nil.
func (g *gate) closed() *problem.Problem {
	if g.node.Map().Restore.Closed() {
		return errClosed
	}
	return nil
}

const restoreRoute = "POST /v1/restore"

func (a *api) serveRestore(w http.ResponseWriter, r *http.Request) {
	state, err := admin.ReadRestore(r)
	if !ticket.Unstamped(r.Context()) {
		a.gate.audit.record(adminEvent("command", r), "stage", state.Stage, "from", r.RemoteAddr)
	}
	if err == nil {
		state, err = admin.SetRestore(r.Context(), a.node.Maps(), state)
	}
	writeOutcome(w, r, state, err)
}
