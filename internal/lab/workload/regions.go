package workload

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// Region is a zone with some nodes and callers, at a distance from the others.
type Region struct {
	Name  string `json:"name"`
	Nodes []int  `json:"nodes"`
	// Callers is its share of the slots. Their names start with its own and a slash.
	Callers float64 `json:"callers,omitempty"`
	// RoundTripMs is the distance to other regions, by their names. Once for each pair will do.
	RoundTripMs map[string]float64 `json:"round_trip_ms,omitempty"`
}

// Zones returns the name of each node's region, or nil if there are no regions.
func (w *Workload) Zones() []string {
	if len(w.Regions) == 0 {
		return nil
	}
	zones := make([]string, w.Nodes)
	for _, region := range w.Regions {
		for _, node := range region.Nodes {
			zones[node] = region.Name
		}
	}
	return zones
}

// Distances returns the delays that set the regions apart, which hold from before the start.
func (w *Workload) Distances() (delays []Fault) {
	for _, from := range w.Regions {
		for _, to := range w.Regions {
			if ms, given := from.RoundTripMs[to.Name]; given {
				delays = append(delays, Fault{Do: "delay", Nodes: Nodes{Numbers: from.Nodes}, To: to.Nodes, Ms: ms / 2})
			}
		}
	}
	return delays
}

func (w *Workload) validateRegions() error {
	if len(w.Regions) == 0 {
		return nil
	}
	var nodes []int
	for _, region := range w.Regions {
		if len(region.Nodes) == 0 {
			return fmt.Errorf(`region %q has no "nodes"`, region.Name)
		}
		nodes = append(nodes, region.Nodes...)
		for _, other := range slices.Sorted(maps.Keys(region.RoundTripMs)) {
			if !slices.ContainsFunc(w.Regions, func(r Region) bool { return r.Name == other }) {
				return fmt.Errorf("region %q has a round trip to %q, which is no region", region.Name, other)
			}
		}
	}
	slices.Sort(nodes)
	if len(nodes) != w.Nodes || len(slices.Compact(nodes)) != w.Nodes || nodes[0] != 0 || nodes[w.Nodes-1] != w.Nodes-1 {
		return errors.New("put each node in exactly one region")
	}
	return w.callers().validate("callers", 0)
}

// callers returns each region's share of the slots, by its number.
func (w *Workload) callers() Shares {
	shares := Shares{}
	for i, region := range w.Regions {
		shares[i] = region.Callers
	}
	return shares
}

// regionOf works out from a slot's number whose it is.
func (p *Plan) regionOf(slot int) int {
	if len(p.workload.Regions) == 0 {
		return 0
	}
	return p.regions.draw(rand.New(rand.NewPCG(uint64(slot), ^p.workload.Seed)))
}

// about starts a request on the numbered slot, by a caller in the slot's region.
func (p *Plan) about(slot int, kind Kind) Request {
	r := Request{At: p.now, Kind: kind, Slot: p.name(slot), Region: p.regionOf(slot)}
	if len(p.workload.Regions) > 0 {
		r.Slot = p.workload.Regions[r.Region].Name + "/" + r.Slot
	}
	return r
}

// stray moves a request that is not a slot's first to any region's callers, if the phase has such.
func (p *Plan) stray(r Request) Request {
	if p.phase().CallersAnywhere {
		r.Region = p.regions.draw(p.random)
	}
	return r
}
