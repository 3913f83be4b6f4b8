package server

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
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
	conn     *edge.Conn
	ordinary atomic.Int64 // requests under a rate limit that were neither probes nor records of once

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

func (m *multiplexer) caller(r *http.Request) *visitor {
	if from := credentialsOf(m.conn, r); m.latest == nil || m.latest.from != from {
		m.latest = new(m.greet(m.conn, from))
	}
	return m.latest
}

// The packages keep a connection for the records of once, on which they send at most greeting other requests. It must not be
// paused for the identity's other calls. So while a connection may be of that kind, a proposal is paced once its value is known.
const greeting = 8

// Open implements h2.Handler.
func (m *multiplexer) Open(s *h2.Stream, r *http.Request) {
	if s.Others() == 0 {
		m.conn.ResetReceived()
	}
	who := m.caller(r)
	name, query, isSlot := cutSlotTarget(r.RequestURI)
	// No flood may make a probe late, since clients and balancers judge a node by it. A balancer carries those of many.
	exempt := isProbe(r.RequestURI) && (who.id == nil || r.Header["X-Forwarded-For"] != nil || m.conn.MayProbe())
	mayBeRecord := false
	if who.id != nil && who.id.Rate > 0 {
		if r.Header["X-Forwarded-For"] != nil {
			m.conn.Share()
		}
		mayBeRecord = isSlot && r.Method == http.MethodPut && m.ordinary.Load() <= greeting
		if !exempt && !mayBeRecord && m.ordinary.Add(1) > greeting {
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

	call := &slotCall{on: m, stream: s, who: who, named: slow.TraceOf(r.Header), unary: unary, unpaced: mayBeRecord}
	call.Deadline = deadline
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
	slotRequest
	on      *multiplexer
	stream  *h2.Stream
	who     *visitor
	named   slow.Trace
	memory  edge.Reservation
	wait    *slotWait // nil unless it is a read that waits
	unary   bool      // it came in gRPC: see unary.go
	unpaced bool      // it was begun as a record of once, and has not proved to be one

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
	case c.unpaced && !c.pace(body), !c.memory.Grow(bodyCopies*len(body) - smallBytes):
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

// pace waits for the turn of a proposal with that value, and reports whether the connection is still open.
func (c *slotCall) pace(value string) bool {
	m := c.on
	if c.unpaced = false; stream.IsUrgent(value) {
		m.ordinary.Store(max(m.ordinary.Load()-1, 0)) // so that records which were cut short do not add up
		m.conn.Pause(c.who.tenant.RecordDelay(c.who.id, value))
	} else {
		m.ordinary.Add(1)
		m.gate.tenants.Pace(m.conn, 1)
	}
	return m.conn.AwaitPause()
}

func (c *slotCall) reject(p *problem.Problem) {
	c.Answer(node.Result{}, SlotHandler{Rejected: c.on.gate.reject}.reject(c.Request, p))
}

func (c *slotCall) refuseAfter(hold time.Duration, p *problem.Problem) {
	time.AfterFunc(hold, func() { c.Answer(node.Result{}, p) })
}

func (c *slotCall) submit() {
	m := c.on
	if c.Arrived = m.arrival(); c.Wait > 0 {
		c.beginWait()
		return
	}
	c.Unread = m.conn.Unread()
	burstOf(m.conn).Submit(c.who.from, c.Request, c)
}

// Gone implements Answerer.
func (c *slotCall) Gone() bool { return c.stream.Gone() }

// Answer implements Answerer.
func (c *slotCall) Answer(result node.Result, p *problem.Problem) {
	if c.wait != nil {
		c.endWait()
	}
	if c.unpaced {
		c.on.ordinary.Add(1)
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

// slotWait ends a read that waits, if its caller's deadline passes or its credential lapses.
type slotWait struct {
	reserved int

	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

func (c *slotCall) beginWait() {
	w := &slotWait{reserved: max(c.memory.Bytes(), requestBytes)} // so that every way in holds the same number
	if !c.memory.Grow(w.reserved-c.memory.Bytes()) || !c.memory.BeginWait(w.reserved) {
		c.on.gate.metrics.of(&c.Request).observe(node.Overloaded, 0)
		c.Answer(node.Result{}, problem.ErrOverloaded)
		return
	}
	c.wait = w
	cancel := burstOf(c.on.conn).Wait(c.who.from, c.Request, c)
	c.stream.OnGone(cancel)
	c.watchWait(cancel)
}

func (c *slotCall) watchWait(cancel func()) {
	next, last := edge.RecheckPeriod, false
	if left := time.Until(c.Deadline); !c.Deadline.IsZero() && left < next {
		next, last = left, true
	}
	w := c.wait
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended {
		return
	}
	w.timer = time.AfterFunc(next, func() {
		if last || c.on.gate.checkNow(c.who.from, identified, "") != nil {
			cancel()
		} else {
			c.watchWait(cancel)
		}
	})
}

func (c *slotCall) endWait() {
	w := c.wait
	c.memory.EndWait(w.reserved)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended = true; w.timer != nil {
		w.timer.Stop()
	}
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
func (h *heads) Oversized(s *h2.Stream) { s.Answer(h.headOf(errUnparsable.Kind), errUnparsable.Body) }

// refuseBadTarget answers a request whose target is no URL, as HTTP/1.1 would, and reports whether it has.
func (h *heads) refuseBadTarget(s *h2.Stream, r *http.Request) bool {
	_, err := url.ParseRequestURI(r.RequestURI)
	if err != nil {
		s.Answer(h.headOf(errUnparsable.Kind), errUnparsable.Body)
	}
	return err != nil
}
