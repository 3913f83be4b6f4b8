package host

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// Status describes the node's replicas.
func (rs *Replicas) Status() diagnosis.Status {
	status := diagnosis.Status{Node: rs.node.Name, Replicas: []diagnosis.ReplicaStatus{}, DiskFull: rs.noRoom.Load()}
	h := rs.host.Load()
	if h != nil {
		status.Copied, status.DiskFull, status.DiskHung = h.repair.Copied(), h.full(), h.hung()
		status.FlushSeconds = time.Duration(h.flusher.usual.Load()).Seconds()
		for _, id := range h.spare(rs.node.Map()) {
			status.Spare += h.store.Group(id).Count()
		}
	}
	for _, g := range h.all() {
		if s, ok := g.status(); ok {
			status.Replicas = append(status.Replicas, s)
		}
	}
	status.Drained = rs.Parked()
	status.Lost = slices.DeleteFunc(slices.Clone(rs.Lost()), func(id uint32) bool { _, member := rs.node.Map().Node(id); return !member })
	status.AwaitsMap = h == nil && rs.node.AwaitsMap()
	return status
}

// StatusOf describes the replica of a group, if the node runs one.
func (rs *Replicas) StatusOf(group uint32) (diagnosis.ReplicaStatus, bool) {
	return rs.group(group).status()
}

// Troubled reports whether the node runs a replica of the group that reaches no majority of voters.
func (rs *Replicas) Troubled(group uint32) bool {
	g := rs.group(group)
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	return g.view().Troubled()
}

func (n *machine) view() diagnosis.Node {
	return diagnosis.Node{Mesh: n.Mesh, Keeper: n.Keeper, Disks: n.replicas}
}

// view needs the group entered.
func (g *group) view() *diagnosis.Group {
	return g.node.view().View(g.id, g.replica, g.disk, &g.copying)
}

func (g *group) status() (diagnosis.ReplicaStatus, bool) {
	if !g.enter() {
		return diagnosis.ReplicaStatus{}, false
	}
	defer g.mu.Unlock()
	s := g.view().Status(g.host.full())
	if s.State == diagnosis.Behind && g.host.disproved != "" {
		s.Trouble = g.host.disproved + "; " + s.Trouble
	}
	return s, true
}

// Ready returns nil if every replica of the node votes and reaches a majority,
// and otherwise says what is wrong.
func (rs *Replicas) Ready() error { return rs.ready(false) }

// Voting is Ready, except that groups may lack a majority while one other has it. The replicas in those need not vote.
func (rs *Replicas) Voting() error { return rs.ready(true) }

func (rs *Replicas) ready(someMayStop bool) error {
	h := rs.host.Load()
	if h == nil {
		return errNoStore
	}
	if _, member := rs.node.Map().Node(rs.node.ID); !member {
		return errors.New("this node has been removed from the cluster; stop it for good")
	}
	if rs.IsLost(rs.node.ID) {
		return errors.New("this node has been declared lost, and never votes again; stop it for good, and add the machine under a new name")
	}
	if rs.IsDrained(rs.node.ID) {
		return diagnosis.ErrDrained
	}
	if h.hung() {
		return fmt.Errorf("this node's disk has not answered a flush or a read for over %v, so its votes do not count", hungDisk)
	}
	replicas := rs.Status().Replicas
	if len(replicas) == 0 { // perhaps only by an old map, such as the one on a restored disk
		if layout, err := rs.node.LatestMap(rs.node.Ctx); err != nil {
			return fmt.Errorf("this node holds no seat, and cannot check that its map is current: %w", err)
		} else if len(layout.GroupsOf(rs.node.ID)) > 0 {
			return errors.New("this node's replicas are not running")
		}
	}
	someMayStop = someMayStop && slices.ContainsFunc(replicas, func(s diagnosis.ReplicaStatus) bool { return s.Trouble == "" })
	for _, s := range replicas {
		if someMayStop && (s.Stopped || s.State == diagnosis.Voting && s.Durable) {
			continue
		}
		if s.Trouble != "" && s.State != diagnosis.Retired && !rs.node.standsBy(s) {
			return fmt.Errorf("group %d: %s", s.Group, s.Trouble)
		}
	}
	return nil
}

// standsBy reports whether a replica is only preparing to take over a seat that another node still holds, while
// this node holds other seats already. Such a replica does not make the node unready. Otherwise removing one node
// would take all those that inherit its seats out of the load balancer at once.
func (n *machine) standsBy(s diagnosis.ReplicaStatus) bool {
	return s.Unclaimed && n.Map().Seated(n.ID)
}

// refusal caches the result of WhyUnavailable. In an outage clients retry constantly, and working out the reason
// each time would take processor time that catching up needs.
type refusal struct {
	reason string
	at     time.Time
}

const refusalLasts = 100 * time.Millisecond

// WhyUnavailable says why a request to a group went unanswered, and what an operator can do.
func (rs *Replicas) WhyUnavailable(group uint32) string {
	g := rs.group(group)
	if g != nil {
		if last := g.refusal.Load(); last != nil && time.Since(last.at) < refusalLasts {
			return last.reason
		}
	}
	trouble := "no majority of its voting replicas answered in time"
	if s, ok := g.status(); ok && s.Trouble != "" {
		trouble = s.Trouble
	}
	reason := fmt.Sprintf("group %d: %s", group, trouble)
	if g != nil {
		g.refusal.Store(&refusal{reason, time.Now()})
	}
	return reason
}

// Vouched is what an operator is told after Vouch.
type Vouched struct {
	Replicas int `json:"replicas"` // how many were waiting for it
}

// Vouch takes an operator's word that this node's disk is current, where
// nothing else shows it. It returns the number of replicas that were in doubt.
// A new holder stands for the disk that it has inherited too, so it takes the word only if that node is named as well.
func (rs *Replicas) Vouch(also ...string) int {
	count := rs.eachGroup(func(g *group) bool {
		succession := g.replica.Header().Succession
		unnamed := func(name string) bool { return !slices.Contains(also, name) }
		return !slices.ContainsFunc(rs.node.view().AlsoInDoubt(&succession, rs.node.ID), unnamed) && g.replica.Vouch()
	})
	rs.node.Log.Warn("an operator vouched for the disk", "replicas", count, "also", also)
	return count
}

// eachGroup enters each group in turn, and counts those for which f is true.
func (rs *Replicas) eachGroup(f func(*group) bool) (count int) {
	out := rs.node.Outbox.Begin()
	defer out.End()
	for _, g := range rs.host.Load().all() {
		if g.enter() {
			if f(g) {
				count++
			}
			g.leave(out)
		}
	}
	return count
}

// reportInterval is how often the progress of catching up is logged.
const reportInterval = 2 * time.Second

// remindInterval is how often a node logs that it waits for "verdict bootstrap".
const remindInterval = time.Minute

// catchUpReporter logs how catching up is going, until it is done.
type catchUpReporter struct {
	host     *host
	last     time.Time
	reminded time.Time
	waiting  bool
}

func (r *catchUpReporter) update(now time.Time) {
	if now.Sub(r.last) < reportInterval {
		return
	}
	first, log := r.last.IsZero(), r.host.node.Log
	r.last = now
	groups, waiting := r.host.all(), []*group(nil)
	for _, g := range groups {
		if g.enter() {
			if !g.replica.Voting() && !g.replica.Retired() && !g.replica.Parked() {
				waiting = append(waiting, g)
			}
			g.mu.Unlock()
		}
	}
	copied := r.host.repair.Copied()
	if len(waiting) > 0 && !first {
		s, _ := waiting[0].status()
		if !strings.HasSuffix(s.Trouble, diagnosis.AwaitsBootstrap) {
			log.Warn("catching up", "voting", len(groups)-len(waiting), "replicas", len(groups),
				"records_copied", copied, "group", s.Group, "because", s.Trouble)
		} else if now.Sub(r.reminded) >= remindInterval {
			log.Warn("waiting to be founded", "because", diagnosis.AwaitsBootstrap)
			r.reminded = now
		}
	} else if len(waiting) == 0 && r.waiting {
		log.Info("every replica votes", "replicas", len(groups), "records_copied", copied)
	}
	r.waiting = len(waiting) > 0
}
