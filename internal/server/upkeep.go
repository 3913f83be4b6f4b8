package server

import (
	"encoding/json"
	"net/http"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// maxUpkeepRequest holds the names of the largest cluster.
const maxUpkeepRequest = 256 << 10

// serveUpkeep drains nodes, undrains them, or declares them lost.
func (a *api) serveUpkeep(command admin.Upkeep) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request admin.UpkeepRequest
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpkeepRequest))
		decoder.DisallowUnknownFields()
		if decoder.Decode(&request) != nil {
			request = admin.UpkeepRequest{} // of which Run says what to send instead
		}
		if refuseToken(w, r, cmdtoken.Check(r.Context())) {
			return
		}
		a.gate.audit.Record(adminEvent("command", r), "nodes", request.Nodes, "force", request.Force, "from", r.RemoteAddr)
		result, err := command.Run(r.Context(), a.node, request)
		if refuseToken(w, r, err) {
			return
		} else if err != nil {
			problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
			return
		}
		writeJSON(w, result)
	}
}

// The routes of those commands, which record what they have read from the body in the audit log.
const (
	drainRoute   = "POST /v1/" + string(admin.Drain)
	undrainRoute = "POST /v1/" + string(admin.Undrain)
	lostRoute    = "POST /v1/" + string(admin.DeclareLost)
)
