package node

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// inbox is the node as its network sees it.
type inbox struct{ *Node }

// Receive implements peer.Handler.
func (n inbox) Receive(from uint32, _ peer.Lane, messages [][]byte) {
	<-n.mesh.Started
	b := n.Burst()
	defer b.End()
	for _, message := range messages {
		if err := n.receive(b, from, message); err != nil {
			n.malformed.Inc()
		}
	}
}

// Changed implements peer.Handler.
func (n inbox) Changed(node uint32, up bool) {
	if up {
		<-n.mesh.Started
		n.maps.Greet(node)
		n.upkeep.Greet(node)
		n.replicas.CompareWithPeer()
	}
}

// receive passes a message on by its tag. Each receiver acts only if it understands all of it.
func (n *Node) receive(b *Burst, from uint32, message []byte) error {
	out := b.out
	if len(message) == 0 {
		return wire.ErrMalformed
	}
	switch tag, r := message[0], wire.NewReader(message[1:]); tag {
	case mesh.TagReplica, mesh.TagRun:
		receive := n.replicas.Receive
		if tag == mesh.TagRun {
			receive = n.replicas.ReceiveRun
		}
		err := receive(out, from, message[1:])
		if errors.Is(err, host.ErrNoReplica) {
			n.maps.SendVersion(out, from) // one of the two may have a stale map
			return nil
		}
		return err
	case mesh.TagUnknownStamp:
		return n.replicas.ReceiveUnknownStamp(from, &r)
	case mesh.TagAbandoned:
		return n.replicas.ReceiveAbandoned(from, &r)
	case mesh.TagForward:
		return b.receiveForward(from, message[1:])
	case mesh.TagReply:
		return b.receiveReply(from, message[1:])
	case mesh.TagWatch, mesh.TagWake:
		return n.receiveWatch(out, from, tag, &r)
	case mesh.TagVersion:
		return n.maps.ReceiveVersion(out, from, &r)
	case mesh.TagDecisions:
		return n.maps.ReceiveDecisions(out, from, &r)
	case mesh.TagMap:
		return n.maps.ReceiveMap(&r)
	case mesh.TagRPCRequest, mesh.TagRPCResponse:
		return n.mesh.RPC.Receive(from, tag, &r)
	}
	return wire.ErrMalformed
}
