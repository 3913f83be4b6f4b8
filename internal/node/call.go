package node

import (
	"cmp"
	"container/list"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Request is a proposal or a read.
type Request struct {
	Slot    string
	Propose bool
	// Proposal is what to propose. Without a Key it is given a random one.
	Proposal paxos.Proposal
	// Wait is how long a read waits for a decision before it says Undecided.
	Wait time.Duration
	// Direct says that the caller chose this node, and will try others by itself. If this node has a replica of
	// the slot's group, it then answers or refuses, and does not forward the request.
	Direct bool
	// Deadline, unless zero, is when the caller stops waiting. No more is done for it after that.
	Deadline time.Time
	// Arrived, unless zero, is when the request reached the machine, less the caller's time on the network. The
	// node's own deadline counts from then.
	Arrived time.Time
	// Unread is how long the request has waited in a socket behind others. It counts as waiting for admission.
	Unread time.Duration
	// MakeWay has the request refused unless its decision is in memory, since others wait for its connection.
	MakeWay bool
}

// refusalMargin is how much sooner a call is refused if its group has no majority. Callers then come in crowds,
// and spend time on their dials that no node sees.
const refusalMargin = 350 * time.Millisecond

// Outcome is how a Request ended.
type Outcome uint8

// After Unavailable or Overloaded a proposal may still win.
const (
	Won       Outcome = iota + 1 // the slot decided this proposal
	Lost                         // the slot decided another
	Decided                      // a read found the decision
	Undecided                    // nobody had been told a decision when the read began
	Unavailable
	Overloaded
	Conflict // the slot was decided more than once, and waits for an operator
)

func (o Outcome) String() string {
	return [...]string{"invalid", "won", "lost", "decided", "undecided", "unavailable", "overloaded", "conflict"}[o]
}

// Result is the answer to a Request.
type Result struct {
	Outcome Outcome
	Value   string // the decision, for Won, Lost and Decided
	Reason  string // for Unavailable: why, and what an operator can do
}

// Do answers a request, within 2 s plus its Wait.
func (n *Node) Do(ctx context.Context, req Request) Result {
	if !req.Propose && req.Wait > 0 {
		return n.wait(ctx, req)
	}
	result := make(chan Result, 1)
	out := n.mesh.Outbox.Begin()
	n.submit(ctx, out, req, func(r Result) { result <- r })
	out.End()
	select {
	case r := <-result:
		return r
	case <-ctx.Done():
		return abandoned
	case <-n.mesh.Ctx.Done():
		return stopping
	}
}

var (
	abandoned = Result{Outcome: Unavailable, Reason: "the caller stopped waiting"}
	madeWay   = Result{Outcome: Unavailable, Reason: "more callers have come back after an outage than this node can connect in time; ask another, or ask again"}
	stopping  = Result{Outcome: Unavailable, Reason: "the node is stopping; ask another"}
)

// Submit is Do without a goroutine. It calls done once, perhaps before it
// returns. done runs on a goroutine that others wait for, and must not block.
func (n *Node) Submit(req Request, done func(Result)) {
	out := n.mesh.Outbox.Begin()
	n.submit(context.Background(), out, req, done)
	out.End()
}

// Burst submits requests that arrived together, so that all of them cost one
// write to each peer and one wake-up of the flusher. It is for one goroutine,
// which must not block before End.
type Burst struct {
	node  *Node
	out   *mesh.Batch
	began time.Time
}

// A Caller waits for the result of one request.
type Caller interface {
	// Done is called once, on a goroutine that others wait for. It must not block.
	Done(Result)
	// Gone reports whether nobody waits for the result any more. It must not block, and is not called after Done.
	Gone() bool
}

// Burst begins a burst.
func (n *Node) Burst() *Burst { return &Burst{n, n.mesh.Outbox.Begin(), time.Now()} }

// Began returns when the burst began, which spares each of its requests a look at the clock.
func (b *Burst) Began() time.Time { return b.began }

// Submit is like [Node.Submit], but the request may go no further until End.
func (b *Burst) Submit(req *Request, from Caller) {
	b.node.submit(context.Background(), b.out, *req, from.Done)
}

// End sends the burst's requests on their way.
func (b *Burst) End() { b.out.End() }

func (n *Node) submit(caller context.Context, out *mesh.Batch, req Request, done func(Result)) {
	if err := n.maps.CannotAsk(); err != nil {
		done(Result{Outcome: Unavailable, Reason: err.Error()})
		return
	}
	if !req.Propose && req.Wait > 0 {
		go func(req Request) { done(n.wait(n.mesh.Ctx, req)) }(req)
		return
	}
	if req.Propose && req.Proposal.Key == "" {
		req.Proposal.Key = randomKey()
	}
	now := time.Now()
	if req.Propose && req.Proposal.At == 0 {
		req.Proposal.At = uint64(now.UnixMilli())
	}
	c := n.newCall(&req)
	c.req = host.Request{Slot: req.Slot, Propose: req.Propose, Proposal: req.Proposal}
	c.caller, c.deadline, c.direct, c.makeWay, c.done = caller, req.DeadlineFrom(now), req.Direct, req.MakeWay, done
	c.refuseFrom = now.Add(max(req.left(now)-refusalMargin, mesh.Patience))
	c.start(out, maxQueueWait-req.Unread)
}

// DeadlineFrom returns the deadline of a call that begins now. However old the request is, it gets Patience, which
// is enough to try one replica: it may have waited for a node that stood still, and is owed an answer all the same.
func (req *Request) DeadlineFrom(now time.Time) time.Time {
	limit := now.Add(max(req.left(now), mesh.Patience))
	if req.Deadline.IsZero() || req.Deadline.After(limit) {
		return limit
	}
	return req.Deadline
}

// left returns what remains of Deadline.
func (req *Request) left(now time.Time) time.Duration {
	return mesh.Deadline - now.Sub(cmp.Or(req.Arrived, now))
}

// randomKey asks the kernel each time. A generator in the process would repeat itself in each copy of a virtual
// machine's snapshot, and two proposals with one key and one value would both be told that they won.
func randomKey() string {
	var key [16]byte
	cryptorand.Read(key[:])
	return base64.RawURLEncoding.EncodeToString(key[:])
}

// decided reads a slot, and reports whether it is decided.
func (n *Node) decided(ctx context.Context, slot string) (bool, error) {
	result := n.Do(ctx, Request{Slot: slot})
	if result.Outcome == Unavailable || result.Outcome == Overloaded {
		return false, fmt.Errorf("a read of %q is %s: %s", slot, result.Outcome, result.Reason)
	}
	return result.Outcome != Undecided, nil
}

// call takes one request to the replicas of its slot until one answers.
//
// All nodes try the replicas in the slot's order, so rivals meet at the first healthy one and share
// a round. The call asks the next replica when none that it has asked is likely to answer: each has
// refused, is suspected, or has had Patience. It ends as Unavailable once all that are
// in reach have refused, or at its deadline. docs/flow-control.md has the whole design.
type call struct {
	node     *Node
	req      host.Request
	direct   bool            // as in Request
	makeWay  bool            // likewise
	caller   context.Context // ends when nobody waits for the result
	route    topology.Route
	formers  []uint32 // asked after the seats' holders: while seats change hands, these may be the only voters
	deadline time.Time
	// refuseFrom is a little before the node's own deadline. A call that has no majority by then is owed no answer.
	refuseFrom time.Time
	queued     *list.Element // guarded by the node's admission
	heldSince  time.Time     // likewise; when it began to wait for the links

	mu       sync.Mutex
	done     func(Result) // nil once called
	admitted bool
	attempts []attempt               // by seat, and from MaxSeats on one for each of formers
	bySeat   [paxos.MaxSeats]attempt // is attempts, if there are no formers
	timer    mesh.Timer
	refusal  string // why another node's replica refused, if it said
}

// attempt is a call's request to one replica.
type attempt struct {
	call    *call
	state   attemptState
	node    uint32
	forward uint64 // the id under which it was sent, if to another node
	since   time.Time
}

type attemptState uint8

const (
	unasked attemptState = iota // also after the connection that carried the request has broken
	waiting
	refused
)

// newCall returns a call that knows only whom to ask.
func (n *Node) newCall(req *Request) *call {
	c := &call{node: n, route: n.replicasFor(req)}
	c.attempts = c.bySeat[:]
	if c.formers = n.Map().Formers(c.route.Group); c.formers != nil {
		c.attempts = make([]attempt, paxos.MaxSeats+len(c.formers))
	}
	return c
}

// replicasFor returns the replicas that a request tries, in order.
func (n *Node) replicasFor(req *Request) topology.Route {
	layout := n.Map()
	route := layout.Locate(req.Slot)
	seats := layout.Groups[route.Group]
	route = route.Nearest(req.Propose, func(s paxos.Seat) time.Duration { return n.mesh.Peers.RoundTrip(seats[s].Node) })
	if req.Propose && !req.Direct {
		return route
	}
	// A read starts no round, so it need not go to the home.
	order := route.Order[:route.Size]
	if i := slices.IndexFunc(order, func(s paxos.Seat) bool { return seats[s].Node == n.mesh.ID }); i > 0 {
		own := order[i]
		copy(order[1:], order[:i])
		order[0] = own
	}
	return route
}

// start answers the call at once if the decision is in memory, since that costs no more than refusing it.
// Otherwise it puts the call through admission control, where it may wait for mayWait.
func (c *call) start(out *mesh.Batch, mayWait time.Duration) {
	n := c.node
	if c.attempts[0].call = c; n.replicas.AskIfDecided(out, c.route.Group, &c.req, &c.attempts[0]) {
		return
	}
	if c.makeWay {
		c.finish(out, madeWay)
		return
	}
	if mayWait <= 0 {
		c.finish(out, c.shed())
		return
	}
	c.mu.Lock()
	admitted := n.admission.enter(c)
	if !admitted {
		c.setTimer(min(mayWait, time.Until(c.deadline)))
	}
	c.mu.Unlock()
	if admitted {
		c.admit(out)
	}
}

func (c *call) admit(out *mesh.Batch) {
	c.mu.Lock()
	c.admitted = true
	c.mu.Unlock()
	c.advance(out)
}

func (c *call) setTimer(delay time.Duration) {
	if c.timer.Expired == nil {
		c.timer.Expired = c.expired
	}
	c.node.mesh.Timers.Set(&c.timer, delay)
}

func (c *call) expired(out *mesh.Batch) {
	if c.node.admission.withdraw(c) {
		c.finish(out, c.shed())
	} else {
		c.advance(out)
	}
}

// advance asks another replica if it is time to, and sets the timer; or it gives the call up.
func (c *call) advance(out *mesh.Batch) {
	n, now := c.node, time.Now()
	c.mu.Lock()
	if c.done == nil || !c.admitted {
		c.mu.Unlock()
		return
	}
	wanted := now.Before(c.deadline) && c.caller.Err() == nil && n.mesh.Ctx.Err() == nil && (now.Before(c.refuseFrom) || !c.inMinority())
	var next *attempt
	if wanted && !c.hopeful(now) {
		next = c.choose(now)
	}
	remote := next != nil && next.node != n.mesh.ID
	if remote {
		n.forwards.send(out, next)
	}
	delay, pending := c.nextLook(now)
	if wanted && pending {
		c.setTimer(delay)
	}
	c.mu.Unlock()

	if !wanted || !pending {
		c.finish(out, c.unavailable())
	} else if next != nil && !remote {
		n.replicas.Ask(out, c.route.Group, &c.req, next)
	}
}

// hopeful reports whether a replica that has been asked is still likely to answer.
func (c *call) hopeful(now time.Time) (hopeful bool) {
	for i := range c.attempts {
		a := &c.attempts[i]
		switch waited := now.Sub(a.since); {
		case a.state != waiting:
		case a.node != c.node.mesh.ID && c.node.mesh.Peers.BrokeWithin(a.node, waited):
			a.state = unasked
		case waited < mesh.Patience && !c.avoids(a.node), c.waitsForLinks(a.node, waited):
			hopeful = true
		}
	}
	return hopeful
}

// avoids reports whether a node is suspected, and the group can do without those that are. If it
// cannot, as when this node's own links have slowed, no other replica would be quicker.
func (c *call) avoids(id uint32) bool {
	return c.node.replicas.Suspects(id) && c.majorityIsWell() || c.behindSlowLink(id)
}

func (c *call) majorityIsWell() bool {
	well := 0
	for _, seat := range c.node.Map().Groups[c.route.Group] {
		if !c.node.replicas.Suspects(seat.Node) {
			well++
		}
	}
	return well >= paxos.Majority(c.route.Size)
}

// choose begins an attempt at the first replica that has not been asked and is in reach, if any.
// Those to be avoided come last, and so do those whose connection broke: a link that keeps breaking would take every turn.
func (c *call) choose(now time.Time) *attempt {
	n, alone := c.node, c.alone() || c.node.forwards.refused.Load() && c.inMinority() && c.node.Busy()
	seats := n.Map().Groups[c.route.Group]
	for _, lastResort := range [...]bool{false, true} {
		for rank := range c.route.Size + len(c.formers) {
			a, id := c.candidate(rank, seats)
			if a.state != unasked || id != n.mesh.ID && (alone || n.mesh.Peers.Down(id)) || !lastResort && (c.avoids(id) || !a.since.IsZero()) {
				continue
			}
			if slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.state == waiting }) {
				n.hedges.Inc()
			}
			if a.call == nil { // a late reply to an earlier attempt reads it without the lock
				a.call = c
			}
			a.state, a.node, a.since = waiting, id, now
			return a
		}
	}
	return nil
}

// candidate returns the node that has a rank in the call's order, and the attempt for it.
func (c *call) candidate(rank int, seats []topology.Seat) (*attempt, uint32) {
	if former := rank - c.route.Size; former >= 0 {
		return &c.attempts[paxos.MaxSeats+former], c.formers[former]
	}
	seat := c.route.Order[rank]
	return &c.attempts[seat], seats[seat].Node
}

// inMinority reports whether this node's links to a majority of the group are down, or lead to disks that cannot vote.
// Another replica may still reach one, and is worth asking. But once others refuse too, asking for a whole crowd only
// doubles the cost of each refusal.
func (c *call) inMinority() bool {
	reached := 0
	for _, seat := range c.node.Map().Groups[c.route.Group] {
		if seat.Moving() || (seat.Node == c.node.mesh.ID || !c.node.mesh.Peers.Down(seat.Node)) && !c.node.replicas.Abstains(seat.Node) {
			reached++
		}
	}
	return reached < paxos.Majority(c.route.Size)
}

// MajorityIsNew reports whether no majority of a slot's group has been in this node's reach for all of the last while.
func (n *Node) MajorityIsNew(slot string, while time.Duration) bool {
	layout, old := n.Map(), 0
	seats := layout.Groups[layout.Locate(slot).Group]
	for _, seat := range seats {
		if seat.Node == n.mesh.ID || seat.Moving() || n.mesh.Peers.UpFor(seat.Node, while) {
			old++
		}
	}
	return old < paxos.Majority(len(seats))
}

// mayHaveBacklog reports whether a link has come back within BacklogDue, as one does after every outage.
func (n *Node) mayHaveBacklog() bool {
	select {
	case <-n.mesh.Started:
	default:
		return false // the store opens before the network
	}
	return slices.ContainsFunc(n.Map().Nodes, func(other topology.Node) bool {
		return !n.mesh.Peers.Down(other.ID) && (!n.mesh.Peers.UpFor(other.ID, host.BacklogDue) || n.mesh.Peers.BrokeWithin(other.ID, host.BacklogDue))
	})
}

// alone reports whether only this node's replica is to be asked, as it is for a Direct request. The exception is a
// seat that is being handed to or from this node. The caller cannot know which of the two holders votes, and would
// take a refusal to mean that the whole node is unhealthy.
func (c *call) alone() bool {
	settled := func(s topology.Seat) bool { return s.Node == c.node.mesh.ID && !s.Moving() }
	return c.direct && c.node.replicas.Has(c.route.Group) && slices.ContainsFunc(c.node.Map().Groups[c.route.Group], settled)
}

// nextLook returns how soon advance may have something to do, and whether any attempt is pending.
func (c *call) nextLook(now time.Time) (delay time.Duration, pending bool) {
	if delay = c.deadline.Sub(now); now.Before(c.refuseFrom) {
		delay = min(delay, c.refuseFrom.Sub(now))
	}
	for i := range c.attempts {
		a := &c.attempts[i]
		if a.state != waiting {
			continue
		}
		waited := now.Sub(a.since)
		if pending = true; waited < mesh.Patience {
			delay = min(delay, mesh.Patience-waited)
		}
		if a.node != c.node.mesh.ID {
			delay = min(delay, mesh.Backoff(c.node.mesh.Peers.Timeout(a.node), waited))
		}
	}
	return delay, pending
}

var outcomes = [...]Outcome{replica.Won: Won, replica.Lost: Lost, replica.Chosen: Decided, replica.Undecided: Undecided, replica.Conflict: Conflict}

// Answered implements Asker.
func (a *attempt) Answered(out *mesh.Batch, outcome replica.Outcome, value string) {
	c := a.call
	if outcome == replica.Unclear {
		c.finish(out, c.node.unclear())
		return
	}
	if outcome != replica.Refused {
		c.finish(out, Result{Outcome: outcomes[outcome], Value: value})
		return
	}
	c.mu.Lock()
	a.state, c.refusal = refused, cmp.Or(value, c.refusal)
	c.mu.Unlock()
	c.advance(out)
}

func (c *call) unavailable() Result {
	if c.node.mesh.Ctx.Err() != nil {
		return stopping
	}
	c.mu.Lock()
	reason := c.refusal
	c.mu.Unlock()
	if reason == mesh.LinksFull {
		return Result{Outcome: Overloaded}
	}
	if reason == "" {
		reason = c.node.replicas.WhyUnavailable(c.route.Group)
	}
	return Result{Outcome: Unavailable, Reason: reason}
}

// shed returns the result of a call that was not admitted in time. If the group has no majority, that is
// Unavailable and not Overloaded: the calls that fill the node are then stuck because of an outage.
func (c *call) shed() Result {
	if c.node.replicas.Troubled(c.route.Group) {
		return c.unavailable()
	}
	return Result{Outcome: Overloaded}
}

// finish ends the call unless it has ended, and passes its place on.
func (c *call) finish(out *mesh.Batch, result Result) {
	c.mu.Lock()
	done, admitted := c.done, c.admitted
	if c.done = nil; done != nil && c.timer.Expired != nil {
		c.node.mesh.Timers.Stop(&c.timer)
		c.node.forwards.remove(c.attempts)
	}
	c.mu.Unlock()
	if done == nil {
		return
	}
	done(result)
	if admitted {
		if next := c.node.admission.leave(); next != nil {
			next.admit(out)
		}
	}
}

// forwards remembers which attempt each request sent to another node belongs to.
type forwards struct {
	mu       sync.Mutex
	last     uint64
	attempts map[uint64]*attempt
	refused  atomic.Bool // the latest reply was a refusal
}

// init starts the ids at random, so that a late reply to an earlier process is
// not taken for the answer to another request.
func (f *forwards) init() { f.last, f.attempts = rand.Uint64()>>1, map[uint64]*attempt{} }

// send passes an attempt's request to its node. One that is sent again keeps its id.
func (f *forwards) send(out *mesh.Batch, a *attempt) {
	if a.forward == 0 {
		f.mu.Lock()
		f.last++
		a.forward, f.attempts[f.last] = f.last, a
		f.mu.Unlock()
	}
	req := &a.call.req
	b := wire.AppendString(wire.AppendWord(out.Message(mesh.TagForward), a.forward), req.Slot)
	out.Send(a.node, peer.Urgent, req.Proposal.Append(wire.AppendBool(b, req.Propose)))
}

func (f *forwards) remove(attempts []attempt) {
	for i := range attempts {
		if id := attempts[i].forward; id != 0 {
			f.mu.Lock()
			delete(f.attempts, id)
			f.mu.Unlock()
		}
	}
}

// receiveForward never forwards again, so a request cannot go round in circles.
func (n *Node) receiveForward(out *mesh.Batch, from uint32, r *wire.Reader) error {
	id := r.Word()
	req := host.Request{Slot: r.Text(), Propose: r.Bool(), Proposal: paxos.ReadProposal(r)}
	if err := r.Finish(); err != nil {
		return err
	}
	group := n.Map().Locate(req.Slot).Group
	if !n.replicas.Has(group) {
		n.maps.SendVersion(out, from) // one of the two may have a stale map
	}
	asker := forwarder{links: n.mesh.Links, node: from, id: id}
	if _, seated := n.Map().SeatOf(group, from); !seated && n.replicas.Has(group) {
		asker.replicas, asker.group = n.replicas, group
	}
	n.replicas.Ask(out, group, &req, asker)
	return nil
}

// forwarder is another node that waits for an answer.
type forwarder struct {
	links mesh.FailureDetector
	node  uint32
	id    uint64
	// group is set if that node has no replica of it, and so must be told the reason for a refusal.
	replicas *host.Replicas
	group    uint32
}

// Answered implements Asker.
func (f forwarder) Answered(out *mesh.Batch, outcome replica.Outcome, value string) {
	if outcome == replica.Refused && value == "" && f.replicas != nil {
		value = f.replicas.WhyUnavailable(f.group)
	}
	if (outcome == replica.Chosen || outcome == replica.Lost) && len(value) >= peer.Large && mesh.Jammed(f.links.Load(f.node)) {
		outcome, value = replica.Refused, mesh.LinksFull
	}
	b := wire.AppendUint(wire.AppendWord(out.Message(mesh.TagReply), f.id), uint64(outcome))
	out.Send(f.node, peer.Urgent, wire.AppendString(b, value))
}

func (f *forwards) receiveReply(out *mesh.Batch, r *wire.Reader) error {
	id, outcome, value := r.Word(), replica.Outcome(r.UpTo(uint64(replica.Unclear))), r.Text()
	if r.Finish() != nil || outcome == 0 {
		return wire.ErrMalformed
	}
	f.refused.Store(outcome == replica.Refused)
	f.mu.Lock()
	a := f.attempts[id]
	f.mu.Unlock()
	if a != nil {
		a.Answered(out, outcome, value)
	}
	return nil
}
