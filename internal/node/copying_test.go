package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// loneReplica opens a replica on fs, which does nothing unless the test makes it.
func loneReplica(t *testing.T, fs vfs.FS) *group {
	layout, _, err := topology.New([]topology.Node{
		{Name: "a", Address: "a:7400"}, {Name: "b", Address: "b:7400"}, {Name: "c", Address: "c:7400"},
	}, 1)
	if err != nil {
		t.Fatal(err)
	}
	rs, err := openReplicas(hostConfig{
		ID:      layout.Nodes[0].ID,
		Store:   store.Options{FS: fs, Dir: t.TempDir(), CounterDir: t.TempDir()},
		Map:     func() *topology.Map { return layout },
		Outbox:  NewOutbox(),
		Up:      func(uint32) bool { return false },
		Decided: func(string) {},
		Log:     slog.New(slog.DiscardHandler),
		Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = rs.host.Load().store.Close() })
	return rs.group(0)
}

// A node that is back with an empty disk goes by its old cluster file for a moment,
// and may answer a probe from a seat that has since passed to the one who asked.
func TestAPageFromAReplicasOwnSeatDoesNotKeepItFromFetching(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	header := g.replica.Header()
	other := (header.Seat + 1) % 3
	for _, seat := range []paxos.Seat{header.Seat, other} {
		differs := &replica.PullReply{Joined: true, Standing: replica.Current}
		g.takePage(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: header.Epoch, Page: differs})
	}
	if g.copying.fetching != &g.copying.seats[other] {
		t.Error("the replica does not fetch from the other seat that differs")
	}
}

func TestOnlyARoutineProbeWaitsForABusyNodeAndNotForEver(t *testing.T) {
	seat, level := source{joined: true, standing: replica.Current}, time.Now()
	if seat.canWait(level) {
		t.Error("a seat that was never level can wait")
	}
	if seat.level.reached = level; !seat.canWait(level.Add(probeInterval)) {
		t.Error("a seat that was level cannot wait")
	}
	if seat.canWait(level.Add(levelLasts - probeInterval)) {
		t.Error("a lasting crowd keeps the seat from being compared in time")
	}
}

func TestAReplicaThatCannotVoteSoonRepeatsAProbeThatWasDropped(t *testing.T) {
	g, began := loneReplica(t, vfs.Default), time.Now()
	other := (g.replica.Header().Seat + 1) % 3
	for _, now := range []time.Time{began, began.Add(pullTimeout / 4)} {
		if g.tickSource(other, now); g.copying.seats[other].asked != now {
			t.Errorf("no probe goes out after %v", now.Sub(began))
		}
	}
}

func TestASeatIsUnreachableOnlyOnceItsLinkHasStayedDown(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	began, never := g.host.began, time.Time{}
	for _, c := range []struct {
		name        string
		down        bool
		lastUp, now time.Time
		want        bool
	}{
		{"up, and no page for an hour", false, never, began.Add(time.Hour), false},
		{"its store may still be opening", true, never, began.Add(openPatience), false},
		{"it has not come", true, never, began.Add(unreachableAfter), true},
		{"it has just gone down", true, began.Add(time.Hour), began.Add(time.Hour + unreachableAfter/2), false},
		{"it has stayed down", true, began.Add(time.Hour), began.Add(time.Hour + unreachableAfter), true},
	} {
		g.node.Down = func(id uint32) bool { return c.down && id != g.node.ID }
		g.node.LastUp = func(uint32) time.Time { return c.lastUp }
		if got := g.unreachable(c.now); (got != 0) != c.want {
			t.Errorf("%s: the unreachable seats are %05b", c.name, got)
		}
	}
}
