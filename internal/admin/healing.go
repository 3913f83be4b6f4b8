package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/members"
)

// What the overview says beyond counting votes: what healing does, how each stopped group is cured, and which machines are slow.

// healing returns what the first coordinator that has answered says, since that is the one that acts.
func (a assessment) healing(layout *topology.Map, control Control) members.Healing {
	if control.Health == Stopped && layout.HealAfter != topology.HealNever {
		return members.Healing{State: members.Stuck, Summary: "waiting for the control group"}
	}
	for _, seat := range layout.Groups[topology.ControlGroup] {
		if said := a.reports[seat.Node].Healing; said.State != "" {
			return said
		}
	}
	return members.Healing{State: members.Idle, Summary: "starting"}
}

// cure is for a stopped group whose replicas give no advice themselves.
func cure(g Group) string {
	var missing []string
	for _, r := range g.Replicas {
		if r.State == Down || r.State == DiskFull || r.State == DiskHung {
			missing = append(missing, r.Node)
		}
	}
	return "start or reconnect " + cmp.Or(strings.Join(missing, ", "), "its nodes") + ". If most of their disks are lost, stop every node and run 'verdict recover'"
}

// writeCures gives every stopped group's cure, once for all the groups that share it.
func (o *Overview) writeCures(b *strings.Builder) {
	var cures []string
	groups := map[string][]string{}
	for id, g := range o.Groups {
		if g.Trouble != "" && groups[g.Trouble] == nil {
			cures = append(cures, g.Trouble)
		}
		groups[g.Trouble] = append(groups[g.Trouble], fmt.Sprint(id))
	}
	for _, cure := range cures {
		ids, noun := groups[cure], "Groups"
		if len(ids) == 1 {
			noun = "Group"
		} else if rest := len(ids) - maxGroupsSaid; rest > 0 {
			ids = append(ids[:maxGroupsSaid], fmt.Sprintf("and %d more", rest))
		}
		fmt.Fprintf(b, "%s %s: %s\n", noun, strings.Join(ids, " "), cure)
	}
}

// A machine is slow if it takes slowFactor times as long as the median one, and at least slowFloor longer.
const (
	slowFactor = 4
	slowFloor  = 20 * time.Millisecond
)

// lagSamples is of how many timers a node reports the median lateness, so that one stall does not count.
const lagSamples = 5

// nameTheSlow compares the nodes' links, processors and disks.
func (a assessment) nameTheSlow() {
	trips, lags, flushes := map[uint32][]time.Duration{}, map[uint32][]time.Duration{}, map[uint32][]time.Duration{}
	for id, report := range a.reports {
		if lags[id] = []time.Duration{report.Lag}; report.FlushSeconds > 0 {
			flushes[id] = []time.Duration{time.Duration(report.FlushSeconds * float64(time.Second))}
		}
		for neighbour, trip := range report.RoundTrips {
			if _, answered := a.reports[neighbour]; answered {
				trips[neighbour] = append(trips[neighbour], trip)
			}
		}
	}
	a.markOutliers(trips, "a round trip to it takes %v, and to most nodes %v")
	a.markOutliers(lags, "it waits %v for a processor, and most nodes %v")
	a.markOutliers(flushes, "its flushes take %v, and most nodes' %v")
}

func (a assessment) markOutliers(samples map[uint32][]time.Duration, format string) {
	var all []time.Duration
	for _, times := range samples {
		all = append(all, median(times))
	}
	if len(all) == 0 {
		return
	}
	usual := median(all)
	for id, times := range samples {
		if own := median(times); own >= max(slowFactor*usual, usual+slowFloor) {
			a.nodes[id].Slow = fmt.Sprintf(format, own.Round(time.Millisecond), usual.Round(100*time.Microsecond))
		}
	}
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[(len(times)-1)/2]
}

func (o *Overview) writeSlow(b *strings.Builder) {
	slow := slices.DeleteFunc(slices.Clone(o.Nodes), func(n Node) bool { return n.Slow == "" })
	for _, n := range slow[:min(len(slow), maxNodeRows)] {
		fmt.Fprintf(b, "Node %s is slow: %s.\n", n.Name, n.Slow)
	}
}
