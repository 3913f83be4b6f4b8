package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// Outage is what stopping some nodes together would cost.
type Outage struct {
	Nodes []string `json:"nodes"`
	// CanStop says that each of their Groups has a majority without them. WouldStop would have none, and WouldBeFragile a bare one.
	CanStop        bool `json:"can_stop"`
	Groups         int  `json:"groups"`
	WouldStop      int  `json:"groups_stopped_without_them"`
	WouldBeFragile int  `json:"groups_fragile_without_them"`
	// SeatsUnknown is set if it is for one of the nodes. CanStop is false then.
	SeatsUnknown bool `json:"seats_unknown,omitempty"`
}

// Resolve returns the sorted names of the nodes that some words stand for. Each is a node or else a zone, and @ZONE is always a zone.
func (o *Overview) Resolve(words []string) (names []string, err error) {
	for _, word := range words {
		if _, isNode := o.Node(word); isNode {
			names = append(names, word)
			continue
		}
		before := len(names)
		for _, n := range o.Nodes {
			if n.Zone != "" && n.Zone == strings.TrimPrefix(word, "@") {
				names = append(names, n.Name)
			}
		}
		if len(names) == before {
			return nil, fmt.Errorf("the cluster has no node named %q, and no such zone; 'verdict status' lists them", word)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// Without weighs the outage of the nodes with the given sorted names.
func (o *Overview) Without(names []string) Outage {
	outage := Outage{Nodes: names}
	stops := func(r Replica) bool { _, named := slices.BinarySearch(names, r.Node); return named }
	for _, g := range o.Groups {
		if !slices.ContainsFunc(g.Replicas, stops) {
			continue
		}
		switch outage.Groups++; g.without(stops) {
		case Stopped:
			outage.WouldStop++
		case Fragile:
			outage.WouldBeFragile++
		case Full, Short, Conflicted:
		}
	}
	outage.SeatsUnknown = slices.ContainsFunc(names, func(name string) bool { n, _ := o.Node(name); return n.SeatsUnknown })
	outage.CanStop = outage.WouldStop == 0 && !outage.SeatsUnknown
	return outage
}

// without returns the health that the group would have if some of its replicas stopped, or Full if it does not need them.
func (g Group) without(stops func(Replica) bool) Health {
	var seats, votes paxos.Seats
	reach := 0 // those that stop may be the only ones that reach a majority
	for _, r := range g.Replicas {
		switch {
		case !stops(r):
			reach = max(reach, r.Reaches)
		case r.State == diagnosis.Voting:
			seats, votes = seats.With(paxos.Seat(r.Seat)), votes.With(paxos.Seat(r.Seat))
		case r.State != diagnosis.Retired:
			seats = seats.With(paxos.Seat(r.Seat))
		}
	}
	if seats == 0 && g.Health != Stopped { // a stopped group may be waiting to copy a retired replica
		return Full
	}
	// A learner may claim its seat just before it stops. That is harmless if it stops alone: it has copied a majority of the others.
	if seats.Len() > 1 {
		seats = votes
	}
	return healthOf(min(g.Voters, reach)-votes.Len()-g.aboutToPause(seats), g.Replicas[len(g.Replicas)-1].Seat+1)
}

// aboutToPause returns 1 if a learner or a new holder may at any moment end the vote of a seat other than the given ones,
// by claiming it, and otherwise 0. A group is granted one seat at a time.
func (g Group) aboutToPause(except paxos.Seats) int {
	for i, from := range g.Replicas {
		for _, to := range g.Replicas[i+1:] {
			if from.Seat == to.Seat && !except.Has(paxos.Seat(to.Seat)) && from.State == diagnosis.Voting && to.State != Down && to.State != diagnosis.Voting {
				return 1
			}
		}
	}
	return 0
}

// Advice says whether the node can be stopped now, and at what cost.
func (n Node) Advice() string {
	return Outage{[]string{n.Name}, n.CanStop, max(n.Replicas, n.WouldStop), n.WouldStop, n.WouldBeFragile, n.SeatsUnknown}.Advice()
}

// Advice says whether the nodes can be stopped now, and at what cost.
func (o Outage) Advice() string {
	names, their := someOf(o.Nodes), "their"
	if len(o.Nodes) == 1 {
		their = "its"
	}
	switch {
	case o.SeatsUnknown && o.WouldStop == 0:
		return fmt.Sprintf("No: %s may hold seats that the asked node does not know of, and it cannot check that its map is current. Ask another, or cure the control group.", names)
	case !o.CanStop:
		return fmt.Sprintf("No: without %s, %d of %s %d groups would have no majority.", names, o.WouldStop, their, o.Groups)
	case o.WouldBeFragile > 0:
		return fmt.Sprintf("Yes, but without %s, one more failure would stop %d of %s %d groups.", names, o.WouldBeFragile, their, o.Groups)
	}
	return fmt.Sprintf("Yes: without %s, each of %s groups can still lose another node.", names, their)
}

// someOf lists a few names in a sentence, and counts the rest.
func someOf(names []string) string {
	const mostNamed = 5
	if len(names) > mostNamed {
		names = append(slices.Clone(names[:mostNamed-1]), fmt.Sprint(len(names)-mostNamed+1, " more"))
	}
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return strings.Join(names, "")
}
