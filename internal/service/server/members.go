package server

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/service/topology"
)

// MemberChange is a request to add a node, remove one, or both.
type MemberChange struct {
	Add    string `json:"add,omitempty"`    // NAME=HOST:PORT[@ZONE]
	Remove string `json:"remove,omitempty"` // NAME
}

const maxMemberChange = 4 << 10

func (s *Server) serveMembers(w http.ResponseWriter, r *http.Request) {
	change, err := readMemberChange(w, r)
	if err != nil {
		badChange.because("%v", err).ServeHTTP(w, r)
		return
	}
	switch progress, err := s.node.ChangeMembers(r.Context(), change); {
	case errors.Is(err, topology.ErrMistaken):
		badChange.because("%v", err).ServeHTTP(w, r)
	case err != nil:
		unavailable.because("%v", err).ServeHTTP(w, r)
	default:
		writeJSON(w, progress)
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
