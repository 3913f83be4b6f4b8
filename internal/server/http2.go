package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/slow"
	"github.com/verdict-project/verdict/internal/server/tenant"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// In HTTP/2, a PUT or GET of a slot has no goroutine. The connection's reader checks it with the functions of slots.go, and
// takes all that arrived together to the node as one burst. Whichever goroutine learns the result then answers it.
// So it is for Propose and Read in gRPC. Every other request gets a goroutine, and the same handlers as in HTTP/1.

// multiplexer is a node's [h2.Handler] for one connection. Only the connection's reader uses it.
type multiplexer struct {
	*front
	conn *edge.Conn

	known *visitor // the latest, which as a rule stands for the next request too
	first visitor  // as a rule the only one

	// These last until the reader pauses.
	arrived time.Time // when the requests of the burst reached the machine
	latest  *visitor  // so that a credential is checked once for all of them
}

func (f *front) newMultiplexer(c *edge.Conn) h2.Handler { return &multiplexer{front: f, conn: c} }

// Pause implements h2.Handler.
func (m *multiplexer) Pause() {
	m.arrived, m.latest = time.Time{}, nil
	m.conn.EndBatch()
}

func (m *multiplexer) arrival() time.Time {
	if m.arrived.IsZero() {
		m.arrived = m.conn.Arrival(2)
	}
	return m.arrived
}

// greetAgain is greet, without a second check of a credential that still stands.
func (m *multiplexer) greetAgain(from credentials) *visitor {
	if m.known == nil {
		m.first, m.known = m.greet(m.conn, from), &m.first
	} else if m.known.from != from || m.gate.guard != nil && !m.gate.guard.Stands(m.known.term, time.Now()) {
		m.known = new(m.greet(m.conn, from))
	}
	return m.known
}

func (m *multiplexer) caller(r *http.Request) *visitor {
	if from := credentialsOf(m.conn, r); m.latest == nil || m.latest.from != from {
		m.latest = m.greetAgain(from)
	}
	return m.latest
}

// Open implements h2.Handler.
func (m *multiplexer) Open(s *h2.Stream, r *http.Request) {
	if s.Others() == 0 {
		m.conn.ResetReceived()
	}
	who := m.caller(r)
	name, query, isSlot := cutSlotTarget(r.RequestURI)
	// No flood may make a probe late, since clients and balancers judge a node by it. A balancer carries those of many.
	exempt := isProbe(r.RequestURI) && (who.id == nil || r.Header["X-Forwarded-For"] != nil || m.conn.MayProbe())
	exempt = exempt || who.id != nil && (GoesAhead(r.Method, r.RequestURI) || stream.TendsItsConnection(r))
	if who.id != nil && who.id.Rate > 0 {
		if r.Header["X-Forwarded-For"] != nil {
			m.conn.Share()
		}
		if !exempt {
			m.gate.tenants.Pace(m.conn, 1)
		}
		if !m.conn.AwaitPause() {
			m.shed(s, r)
			return
		}
	}
	p := m.screen(r, who)
	deadline, unary := plainUnary(r)
	if !unary && (!isSlot || !isSlotMethod(r.Method)) {
		m.openOrdinary(s, r, who, p, exempt)
		return
	}

	call := &slotCall{on: m, stream: s, named: slow.TraceOf(r.Header), unary: unary}
	call.Deadline, call.call = deadline, gateCall{req: &call.Request, who: who, to: call}
	call.memory.Open(m.conn, who.id)
	if !call.memory.Grow(slotBytes + max(s.HeaderBytes()-smallBytes, 0)) {
		m.shed(s, r)
		return
	}
	s.Charge(&call.memory)
	if p == nil {
		p = m.admit(r, slotsPath)
	}
	if p == nil {
		p = m.gate.check(who, identified, "")
	}
	switch {
	case p != nil && who.invalid != nil:
		call.refuseAfter(m.conn.AnonymousDelay(), p)
	case p != nil:
		call.Answer(node.Result{}, p)
	case unary:
		call.beginUnary(r)
	default:
		call.begin(r, name, query)
	}
}

// fewRequests is how many a connection may have open, if a probe is to pass without any memory.
const fewRequests = 16

func (m *multiplexer) openOrdinary(s *h2.Stream, r *http.Request, who *visitor, p *problem.Problem, exempt bool) {
	if m.refuseBadTarget(s, r) {
		return
	}
	x := &exchange{conn: m.conn, visitor: *who, arrived: m.arrival(), unread: m.conn.Unread()}
	if !x.reserve(r) && (!isProbe(r.RequestURI) || s.Others() >= fewRequests) {
		m.shed(s, r)
		return
	}
	s.Charge(&x.memory)
	var hold time.Duration // slows a flood for which the connection cannot be paused
	switch {
	case exempt:
		_ = who.tenant.IntakeDelay(who.id, 1) // the identity's other requests wait for it
	case who.invalid != nil:
		hold = m.conn.AnonymousDelay()
	case m.conn.SoleCaller() == nil:
		hold = who.tenant.IntakeDelay(who.id, 1)
	}
	serveOnGoroutine(s, m.conn, m.log, func(w http.ResponseWriter, r *http.Request) {
		tenant.Sleep(r.Context(), hold)
		m.serve(x, w, r, p)
	})
}

func serveOnGoroutine(s *h2.Stream, c *edge.Conn, log *slog.Logger, handler http.HandlerFunc) {
	go s.Prepare(context.Background(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer edge.ContainPanic(log, c)
		h2.GrowStack(0)
		handler(w, r)
	}))()
}

// slotCall is a request about a slot that is answered by callback.
type slotCall struct {
	call gateCall
	slotRequest
	on     *multiplexer
	stream *h2.Stream
	named  slow.Trace
	memory edge.Reservation
	cancel func() // nil unless it is a read that waits
	unary  bool   // it came in gRPC: see unary.go

	misplacedKey *problem.Problem // of a proposal in gRPC, unless its message has a key
}

func (c *slotCall) begin(r *http.Request, name, query string) {
	deadline, p := statedDeadline(r)
	if p != nil {
		c.Answer(node.Result{}, p)
		return
	}
	c.Deadline = deadline
	switch p := c.readHead(r, name, query); {
	case p != nil:
		c.reject(p)
	case c.Propose:
		c.stream.Collect(topology.MaxValue, c)
	default:
		c.Body("", nil)
	}
}

// Body implements h2.Receiver.
func (c *slotCall) Body(body string, err error) {
	var p *problem.Problem
	switch {
	case err != nil && c.unary: // with an error, this may not be the reader's goroutine
		p = bodyProblem(err, errMessageTooLarge)
	case err != nil:
		p = bodyProblem(err, errValueTooLarge)
	case !c.memory.Grow(bodyCopies*len(body) - smallBytes):
		p = problem.ErrOverloaded
	case c.unary:
		p = c.takeMessage(body)
	default:
		p = c.takeBody(body)
	}
	if p != nil {
		c.reject(p)
	} else {
		c.submit()
	}
}

func (c *slotCall) reject(p *problem.Problem) {
	c.Answer(node.Result{}, SlotHandler{Rejected: c.on.gate.reject}.reject(c.Request, p))
}

func (c *slotCall) refuseAfter(hold time.Duration, p *problem.Problem) {
	time.AfterFunc(hold, func() { c.Answer(node.Result{}, p) })
}

func (c *slotCall) submit() {
	m := c.on
	if c.Arrived = m.arrival(); c.Wait == 0 {
		c.Unread = m.conn.Unread()
	} else if !c.readyWait() {
		m.gate.metrics.of(&c.Request).observe(node.Overloaded, 0)
		c.Answer(node.Result{}, problem.ErrOverloaded)
		return
	}
	burstOf(m.conn).Submit(&c.call)
}

// readyWait reports whether there is memory for the goroutine of a read that waits.
func (c *slotCall) readyWait() bool {
	if !c.memory.Grow(requestBytes - c.memory.Bytes()) { // so that every way in holds the same number
		return false
	}
	l := &awaiting{conn: c.on.conn, memory: &c.memory, reserved: c.memory.Bytes()}
	l.ctx, c.cancel = context.WithDeadline(context.Background(), cmp.Or(c.Deadline, time.Now().Add(2*maxWait)))
	c.call.awaiting = l
	c.stream.OnGone(c.cancel)
	return true
}

func (c *slotCall) trace() slow.Trace { return c.named }

// Gone implements Answerer.
func (c *slotCall) Gone() bool { return c.stream.Gone() }

// Answer implements Answerer.
func (c *slotCall) Answer(result node.Result, p *problem.Problem) {
	if c.cancel != nil {
		c.cancel()
	}
	head, body := c.word(result, p)
	if result.Outcome != node.Won && !c.memory.Grow(len(body)-smallBytes) { // a winner's value was reserved with the request
		head, body = c.word(node.Result{}, problem.ErrOverloaded)
	}
	c.stream.Answer(head, body)
}

func (c *slotCall) word(result node.Result, p *problem.Problem) (head *h2.Head, body string) {
	if c.unary {
		return c.wordUnary(result, p)
	}
	status, p := c.statusOf(result, p)
	if p != nil {
		return c.on.headOf(p.Kind), p.Body
	}
	return c.on.values[status], result.Value
}

// heads has the headers of the answers that are given by callback, each set encoded once.
type heads struct {
	common         http.Header // of all answers
	values         map[int]*h2.Head
	overloaded     *h2.Head
	grpcOK         *h2.Head
	grpcOverloaded *h2.Head
	problems       sync.Map // by the name of their Kind
}

func newHeads(common http.Header) *heads {
	h := &heads{common: common, values: map[int]*h2.Head{}}
	for _, status := range []int{http.StatusOK, http.StatusCreated, http.StatusPreconditionFailed} {
		header := maps.Clone(common)
		describeValue(header, status)
		h.values[status] = h2.NewHead(status, header, valueLengths...)
	}
	h.overloaded = h.newProblemHead(problem.Overloaded)
	h.grpcOK = h2.NewHead(http.StatusOK, h.grpcHeader()).WithTrailers(http.Header{"Grpc-Status": {"0"}})
	h.grpcOverloaded = h.grpcHeadOf(problem.ErrOverloaded)
	return h
}

func (h *heads) newProblemHead(k problem.Kind) *h2.Head {
	header := maps.Clone(h.common)
	k.Describe(header)
	return h2.NewHead(k.Status, header, "Content-Length")
}

func (h *heads) headOf(k problem.Kind) *h2.Head {
	if k == problem.Overloaded {
		return h.overloaded
	}
	head, known := h.problems.Load(k.Name)
	if !known {
		head, _ = h.problems.LoadOrStore(k.Name, h.newProblemHead(k))
	}
	return head.(*h2.Head)
}

// shed refuses a request for which there is no memory, in its own protocol.
func (h *heads) shed(s *h2.Stream, r *http.Request) {
	if isGRPC(r) {
		s.Answer(h.grpcOverloaded, "")
	} else {
		s.Answer(h.overloaded, problem.ErrOverloaded.Body)
	}
}

// Oversized implements h2.Handler.
func (h *heads) Oversized(s *h2.Stream, r *http.Request) {
	if isGRPC(r) {
		s.Answer(h.grpcHeadOf(errUnparsable), "")
	} else {
		s.Answer(h.headOf(errUnparsable.Kind), errUnparsable.Body)
	}
}

// refuseBadTarget answers a request whose target is no URL, as HTTP/1.1 would, and reports whether it has.
func (h *heads) refuseBadTarget(s *h2.Stream, r *http.Request) bool {
	_, err := url.ParseRequestURI(r.RequestURI)
	if err != nil {
		s.Answer(h.headOf(errUnparsable.Kind), errUnparsable.Body)
	}
	return err != nil
}
