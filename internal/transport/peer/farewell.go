package peer

import (
	"io"
	"time"
)

// With TLS a node that has been removed gets no link, and so would never hear of that: on an empty disk it would
// wait to found the cluster again. The node that refuses it therefore sends one last message in place of a hello:
//
//	8  farewellMagic
//	4  the sender's id
//	4  length of the message
//	   message
const farewellMagic = "VERDICT\x01"

// farewell is the error of readHello that has met one. It has read as far as the id.
type farewell struct{ from uint32 }

func (farewell) Error() string { return "it says that this node has been removed from the cluster" }

// sendFarewell does nothing unless the other end of c holds a valid certificate, and is owed a last message.
func (n *Network) sendFarewell(c *conn) {
	name, err := n.config.Guard.Peer(c.chain)
	if err != nil || n.config.Farewell == nil {
		return
	}
	if message := n.config.Farewell(name); message != nil {
		head := little.AppendUint32(little.AppendUint32([]byte(farewellMagic), n.config.Self), uint32(len(message)))
		_, _ = c.stream.Write(append(head, message...)) // if this fails, the other end dials again
		_, _ = c.stream.Read(make([]byte, 1))           // to close before it has hung up would drop what is unsent
	}
}

// readFarewell passes the message on, if its sender could have had a link. That need not be the node that was
// dialled, whose address may have passed to another.
func (n *Network) readFarewell(c *conn, f farewell) {
	if n.config.Guard == nil || n.checkCertificate(c, f.from) != nil {
		return
	}
	c.stream.SetReadDeadline(time.Now().Add(acceptTimeout))
	var size [4]byte
	if _, err := io.ReadFull(c.stream, size[:]); err != nil || little.Uint32(size[:]) > maxFrame {
		return
	}
	message := make([]byte, little.Uint32(size[:]))
	if _, err := io.ReadFull(c.stream, message); err == nil {
		n.config.Handler.Receive(f.from, Bulk, [][]byte{message})
	}
}
