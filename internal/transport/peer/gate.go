package peer

import "errors"

// A Gate has a node say something of itself before its messages, and judge what another has said before that one's messages.
// Such a greeting travels in the first frame of each connection, and again whenever it has changed. A node whose hello
// does not ask for greetings gets none.
type Gate interface {
	// Greeting returns the present one for a node, of up to maxGreeting bytes, or "". It is called for each frame, under a link's lock.
	Greeting(to uint32) string
	// Pass is called for each batch of frames, even one without messages. It calls deliver, unless the messages are to be dropped.
	Pass(from *Visitor, deliver func())
}

// Visitor is the other end of one connection.
type Visitor struct {
	Node uint32
	// Greeting is the last that has come on this connection.
	Greeting string
	// Notes are the Gate's own.
	Notes any
}

// maxGreeting is the room that every frame leaves for a greeting, with its length.
const maxGreeting = 256

// greet adds the present greeting to a frame, unless the connection has carried it. The link must be locked.
func (l *link) greet(c *conn, f *frame) (added bool) {
	gate := l.network.config.Gate
	if gate == nil || !c.wantsGreetings {
		return false
	}
	greeting := gate.Greeting(l.remote.id)
	if greeting == c.greeted {
		return false
	}
	c.greeted = greeting
	return f.add([]byte(greeting), maxFrame)
}

var errRetracted = errors.New("this node has taken back what it was about to send")

// Retract ends every connection, and drops all that is queued. So no message from before goes out behind a later greeting.
func (n *Network) Retract() {
	for _, r := range n.all() {
		for _, l := range r.links {
			l.reset(errRetracted)
		}
	}
}
