package check

import "slices"

// Network says what the links between nodes guarantee. There is a link from each node
// to each node, itself included. It outlives their crashes, and may delay a message for
// any time, which covers partitions.
type Network int

// To safety, a message that is lost is the same as one that is delayed for ever. So
// [AtMostOnce] and [ExactlyOnce] have the same runs, and [FIFO] and [LossyFIFO] differ only
// in whether later messages can pass a lost one.
//
// Every network but the first keeps count of copies, so an action that only sends, such as
// a retransmission, needs a budget: without one a link could hold any number of messages.
const (
	// Duplicating may lose, reorder and duplicate messages, any number of times. It is the default.
	Duplicating Network = iota
	// AtMostOnce may lose and reorder messages.
	AtMostOnce
	// ExactlyOnce may reorder messages.
	ExactlyOnce
	// LossyFIFO may lose messages, and delivers the rest once each and in order, like a
	// TCP connection that breaks and is made again.
	LossyFIFO
	// FIFO delivers each message once and in order.
	FIFO
)

// Ordered reports whether each link keeps its messages in order.
func (n Network) Ordered() bool { return n == FIFO || n == LossyFIFO }

// Lossy reports whether a link may lose messages.
func (n Network) Lossy() bool { return n != FIFO && n != ExactlyOnce }

func (n Network) String() string {
	switch n {
	case Duplicating:
		return "links that lose, reorder and duplicate messages"
	case AtMostOnce:
		return "links that lose and reorder messages, but never duplicate one"
	case ExactlyOnce:
		return "links that deliver each message exactly once, in any order"
	case LossyFIFO:
		return "first-in-first-out links that lose messages"
	case FIFO:
		return "first-in-first-out links that lose nothing"
	}
	return "an unknown network"
}

// deliver returns the messages that are in flight, oldest first, after one of them has
// been delivered. It reports false if the network cannot deliver that one now.
func (n Network) deliver(inFlight []Step, delivery Step) ([]Step, bool) {
	// Of equal messages the oldest will do: a lossy link can still lose what follows it.
	i := slices.Index(inFlight, delivery)
	sameLink := func(other Step) bool { return other.From == delivery.From && other.Node == delivery.Node }
	if i < 0 || n == FIFO && slices.ContainsFunc(inFlight[:i], sameLink) {
		return inFlight, false
	}
	earlier := slices.Clone(inFlight[:i])
	if n == LossyFIFO {
		earlier = slices.DeleteFunc(earlier, sameLink)
	}
	return append(earlier, inFlight[i+1:]...), true
}
