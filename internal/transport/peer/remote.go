package peer

import "sync/atomic"

// state is what is known of the way to a node.
type state uint32

const (
	untried state = iota
	up
	down
)

// remote is another node, as seen from this one.
type remote struct {
	network  *Network
	id       uint32
	links    [lanes]*link
	detector detector

	reach   atomic.Uint32          // a state; written under the Urgent link's lock
	broke   atomic.Int64           // the instant at which urgent messages may last have been lost
	fell    atomic.Int64           // the instant at which it last stopped being up
	used    atomic.Int64           // the instant at which either end last wanted the link
	address atomic.Pointer[string] // as it told us, in case our map lacks it
}

func newRemote(n *Network, id uint32) *remote {
	r := &remote{network: n, id: id}
	r.used.Store(int64(n.now()))
	for lane := range lanes {
		r.links[lane] = &link{network: n, remote: r, lane: lane, metrics: &n.metrics.lanes[lane]}
	}
	return r
}

func (r *remote) state() state { return state(r.reach.Load()) }

func (r *remote) up() bool {
	state := r.state()
	return state == up || state == untried && !r.links[Urgent].steady.Load()
}

// found records what the Urgent link found: nil for a working connection.
func (r *remote) found(failure error) {
	now := up
	if failure != nil {
		now = down
	}
	if now == down && r.state() == up {
		r.fell.Store(int64(r.network.now()))
	}
	was := state(r.reach.Swap(uint32(now)))
	steady := r.links[Urgent].steady.Load()
	if was == now || was == untried && now == up && !steady {
		return
	}
	r.network.reports.changed(r.id, now == up)
	address, _ := r.dialAddress()
	if now == up {
		r.network.config.Logger.Info("peer is up", "peer", r.id, "address", address)
		return
	}
	r.network.config.Logger.Warn("peer is down", "peer", r.id, "address", address, "cause", failure)
	// Bulk is patient, and would be slow to notice the same.
	r.links[Bulk].reset(failure)
}

func (r *remote) dialAddress() (string, bool) {
	if address, ok := r.network.config.Address(r.id); ok {
		return address, true
	}
	if told := r.address.Load(); told != nil {
		return *told, true
	}
	return "", false
}

func (r *remote) close() {
	for _, l := range r.links {
		l.close()
	}
}
