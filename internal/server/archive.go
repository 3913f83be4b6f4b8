package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node"
)

const (
	// maxImporting keeps an import from crowding out the clients.
	maxImporting = 128
	// importPause is how long an import stands back when the node sheds load.
	importPause = 50 * time.Millisecond
)

// groupOf returns the group that a request's query names, or else refuses the request.
func (a *API) groupOf(w http.ResponseWriter, r *http.Request) (uint32, bool) {
	groups := len(a.Node.Map().Groups)
	group, err := strconv.Atoi(r.URL.Query().Get("group"))
	if err != nil || group < 0 || group >= groups {
		BadRequest.Because("give a group from 0 to %d, as in ?group=0", groups-1).ServeHTTP(w, r)
		return 0, false
	}
	return uint32(group), true
}

func (a *API) serveExport(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	}
	query := r.URL.Query()
	listing, err := a.Node.Records().List(r.Context(), node.Range{Group: group, Prefix: query.Get("prefix"), After: query.Get("after")})
	if err != nil {
		Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	page := admin.Page{Cluster: a.Node.Map().Cluster.String(), Decisions: make([]admin.Decision, 0, len(listing.Decisions)), Next: listing.Next}
	for _, entry := range listing.Decisions {
		if entry.Record.Conflicted() {
			page.Conflicts = append(page.Conflicts, admin.ConflictOf(entry.Slot, entry.Record))
		} else {
			page.Decisions = append(page.Decisions, admin.Decision{Slot: entry.Slot, Proposal: entry.Record.Proposal})
		}
	}
	writeJSON(w, page)
}

func (a *API) serveImport(w http.ResponseWriter, r *http.Request) {
	var decisions []admin.Decision
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, admin.MaxBatchBytes))
	if errors.Is(err, ErrOverloaded) {
		Unavailable.Because("this node has no memory to spare; it is safe to send the same decisions again").ServeHTTP(w, r)
		return
	}
	if err != nil || json.Unmarshal(body, &decisions) != nil || len(decisions) > admin.MaxBatchDecisions {
		BadRequest.Because("send a JSON array of at most %d exported decisions and %d bytes; nothing was proposed",
			admin.MaxBatchDecisions, admin.MaxBatchBytes).ServeHTTP(w, r)
		return
	}
	keys := admin.Keys{Identity: r.URL.Query().Get("identity"), Verbatim: r.URL.Query().Get("verbatim") == "true"}
	if err := keys.Apply(decisions, a.Gate.Identities()); err != nil {
		BadRequest.Because("%v; nothing in this batch was proposed", err).ServeHTTP(w, r)
		return
	}
	outcomes := make([]node.Outcome, len(decisions))
	importing, ctx := errgroup.WithContext(r.Context())
	importing.SetLimit(maxImporting)
	for i, d := range decisions {
		importing.Go(func() (err error) {
			outcomes[i], err = a.restore(ctx, d)
			return err
		})
	}
	err = importing.Wait()
	slots := map[node.Outcome][]string{}
	result := admin.Imported{Conflicts: []string{}}
	for i, d := range decisions {
		if slots[outcomes[i]] = append(slots[outcomes[i]], d.Slot); outcomes[i] != node.Won {
			result.Conflicts = append(result.Conflicts, d.Slot)
		}
	}
	// A proposal without an answer may still win, so hanging up must not hide it.
	a.Gate.audit.recordSlots(adminEvent("imported", r), slots[node.Won])
	a.Gate.audit.recordSlots(adminEvent("import-unanswered", r), slots[node.Unavailable])
	if err != nil {
		Unavailable.Because("%v; it is safe to send the same decisions again", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, result)
}

// restore proposes a decision as its winner once did. The outcome is zero if nothing was proposed.
func (a *API) restore(ctx context.Context, d admin.Decision) (outcome node.Outcome, err error) {
	for ctx.Err() == nil {
		switch result := a.Node.Do(ctx, node.Request{Slot: d.Slot, Propose: true, Proposal: d.Proposal}); result.Outcome {
		case node.Overloaded:
			outcome = node.Unavailable
			time.Sleep(importPause)
		case node.Unavailable:
			return node.Unavailable, errors.New(result.Reason)
		default:
			return result.Outcome, nil
		}
	}
	return outcome, ctx.Err()
}
