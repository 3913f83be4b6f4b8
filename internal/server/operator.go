package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// This file serves the routes for operators: health, status and metrics, changes of members, vouching for a
// disk, conflicts, export and import. routes.go says who may use each.

// serveLive depends on neither the disk nor other nodes: a restart mends neither,
// and whatever restarts nodes on a failed probe would take all of them down at once.
func serveLive(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "alive\n") }

// serveCluster asks the cluster for a newer map first, because the file is mostly wanted for a node that was added
// a moment ago, perhaps through another node. Without a majority it serves the last map known, unless the caller
// wants only the current one.
func (a *api) serveCluster(w http.ResponseWriter, r *http.Request) {
	layout, err := a.node.Maps().LatestMap(r.Context())
	if err != nil && r.URL.Query().Get("current") == "true" {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/yaml")
	w.Write(layout.Marshal())
}

// serveMetrics shows a tenant nothing of the others.
func (a *api) serveMetrics(w http.ResponseWriter, r *http.Request) {
	visible := append(a.gate.tenants.MetricsFor(exchangeOf(r.Context()).id), a.metrics)
	promhttp.HandlerFor(visible, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

func (a *api) serveStatus(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, a.node.Replicas().Status())
}

func (a *api) serveOverview(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, admin.Survey(r.Context(), a.node))
}

func (a *api) serveInspect(w http.ResponseWriter, r *http.Request) {
	slot := r.URL.Query().Get("slot")
	if err := topology.CheckStored(slot); err != nil {
		problem.BadName.Because("%v", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, admin.Inspect(r.Context(), a.node, slot))
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	case "heap", "allocs", "goroutine":
		pprof.Handler(name).ServeHTTP(w, r)
	default:
		problem.BadRequest.Because("the profiles are profile (for the processor), trace, heap, allocs and goroutine").ServeHTTP(w, r)
	}
}

const (
	membersRoute    = "POST /v1/members"
	maxMemberChange = 1 << 20 // a list of topology.MaxNodes
)

func (a *api) serveMembers(w http.ResponseWriter, r *http.Request) {
	change, err := readMemberChange(w, r)
	proposing := a.auditChange(r, change)
	if err != nil {
		proposing() // no request with a token will follow, so the attempt is recorded now
		problem.BadChange.Because("%v", err).ServeHTTP(w, r)
		return
	}
	switch progress, err := a.node.Members().Change(r.Context(), change, proposing); {
	case refuseToken(w, r, err):
	case errors.Is(err, topology.ErrMistaken):
		problem.BadChange.Because("%v", err).ServeHTTP(w, r)
	case err != nil:
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
	default:
		writeJSON(w, progress)
	}
}

// auditChange records a change of members in the audit log, unless it repeats the last one: a caller may poll by
// sending the same request until the change is done. A repeat that does change the map, because the change was undone
// or had to wait, is recorded by the function that it returns.
func (a *api) auditChange(r *http.Request, change topology.Change) (proposing func()) {
	e := adminEvent("command", r)
	record := sync.OnceFunc(func() { a.gate.audit.Record(e, append(change.LogFields(), "from", r.RemoteAddr)...) })
	if asked := fmt.Sprintf("%q", append(change.LogFields(), e.Identity)); change.Await == nil && (change.DryRun || !cmdtoken.Unstamped(r.Context())) && a.latestChange.Swap(asked) != asked {
		record()
	}
	return record
}

func readMemberChange(w http.ResponseWriter, r *http.Request) (topology.Change, error) {
	var asked topology.ChangeRequest
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMemberChange))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&asked) != nil {
		return topology.Change{}, topology.ErrNoChange
	}
	return asked.Parse()
}

// serveVouch takes an operator's assurance that this node's disk is current. The path names the node, so that a stale
// address or a load balancer cannot bring the command to another node.
func (a *api) serveVouch(w http.ResponseWriter, r *http.Request) {
	if meant, own := r.PathValue("node"), a.node.Replicas().Status().Node; meant != own {
		problem.Misdirected.Because("this is node %s, not %s; send the command to that node's own address", own, meant).ServeHTTP(w, r)
		return
	}
	writeJSON(w, host.Vouched{Replicas: a.node.Replicas().Vouch(r.URL.Query()["also"]...)})
}

func (a *api) serveConflicts(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	}
	found, next, err := a.node.Records().Conflicts(r.Context(), group, r.URL.Query().Get("after"))
	if err != nil {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	page := admin.Conflicts{Conflicts: []admin.Conflict{}, Next: next}
	for _, entry := range found {
		page.Conflicts = append(page.Conflicts, admin.ConflictOf(entry.Slot, entry.Record))
	}
	writeJSON(w, page)
}

const (
	// maxImporting keeps an import from crowding out the clients: it takes a quarter of the places of a small node.
	maxImporting = 512
	// importPause is how long an import stands back when the node sheds load.
	importPause = 50 * time.Millisecond
)

// groupOf returns the group that a request's query names, or else refuses the request.
func (a *api) groupOf(w http.ResponseWriter, r *http.Request) (uint32, bool) {
	groups := len(a.node.Map().Groups)
	group, err := strconv.Atoi(r.URL.Query().Get("group"))
	if err != nil || group < 0 || group >= groups {
		problem.BadRequest.Because("give a group from 0 to %d, as in ?group=0", groups-1).ServeHTTP(w, r)
		return 0, false
	}
	return uint32(group), true
}

// listForExport reads a page again while a trim or a retirement has overtaken it. The markers of earlier releases can look the same for good.
func (a *api) listForExport(ctx context.Context, r node.Range) (found node.Listing, err error) {
	const tries = 8
	for range tries {
		if found, err = a.node.Records().List(ctx, r); err != nil || !admin.WasOvertaken(a.node.Map(), r, found) {
			break
		}
	}
	return found, err
}

func (a *api) serveExport(w http.ResponseWriter, r *http.Request) {
	group, ok := a.groupOf(w, r)
	if !ok {
		return
	} else if state := a.node.Map().Restore; state.Closed() && state.Stage != topology.RestoreWhole {
		errClosed.ServeHTTP(w, r) // the export would pass for whole
		return
	}
	query := r.URL.Query()
	prefix := query.Get("prefix")
	var read retention.Contents
	if group == 0 && query.Get("after") == "" {
		var err error
		if read, err = a.node.Retention().ReadForExport(r.Context(), prefix); err == nil && read.Unheard != nil && query.Get("gaps") != "true" {
			err = fmt.Errorf("group %d has no majority that has confirmed its seals: export again once it runs, or give --skip-stopped", read.Unheard[0])
		}
		if err != nil {
			problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
			return
		}
	}
	found, err := a.listForExport(r.Context(), node.Range{Group: group, Prefix: prefix, After: query.Get("after")})
	if err == nil {
		found.Decisions, err = a.node.Records().WithDoubts(r.Context(), found.Decisions)
	}
	if err == nil {
		found.Decisions, err = a.node.WithHolders(r.Context(), query.Get("after"), found.Decisions, found.Next, prefix != "")
	}
	if err != nil {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	}
	page := admin.Page{Cluster: a.node.Map().Cluster.String(), Decisions: make([]admin.Decision, 0, len(found.Decisions)), Next: found.Next}
	page.Retired, page.HalfRetired = stream.SpansOf(found.Retired), found.HalfRetired
	page.Notes, page.Unheard = admin.Books(read).Notes(prefix, read.Steps...), read.Unheard
	retired := slices.Concat(page.Retired, page.HalfRetired)
	if err := retention.CheckCut(prefix, read.Seals(), retired); err != nil {
		problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
		return
	} else if err := retention.CheckCut(prefix, append(read.Seals(), read.Steps...), retired); err != nil {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r) // the step may be about to retire them
		return
	}
	for _, entry := range found.Decisions {
		if entry.Record.Conflicted() {
			page.Conflicts = append(page.Conflicts, admin.ConflictOf(entry.Slot, entry.Record))
		} else {
			page.Decisions = append(page.Decisions, admin.Decision{Slot: entry.Slot, Proposal: entry.Record.Proposal})
		}
	}
	writeJSON(w, page.ForJSON())
}

var errNoImport = problem.BadRequest.Because("send a JSON array of at most %d exported decisions and %d bytes; nothing was proposed",
	admin.MaxBatchDecisions, admin.MaxBatchBytes)

func readImport(r *http.Request) ([]admin.Decision, admin.Keys, *problem.Problem) {
	query := r.URL.Query()
	on := func(name string) bool { return query.Get(name) == "true" }
	body, _ := io.ReadAll(r.Body) // which is in memory
	decisions, p := decodeImport(body)
	return decisions, admin.Keys{Identity: query.Get("identity"), Verbatim: on("verbatim"), Plain: on("plain"), Joined: on("joined")}, p
}

func decodeImport(body []byte) (decisions []admin.Decision, _ *problem.Problem) {
	array := json.NewDecoder(bytes.NewReader(body))
	if opening, _ := array.Token(); opening != json.Delim('[') || !json.Valid(body) {
		return nil, errNoImport
	}
	for array.More() {
		var d admin.Decision
		if len(decisions) == admin.MaxBatchDecisions {
			return nil, errNoImport
		} else if err := array.Decode(&d); err != nil {
			return nil, problem.BadRequest.Because("decision %d: %v; nothing was proposed", len(decisions)+1, err)
		}
		decisions = append(decisions, d)
	}
	return decisions, nil
}

func (a *api) serveImport(w http.ResponseWriter, r *http.Request) {
	decisions, keys, p := readImport(r)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	if err := keys.Apply(decisions, a.gate.identities()); err != nil {
		problem.BadRequest.Because("%v; nothing in this batch was proposed", err).ServeHTTP(w, r)
		return
	}
	outcomes := make([]node.Outcome, len(decisions))
	importing, ctx := errgroup.WithContext(r.Context())
	importing.SetLimit(maxImporting)
	bySlot := map[string][]int{}
	doubt, tooOld := r.URL.Query().Get("doubt") == "true", a.node.Map().Needs(topology.StrictLevel)
	for i, d := range decisions {
		if doubt {
			decisions[i].Proposal = node.Doubt(d.Proposal)
		}
		if decisions[i].Format4 == paxos.Doubted && tooOld != nil {
			problem.Unavailable.Because("slot %q is doubted, so nothing in this batch was proposed: %v", d.Slot, tooOld).ServeHTTP(w, r)
			return
		}
		bySlot[d.Slot] = append(bySlot[d.Slot], i)
	}
	if err := a.node.Retention().Claim(ctx, maps.Keys(bySlot)); err != nil {
		problem.Unavailable.Because("%v", err).ServeHTTP(w, r)
		return
	} else if p := a.checkImportedChains(ctx, decisions); p != nil {
		p.ServeHTTP(w, r)
		return
	}
	for first, d := range decisions {
		if bySlot[d.Slot][0] != first {
			continue
		}
		importing.Go(func() (err error) {
			for _, i := range bySlot[d.Slot] { // in turn, so that the first wins
				if outcomes[i], err = a.restore(ctx, decisions[i]); err != nil {
					break
				}
			}
			return err
		})
	}
	err := importing.Wait()
	slots := map[node.Outcome][]string{}
	result := admin.Imported{Cluster: a.node.Map().Cluster.String(), Conflicts: []string{}}
	if len(decisions) == 0 && a.gate.guard != nil {
		result.Identities = a.gate.guard.Identities()
	}
	for i, d := range decisions {
		if slots[outcomes[i]] = append(slots[outcomes[i]], d.Slot); outcomes[i] == node.Retired {
			result.Retired++
		} else if outcomes[i] != node.Won {
			result.Conflicts = append(result.Conflicts, d.Slot)
		}
	}
	// A proposal without an answer may still win, so hanging up must not hide it.
	a.gate.audit.RecordSlots(adminEvent("imported", r), slots[node.Won])
	a.gate.audit.RecordSlots(adminEvent("import-unanswered", r), slots[node.Unavailable])
	if err != nil {
		problem.Unavailable.Because("%v; it is safe to send the same decisions again", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, result)
}

// restore proposes an imported decision with its original key, value and time. The outcome is zero if nothing was
// proposed.
func (a *api) restore(ctx context.Context, d admin.Decision) (outcome node.Outcome, err error) {
	for ctx.Err() == nil {
		if p := a.gate.checkNow(exchangeOf(ctx).from, admins, "POST /v1/import"); p != nil {
			return outcome, p
		}
		switch result := a.node.Do(ctx, node.Request{Slot: d.Slot, Propose: true, Proposal: d.Proposal}); result.Outcome {
		case node.Overloaded:
			outcome = node.Unavailable
			time.Sleep(importPause)
		case node.Unavailable:
			if result.WinnerUnknown() { // the slot keeps another key, and no retry would change that
				return node.Lost, nil
			}
			return node.Unavailable, errors.New(result.Reason)
		case node.Sealed:
			if holds, err := a.node.IsVoidedHolder(ctx, d.Slot, d.Value); err != nil {
				return node.Unavailable, err
			} else if holds {
				return node.Won, nil
			}
			return node.Sealed, nil
		default:
			if result.Outcome == node.Lost && result.Value == d.Value && chain.IsSlot(d.Slot) { // only the values of these count
				return node.Won, nil
			}
			return result.Outcome, nil
		}
	}
	return outcome, ctx.Err()
}
