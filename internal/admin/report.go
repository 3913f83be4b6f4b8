package admin

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/process"
)

// FORMERLY package overview shows a cluster to the people who run it: how each node and
// group stands, which node can be stopped, and what the replicas hold for a slot.
//
// Nothing is collected ahead of time. The node that is asked puts one question to
// every other, so a cluster that nobody is looking at pays nothing for its size.

const (
	topicReport = "report"
	// sampleInterval is the time over which rates and waits are measured.
	sampleInterval = time.Second
)

// NodeReport is what a node says of itself.
type NodeReport struct {
	node.Status
	Release string  `json:"release"`
	Uptime  float64 `json:"uptime_seconds"`
	Rates   Tally   `json:"rates"`
}

// Report has n answer for itself in surveys, and measures its traffic until ctx ends.
func Report(ctx context.Context, n *node.Node, tally func() Tally) {
	started, version := time.Now(), process.Version()
	var rates atomic.Pointer[Tally]
	rates.Store(&Tally{})
	n.Inquiries().Handle(topicReport, func([]byte) ([]byte, error) {
		return json.Marshal(NodeReport{n.Replicas().Status(), version, time.Since(started).Seconds(), *rates.Load()})
	})
	for before, then := tally(), started; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(sampleInterval):
		}
		after, now := tally(), time.Now()
		rates.Store(new(after.since(before, now.Sub(then))))
		before, then = after, now
	}
}

// Survey asks every node for its report. Nothing is cached: whoever has just
// stopped one node and asks about the next must not be told the past.
func Survey(ctx context.Context, n *node.Node) Overview {
	layout := n.Map()
	var ids []uint32
	for _, other := range layout.Nodes {
		ids = append(ids, other.ID)
	}
	reports := map[uint32]NodeReport{}
	for id, answer := range n.Inquiries().AskAll(ctx, ids, topicReport) {
		var report NodeReport
		if json.Unmarshal(answer, &report) == nil {
			reports[id] = report
		}
	}
	return Assess(layout, n.Replicas().Status().Node, reports)
}
