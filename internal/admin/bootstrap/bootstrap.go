// Package bootstrap founds a new cluster, once, and keeps the record of the disks on which it did.
package bootstrap

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Founding a cluster. The argument is in replica/founding.go, and it takes three things of this file on trust:
//
//   - The disks are recorded only if every node has answered, and none shows that the cluster has been used.
//   - A permit names a disk that was read from the record, never one that a node has just reported.
//   - No permit is given once the record says that every group has formed.
//
// Each round asks every node, reads the record, and takes one step. So a run that follows a killed run, or runs beside
// another, needs no rule of its own. The timers below only decide when a run gives up.

const (
	foundingPath = "/v1/founding"
	// askedAtOnce bounds the connections of a round, and askPatience is how long a node has to answer.
	askedAtOnce = 128
	askPatience = 5 * time.Second
	// joinPatience is how long a run waits for the last founders of a group to hear that it has formed.
	joinPatience = 3 * time.Second
)

// Bootstrap founds a cluster, once.
type Bootstrap struct {
	Map    *topology.Map
	Access access.Client
	Record RecordPlace
	// RecordOnly is for a cluster that is known to have run. It is never founded, even if there is no record.
	RecordOnly bool
	// Waiting, unless nil, is told after each round what the run waits for.
	Waiting func(why string)

	marked string // a file that shows the cluster to have been founded, if any does
}

// Run returns once every group has formed and the record says so. It reports whether it gave any permit.
func (b Bootstrap) Run(ctx context.Context) (founded bool, err error) {
	f := &founding{Bootstrap: b}
	last, since := wait{why: "no node has answered"}, time.Now()
	for pause := 10 * time.Millisecond; ; pause = min(pause*5/4, time.Second) {
		began := time.Now()
		next, err := f.round(ctx)
		if next.outcome != last.outcome {
			since = time.Now()
		}
		switch settled := began.Sub(since) > joinPatience; {
		case err == nil && (next.outcome == formed || next.outcome == joining && settled):
			return f.permitted, nil
		case ctx.Err() != nil:
			return false, fmt.Errorf("gave up waiting: %s. It is safe to run this again", last.why)
		case err != nil:
			return false, err
		case next.outcome == refused && settled:
			return false, errors.New(next.why)
		}
		if last = next; b.Waiting != nil && next.outcome == pending {
			b.Waiting(next.why)
		}
		sleep.For(ctx, max(pause, min(time.Since(began), askPatience))) // a large cluster is asked less often
	}
}

type outcome int

const (
	pending outcome = iota // nodes have yet to start, or groups to form
	refused                // some group cannot form, unless another run has just formed it
	joining                // every group has formed, and some founders have yet to hear of that, or to be ready
	formed
)

// wait is how a round has ended.
type wait struct {
	outcome outcome
	why     string
}

// founding is one run.
type founding struct {
	Bootstrap
	permitted bool

	// These describe the present round.
	record  *founders                // nil if there is none
	reports map[uint32]host.Founding // of the nodes whose stores are open
	used    string                   // a sign that the cluster is not new, if there is any
	silence string                   // why some node has no report, if any has none
}

func (f *founding) round(ctx context.Context) (_ wait, err error) {
	if err := f.survey(ctx); err != nil {
		return wait{}, err
	}
	// After the survey, so that the record of another run is seen whenever its groups are.
	if f.record, err = readFounders(ctx, f.Record, f.Map.Cluster.String()); err != nil {
		return wait{}, err
	}
	if f.record == nil && f.used == "" {
		if f.silence != "" {
			return wait{pending, f.silence}, nil
		}
		if err := f.recordDisks(ctx); err != nil {
			return wait{}, err
		}
	}
	unformed := 0
	for group := range uint32(len(f.Map.Groups)) {
		if state := f.judge(group); state == refused {
			return wait{refused, f.refusal(group)}, nil
		} else if state == pending {
			unformed++
		}
	}
	if unformed == 0 {
		return f.finish(ctx)
	}
	why := f.silence
	if why == "" {
		why = fmt.Sprintf("%d of %d groups have yet to form; if this lasts, check that the nodes reach each other at PORT+1", unformed, len(f.Map.Groups))
	}
	return wait{pending, why}, f.permit(ctx)
}

// survey asks every node about its disk.
func (f *founding) survey(ctx context.Context) error {
	nodes := f.Map.Nodes
	reports, errs := f.askEach(ctx, nodes, http.MethodGet, func(topology.Node) string { return foundingPath })
	f.reports, f.used, f.silence = map[uint32]host.Founding{}, "", ""
	if f.Map.Version > 0 {
		f.used = "the cluster has already decided a later map than its first"
	} else if f.RecordOnly {
		f.used = "the cluster is known to have run"
	} else if f.marked != "" {
		f.used = "the cluster is known to have run, by the mark in " + f.marked
	} else if !f.Map.TakesSteps() {
		f.used = "its cluster file is from a release whose nodes founded it by themselves"
	}
	for i, n := range nodes {
		report, err := reports[i], errs[i]
		switch {
		case isLasting(err):
			return fmt.Errorf("node %s: %w%s", n.Name, err, f.hint(err))
		case err == nil && report.Node != n.Name && report.MapVersion <= f.Map.Version:
			return fmt.Errorf("the cluster file has node %s at %s, but node %q answers there", n.Name, n.Address, report.Node)
		case report.MapVersion > f.Map.Version && f.followMap(ctx, n.Address):
			return f.survey(ctx)
		case err == nil && (report.Disk == 0 || report.Node != n.Name):
			err = errors.New("its store is not open, or its disk is full")
		}
		if report.Used() && f.used == "" {
			f.used = "node " + n.Name + " shows that the cluster has been used"
		}
		if err == nil {
			f.reports[n.ID] = report
		} else if f.silence == "" {
			f.silence = fmt.Sprintf("node %s: %v", n.Name, err)
		}
	}
	if f.silence != "" {
		f.silence = fmt.Sprintf("%d of %d nodes have yet to answer; %s", len(nodes)-len(f.reports), len(nodes), f.silence)
	}
	return nil
}

// followMap takes a later map from a node, since the members may have changed since the cluster file was written.
func (f *founding) followMap(ctx context.Context, address string) bool {
	file, err := f.call(ctx, http.MethodGet, address, admin.MapPath)
	if err != nil {
		return false
	}
	later, err := f.Map.ParseVersion(file)
	if err != nil || later.Version <= f.Map.Version || !later.SameCluster(f.Map) {
		return false
	}
	f.Map = later
	return true
}

// call may be used by many goroutines at once, which a [admin.Client] may not.
func (f *founding) call(ctx context.Context, method, address, path string) ([]byte, error) {
	c := admin.Client{Access: f.Access, Cluster: f.Map.Cluster.String(), Timeout: askPatience}
	return c.Call(ctx, method, address, path, nil)
}

func (f *founding) askEach(ctx context.Context, nodes []topology.Node, method string, path func(topology.Node) string) ([]host.Founding, []error) {
	reports := make([]host.Founding, len(nodes))
	return reports, each(nodes, func(i int, n topology.Node) error {
		body, err := f.call(ctx, method, n.Address, path(n))
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &reports[i])
	})
}

// each calls ask for many nodes at once, and returns the error of each.
func each(nodes []topology.Node, ask func(int, topology.Node) error) []error {
	errs := make([]error, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, n := range nodes {
		asking.Go(func() error {
			errs[i] = ask(i, n)
			return nil
		})
	}
	_ = asking.Wait() // each error is kept with its node
	return errs
}

// isLasting reports whether an error is a mistake of the operator's, which no wait will mend.
func isLasting(err error) bool {
	if r, refused := errors.AsType[*admin.Refusal](err); refused {
		return r.Status < http.StatusInternalServerError && r.Status != http.StatusTooManyRequests && r.Status != http.StatusRequestTimeout
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, access.ErrWrongCluster)
}

// hint returns the likely cure for an error that lasts.
func (f *founding) hint(err error) string {
	if r, refused := errors.AsType[*admin.Refusal](err); refused && r.Status == http.StatusBadRequest && f.Access.TLS == nil {
		return ". If the nodes run with --tls, give --ca and an administrator's --credential"
	}
	return ""
}

// recordDisks writes the record, and reads back whichever run's came first.
func (f *founding) recordDisks(ctx context.Context) (err error) {
	record := founders{Cluster: f.Map.Cluster.String(), Disks: map[string]replica.DiskID{}}
	for _, n := range f.Map.Nodes {
		record.Disks[n.Name] = f.reports[n.ID].Disk
	}
	if err := f.Record.Create(ctx, record.encode()); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("cannot write the record of the founding, %s, so nothing was founded: %w", f.Record, err)
	}
	f.record, err = readFounders(ctx, f.Record, f.Map.Cluster.String())
	return err
}

// isFounder reports whether a node runs on the disk that the record has for it.
func (f *founding) isFounder(report host.Founding) bool {
	return f.record != nil && report.Disk != 0 && f.record.Disks[report.Node] == report.Disk
}

func (f *founding) mayPermit() bool { return f.record != nil && !f.record.Formed }

// judge says whether a group has formed, may yet turn out to or come to, or cannot.
func (f *founding) judge(group uint32) outcome {
	seats := f.Map.Groups[group]
	joined, silent, founders := 0, 0, 0
	for _, seat := range seats {
		switch report, answered := f.reports[seat.Incumbent().Node]; {
		case slices.Contains(report.Joined, group), slices.Contains(f.reports[seat.Node].Joined, group):
			joined++
		case !answered:
			silent++
		case f.mayPermit() && f.isFounder(report) && slices.Contains(report.Blank, group):
			founders++
		}
	}
	switch majority := paxos.Majority(len(seats)); {
	case joined >= majority:
		return formed
	case founders == len(seats), joined+silent > 0 && joined+silent+founders >= majority:
		return pending
	}
	return refused
}

func (f *founding) refusal(group uint32) string {
	why := "there is no record of the founding in " + f.Record.String() + ", but " + f.used
	if f.record != nil {
		why = f.Record.String() + " says that the cluster has been founded before"
	}
	for _, seat := range f.Map.Groups[group] {
		if report, answered := f.reports[seat.Node]; answered && f.mayPermit() && (!f.isFounder(report) || len(report.Behind) > 0) {
			why = "node " + report.Node + " no longer has the disk on which the founding began, as " + f.Record.String() + " records it"
		}
	}
	return fmt.Sprintf("refusing to form group %d, which most of its nodes' disks have not joined: %s. Check each node's --data, and that its volume is mounted. "+
		"If disks are lost for good, see 'verdict recover --help'. To start afresh, make a new cluster with 'verdict init', on empty directories", group, why)
}

// permit gives each founder that needs one the permit for its recorded disk.
func (f *founding) permit(ctx context.Context) error {
	if !f.mayPermit() {
		return nil
	}
	needy := slices.DeleteFunc(slices.Clone(f.Map.Nodes), func(n topology.Node) bool {
		return !f.reports[n.ID].NeedsPermit || !f.isFounder(f.reports[n.ID])
	})
	_, errs := f.askEach(ctx, needy, http.MethodPost, func(n topology.Node) string {
		return fmt.Sprintf("%s?disk=%d", foundingPath, f.record.Disks[n.Name])
	})
	f.permitted = f.permitted || len(needy) > 0
	if i := slices.IndexFunc(errs, isLasting); i >= 0 {
		return fmt.Errorf("node %s: %w", needy[i].Name, errs[i])
	}
	return nil // the next round tries the others again
}

// finish records that every group has formed.
func (f *founding) finish(ctx context.Context) (_ wait, err error) {
	if f.record == nil {
		if err = f.Record.Create(ctx, founders{Cluster: f.Map.Cluster.String(), Formed: true}.encode()); errors.Is(err, fs.ErrExist) {
			return wait{pending, "another run has just written the record"}, nil
		}
	} else if !f.record.Formed {
		f.record.Formed = true
		err = f.Record.Replace(ctx, f.record.encode())
	}
	if err != nil {
		return wait{}, fmt.Errorf("every group has formed, but that cannot be recorded in %s: %w", f.Record, err)
	}
	for _, n := range f.Map.Nodes {
		if report := f.reports[n.ID]; f.isFounder(report) && len(report.Blank) > 0 {
			return wait{joining, "node " + n.Name + " has yet to join its groups"}, nil
		}
	}
	if f.permitted {
		seated := slices.DeleteFunc(slices.Clone(f.Map.Nodes), func(n topology.Node) bool { return len(f.reports[n.ID].Joined) == 0 })
		errs := each(seated, func(_ int, n topology.Node) error {
			_, err := f.call(ctx, http.MethodGet, n.Address, "/readyz")
			return err
		})
		if err := cmp.Or(errs...); err != nil {
			return wait{joining, err.Error()}, nil
		}
	}
	return wait{outcome: formed}, nil
}
