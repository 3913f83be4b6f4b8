package server

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// A client that is connected to many nodes can spare its calls a hop. It learns from /readyz which node each connection leads to,
// and from /v1/placement which nodes hold a slot. Both are hints: any node serves any slot.

// placement is described in api/openapi.yaml.
type placement struct {
	Version uint32     `json:"version"`
	Avoid   []uint32   `json:"avoid"`
	Groups  [][]uint32 `json:"groups,omitzero"`
	Orders  [][]int    `json:"orders,omitzero"`
}

// nameNode says nothing through a balancer, which may give the next request to another node.
func (a *api) nameNode(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !isForwarded(r) {
			w.Header().Set("Verdict-Node", strconv.FormatUint(uint64(a.node.ID()), 10))
		}
		next(w, r)
	}
}

func (a *api) servePlacement(w http.ResponseWriter, r *http.Request) {
	layout := a.node.Map()
	p := placement{Version: layout.Version, Avoid: []uint32{}}
	for _, n := range layout.Nodes {
		if a.node.IsUnwell(n.ID) {
			p.Avoid = append(p.Avoid, n.ID)
		}
	}
	if r.URL.Query().Get("known") != strconv.FormatUint(uint64(layout.Version), 10) {
		p.Groups, p.Orders = holdersIn(layout), ordersIn(layout)
	}
	writeJSON(w, p)
}

func holdersIn(layout *topology.Map) [][]uint32 {
	groups := make([][]uint32, len(layout.Groups))
	for group, seats := range layout.Groups {
		for _, seat := range seats {
			groups[group] = append(groups[group], seat.Node)
		}
	}
	return groups
}

// ordersIn returns none unless one list holds for all slots.
func ordersIn(layout *topology.Map) [][]int {
	orders, size := [][]int{}, len(layout.Groups[0])
	if len(layout.HomeRules) > 0 || slices.ContainsFunc(layout.Groups, func(seats []topology.Seat) bool { return len(seats) != size }) {
		return orders
	}
	for _, order := range paxos.Shuffles(size) {
		seats := make([]int, size)
		for rank := range seats {
			seats[rank] = int(order[rank])
		}
		orders = append(orders, seats)
	}
	return orders
}
