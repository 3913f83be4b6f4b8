package server

import (
	"net/http"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// errClosed stands in for every answer that could say or imply that a slot is undecided: see topology/restore.go.
var errClosed = problem.Unavailable.Because("this cluster is being restored from a backup, and is closed until an operator runs 'verdict open'")

var (
	errUnnamed = problem.Unavailable.Because("this cluster was recovered under a new id, and may lack decisions. " +
		"Until an operator runs 'verdict open', it answers only callers that name it, by their credential or the header Verdict-Cluster")
	errFillingGaps = problem.Unavailable.Because(admin.StillFilling)
)

// closed returns the problem of a restored or recovered cluster that cannot yet answer a caller, or nil.
func (g *gate) closed(from *credentials) *problem.Problem {
	switch state := &g.node.Map().Restore; {
	case state.Closed():
		return errClosed
	case !state.NeedsName():
	case from.meant.Cluster == "" && (g.guard == nil || !g.guard.NamesCluster(from.authorization, from.chain)):
		return errUnnamed
	}
	return nil
}

// needsGapFillers reports whether the call is a read that could find a gap in a log of once.
func (c *gateCall) needsGapFillers() bool {
	return c.problem == nil && !c.req.Propose && !c.gate.gaps.MayRead(c.req.Slot)
}

// awaitGapFillers refuses the call if they take long. It needs a goroutine of its own.
func (c *gateCall) awaitGapFillers() {
	if !c.gate.gaps.MayReadSoon(c.req.Slot) {
		c.problem = errFillingGaps
	}
}

const restoreRoute = "POST /v1/restore"

func (a *api) serveRestore(w http.ResponseWriter, r *http.Request) {
	state, err := admin.ReadRestore(r)
	if !cmdtoken.Unstamped(r.Context()) {
		a.gate.audit.Record(adminEvent("command", r), "stage", state.Stage, "from", r.RemoteAddr)
	}
	if err == nil {
		state, err = admin.SetRestore(r.Context(), a.node, a.gate.gaps, state)
	}
	writeOutcome(w, r, state, err)
}

func (a *api) serveRestoredLogs(w http.ResponseWriter, r *http.Request) {
	writeOutcome(w, r, struct{}{}, admin.NameLogs(r, a.node))
}
