package server

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// The routes by which a backup reads tables, and a restore loads them.

func (a *api) serveTablePiece(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	} else if a.node.Map().Restore.Closed() {
		errClosed.ServeHTTP(w, r)
		return
	}
	decisions, next, err := a.node.Records().TablePiece(r.Context(), group, r.URL.Query().Get("after"))
	if err != nil {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Write(wire.AppendUint(wire.AppendString(nil, next), uint64(len(decisions))))
	w.Write(decisions)
}

func (a *api) serveLoaded(w http.ResponseWriter, r *http.Request) {
	loaded, err := a.node.Retention().Loaded(r.Context(), r.URL.Query().Get("tables"))
	writeOutcome(w, r, loaded, err)
}

func (a *api) serveLoad(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	}
	decisions := make([]byte, r.ContentLength)
	_, _ = io.ReadFull(r.Body, decisions) // which is in memory
	var reached retention.Loaded
	if progress := r.URL.Query().Get("progress"); progress != "" && (json.Unmarshal([]byte(progress), &reached) != nil || reached.Group != group) {
		problem.BadRequest.Because("the progress cannot be read, or is of another group; nothing was loaded").ServeHTTP(w, r)
		return
	}
	layout, err := a.node.Map(), error(nil)
	if !layout.Restore.TakesTables() {
		layout, err = a.node.Maps().LatestMap(r.Context())
	}
	if err == nil && !layout.Restore.TakesTables() {
		problem.BadRequest.Because("this cluster takes no tables now, so nothing was loaded: 'verdict restore' has ended, or has not begun").ServeHTTP(w, r)
		return
	} else if bad := admin.CheckLoad(layout, group, decisions); bad != nil {
		problem.BadRequest.Because("%v; nothing was loaded", bad).ServeHTTP(w, r)
		return
	}
	result := admin.Imported{Cluster: layout.Cluster.String()}
	if err == nil {
		result.Conflicts, err = a.load(r.Context(), layout, group, decisions)
	}
	if err == nil && len(result.Conflicts) == 0 && reached.Tables != "" {
		err = a.node.Retention().NoteLoaded(r.Context(), reached)
	}
	if err != nil {
		problem.Unavailable.Because("%v; it is safe to send the same decisions again", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, result)
}

// load returns the slots that have decided something else, or were sealed undecided.
func (a *api) load(ctx context.Context, layout *topology.Map, group uint32, decisions []byte) (differing []string, _ error) {
	if err := layout.Needs(topology.TableLevel); err != nil {
		return nil, err
	}
	others, err := a.node.Records().Load(ctx, group, decisions)
	if err != nil {
		return nil, err
	}
	proposing, ctx := errgroup.WithContext(ctx)
	proposing.SetLimit(maxImporting)
	differing = make([]string, len(others))
	for in, i := codec.ReadSorted(decisions), 0; i < len(others) && in.Next(); {
		if in.Slot != others[i] {
			continue
		}
		record, _ := admin.DecisionIn(&in) // it has been checked
		d, result := admin.Decision{Slot: in.Slot, Proposal: record.Proposal}, &differing[i]
		proposing.Go(func() error {
			outcome, err := a.restore(ctx, d)
			if outcome != node.Won && outcome != node.Retired {
				*result = d.Slot
			}
			return err
		})
		i++
	}
	err = proposing.Wait()
	return slices.DeleteFunc(differing, func(slot string) bool { return slot == "" }), err
}
