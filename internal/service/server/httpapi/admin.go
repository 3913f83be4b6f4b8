package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// Overruled is the answer to an operator who vouches for a disk or accepts a loss.
type Overruled struct {
	Replicas int `json:"replicas"` // how many were waiting for it
}

// overrule serves a command with which an operator sets a safeguard aside. The
// path names the node, so that a stale address or a load balancer cannot bring
// the command to another one.
func (a *API) overrule(command func(*host.Replicas) int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if meant, own := r.PathValue("node"), a.Node.Replicas().Status().Node; meant != own {
			reply.Misdirected.Because("this is node %s, not %s; send the command to that node's own address", own, meant).ServeHTTP(w, r)
			return
		}
		writeJSON(w, Overruled{command(a.Node.Replicas())})
	}
}

// MemberChange is a request to add a node, remove one, or both.
type MemberChange struct {
	Add    string `json:"add,omitempty"`    // NAME=HOST:PORT[@ZONE]
	Remove string `json:"remove,omitempty"` // NAME
}

const (
	membersRoute    = "POST /v1/members"
	maxMemberChange = 4 << 10
)

func (a *API) serveMembers(w http.ResponseWriter, r *http.Request) {
	change, err := readMemberChange(w, r)
	a.logChange(r, change)
	if err != nil {
		reply.BadChange.Because("%v", err).ServeHTTP(w, r)
		return
	}
	switch progress, err := a.Node.ChangeMembers(r.Context(), change); {
	case errors.Is(err, topology.ErrMistaken):
		reply.BadChange.Because("%v", err).ServeHTTP(w, r)
	case err != nil:
		reply.Unavailable.Because("%v", err).ServeHTTP(w, r)
	default:
		writeJSON(w, progress)
	}
}

// logChange leaves out a repeat, since the command asks again until its change is done.
func (a *API) logChange(r *http.Request, change topology.Change) {
	id, _ := a.Gate.Identify(callerOf(r)) // nil without TLS; restrict has refused strangers
	if id == nil {
		return
	}
	if asked := [2]any{id.Name, change}; a.latestChange.Swap(asked) != asked {
		a.logCommand(r, id.Name, "add", change.Add.Name, "remove", change.Remove)
	}
}

func readMemberChange(w http.ResponseWriter, r *http.Request) (change topology.Change, err error) {
	var asked MemberChange
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMemberChange))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&asked) != nil || asked == (MemberChange{}) {
		return change, errors.New(`send {"add": "NAME=HOST:PORT@ZONE", "remove": "NAME"}, or either half of that`)
	}
	if change.Remove = asked.Remove; asked.Add != "" {
		change.Add, err = topology.ParseNode(asked.Add)
	}
	return change, err
}
