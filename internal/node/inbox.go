package node

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// inbox is the node as its network sees it.
type inbox struct{ *Node }

// Receive implements peer.Handler.
func (n inbox) Receive(from uint32, _ peer.Lane, messages [][]byte) {
	<-n.started
	out := n.outbox.Begin()
	defer out.End()
	for _, message := range messages {
		if err := n.receive(out, from, message); err != nil {
			n.malformed.Inc()
		}
	}
}

// Changed implements peer.Handler.
func (n inbox) Changed(node uint32, up bool) {
	if up {
		<-n.started
		n.greet(node)
		n.replicas.PeerUp()
	}
}

// receive passes a message on by its tag. Each receiver acts only if it understands all of it.
func (n *Node) receive(out *OutputBatch, from uint32, message []byte) error {
	if len(message) == 0 {
		return wire.ErrMalformed
	}
	switch tag, r := message[0], wire.NewReader(message[1:]); tag {
	case TagReplica:
		err := n.replicas.Receive(out, from, message[1:])
		if errors.Is(err, ErrNoReplica) {
			n.sendVersion(out, from) // one of the two may have a stale map
			return nil
		}
		return err
	case TagAbandoned:
		return n.replicas.ReceiveAbandoned(from, &r)
	case TagForward:
		return n.receiveForward(out, from, &r)
	case TagReply:
		return n.forwards.receiveReply(out, &r)
	case TagWatch, TagWake:
		return n.receiveWatch(from, tag, &r)
	case TagVersion:
		return n.receiveVersion(out, from, &r)
	case TagMap:
		return n.receiveMap(&r)
	case TagInquiry, TagResponse:
		return n.inquiries.Receive(from, tag, &r)
	}
	return wire.ErrMalformed
}
