package client

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// The client's other groups stay away, and share no node with the one that returns. So only that group's own trials can find it.
func TestAGroupThatReturnsAloneIsFoundWithinOneGap(t *testing.T) {
	for name, fault := range map[string]behaviour{"down": down, "refusing": refusing} {
		for phase := time.Duration(0); phase < longestTrialGap; phase += 2 * retryInterval {
			synctest.Test(t, func(t *testing.T) {
				s := simulate(t, 60)
				returns := func(n *simulatedNode) bool { return slices.Contains(s.holders("x"), n) }
				var returning []int
				s.Client.mu.Lock()
				lane := s.plain()
				lane.endpoints = nil
				for i, n := range s.nodes {
					if returns(n) {
						returning = append(returning, i)
					} else if len(lane.endpoints) < 3 {
						lane.endpoints = append(lane.endpoints, lane.linkTo(s.layout.Nodes[i].Address))
					}
				}
				s.Client.mu.Unlock()
				s.set(fault)
				ctx, cancel := context.WithTimeout(t.Context(), forever)
				defer cancel()
				for i := range 60 {
					if slot := strconv.Itoa(i); !slices.ContainsFunc(s.holders(slot), returns) {
						go func() { _, _ = s.Propose(ctx, slot, nil) }()
					}
				}
				back := time.Now().Add(10*time.Second + phase)
				time.AfterFunc(time.Until(back), func() { s.set(usual, returning...) })
				if _, err := s.Propose(ctx, "x", nil); err != nil {
					t.Fatal(err)
				}
				atMost(t, "the wait after the group was "+name, time.Since(back), longestTrialGap+2*retryInterval)
			})
		}
	}
}
