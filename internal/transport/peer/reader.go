package peer

import "github.com/verdict-project/verdict/internal/transport/socket"

// reader hands a connection's messages to the Handler, those of all the frames that have arrived in one call. That of an Urgent lane
// runs in the rounds of the node's [socket.Rhythm] while a loop leads that, and otherwise on a goroutine of its own.
type reader struct {
	*link
	from    *conn
	tcp     *socket.Conn // nil if it cannot rest
	visitor Visitor
	got     *received
	ended   chan error

	onInput, deliver func() // bound once
}

// roundReads is how often a reader may read before it gives up its place in a round.
const roundReads = 4

// read returns when c has ended. The first frame may have been read already.
func (l *link) read(c *conn, first *received) {
	r := &reader{link: l, from: c, visitor: Visitor{Node: l.remote.id}, ended: make(chan error, 1)}
	r.onInput, r.deliver = r.run, r.receive
	if l.lane == Urgent {
		r.tcp, _ = c.outlet.Conn.(*socket.Conn)
	}
	if r.got = first; first != nil {
		r.handle()
	}
	r.run()
	l.network.reports.refused(c.stream.RemoteAddr(), <-r.ended)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lose(c)
}

// run reads until the connection ends or rests.
func (r *reader) run() {
	for reads := 1; ; reads++ {
		var err error
		if r.got, err = r.from.frames.next(); err != nil {
			r.leave()
			r.ended <- err
			return
		}
		r.handle()
		mayRest := r.tcp != nil && r.from.drained()
		if mayRest && r.network.config.Rhythm.Rest(r.tcp, r.onInput) {
			return
		} else if mayRest || reads == roundReads {
			r.leave()
		}
	}
}

func (r *reader) leave() {
	if r.tcp != nil {
		r.tcp.Leave()
	}
}

func (r *reader) handle() {
	c, probed := r.from, false
	for more := true; more; more = c.frames.more() {
		r.heard(c, r.got.stamps)
		probed = probed || r.got.stamps.Probe
	}
	c.handling.Store(true)
	r.visitor.Greeting = r.got.greeting
	if gate := r.network.config.Gate; gate != nil {
		gate.Pass(&r.visitor, r.deliver)
	} else {
		r.receive()
	}
	if c.handling.Store(false); probed {
		r.answerProbe(c)
	}
}

func (r *reader) receive() {
	if len(r.got.messages) > 0 {
		r.network.config.Handler.Receive(r.remote.id, r.lane, r.got.messages)
	}
}
