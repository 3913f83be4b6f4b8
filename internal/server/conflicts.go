package server

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// maxSettlementBytes has room for the longest name with every byte escaped.
const maxSettlementBytes = 4 << 10

func (a *API) serveConflicts(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	}
	found, next, err := a.Node.Records().Conflicts(r.Context(), group, r.URL.Query().Get("after"))
	if err != nil {
		Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	page := admin.Conflicts{Conflicts: []admin.Conflict{}, Next: next}
	for _, entry := range found {
		page.Conflicts = append(page.Conflicts, admin.ConflictOf(entry.Slot, entry.Record))
	}
	writeJSON(w, page)
}

func (a *API) serveSettle(w http.ResponseWriter, r *http.Request) {
	var s admin.Settlement
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSettlementBytes)).Decode(&s) != nil || s.Slot == "" {
		BadRequest.Because(`send {"slot": NAME, "keep": ID}, with an id from /v1/conflicts`).ServeHTTP(w, r)
		return
	}
	unconfirmed, err := a.Node.Records().Settle(r.Context(), s.Slot, func(p paxos.Proposal) bool { return admin.ChoiceID(s.Slot, p) == s.Keep })
	if errors.Is(err, node.ErrNoConflict) {
		BadRequest.Because("%v; nothing was changed", err).ServeHTTP(w, r)
		return
	}
	a.Gate.audit.record(adminEvent("settled", r), "slot", s.Slot, "kept", s.Keep, "unconfirmed", unconfirmed)
	if err != nil {
		Unavailable.Because("%v; send it again", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, admin.Settled{Unconfirmed: unconfirmed})
}
