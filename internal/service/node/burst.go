package node

// Burst submits requests that arrived together, so that all of them cost one
// write to each peer and one wake-up of the flusher. It is for one goroutine,
// which must not block before End.
type Burst struct{ turn *turn }

// Burst begins a burst.
func (n *Node) Burst() Burst { return Burst{n.begin()} }

// Submit is like [Node.Submit], but the request may go no further until End.
func (b Burst) Submit(req Request, done func(Result)) { b.turn.node.submit(b.turn, req, done) }

// End sends the burst's requests on their way.
func (b Burst) End() { b.turn.end() }
