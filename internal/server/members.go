package server

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

const (
	membersRoute    = "POST /v1/members"
	maxMemberChange = 4 << 10
)

func (a *API) serveMembers(w http.ResponseWriter, r *http.Request) {
	change, err := readMemberChange(w, r)
	a.auditChange(r, change)
	if err != nil {
		BadChange.Because("%v", err).ServeHTTP(w, r)
		return
	}
	switch progress, err := a.Node.ChangeMembers(r.Context(), change); {
	case errors.Is(err, topology.ErrMistaken):
		BadChange.Because("%v", err).ServeHTTP(w, r)
	case err != nil:
		Unavailable.Because("%v", err).ServeHTTP(w, r)
	default:
		writeJSON(w, progress)
	}
}

// auditChange leaves out a repeat, since the command asks again until its change is done.
func (a *API) auditChange(r *http.Request, change topology.Change) {
	e := adminEvent("command", r)
	if asked := [2]any{e.identity, change}; a.latestChange.Swap(asked) != asked {
		a.Gate.audit.record(e, append(change.LogFields(), "from", r.RemoteAddr)...)
	}
}

func readMemberChange(w http.ResponseWriter, r *http.Request) (topology.Change, error) {
	var asked topology.ChangeRequest
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMemberChange))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&asked) != nil || asked == (topology.ChangeRequest{}) {
		return topology.Change{}, errors.New(`send {"add": "NAME=HOST:PORT@ZONE", "remove": "NAME"}, either half of that, or {"home": {"prefix": "PREFIX", "zone": "ZONE"}}`)
	}
	return asked.Parse()
}
