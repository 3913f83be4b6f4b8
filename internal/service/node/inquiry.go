package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// An inquiry is a question to another node that no decision waits for, such as
// an operator's. It is answered on a goroutine of its own. Topics have names, so
// a release can add one, and an older node says that it does not know it.

const (
	// inquiryPatience is how long a node has to answer before it is taken for down.
	inquiryPatience = 1500 * time.Millisecond
	// maxInquiries bounds those that a node works on at once.
	maxInquiries = 256
	// maxAsked is how many nodes InquireAll asks at once. It is below the number of
	// links that a node keeps to strangers, so none closes before its answer.
	maxAsked = 128
	// maxUrgentFinding is the size from which an answer would delay the votes behind it.
	maxUrgentFinding = 32 << 10
)

var errSilent = errors.New("it does not answer")

// An Informant answers the inquiries of one topic.
type Informant func(question []byte) ([]byte, error)

type inquiries struct {
	informants sync.Map // topic -> Informant
	waiting    sync.Map // id -> chan finding
	serving    atomic.Int64
}

type finding struct {
	body []byte
	err  error
}

// Inform has f answer this node's inquiries about a topic.
func (n *Node) Inform(topic string, f Informant) { n.inquiries.informants.Store(topic, f) }

// Inquire puts a question to a node, which may be this one.
func (n *Node) Inquire(ctx context.Context, to uint32, topic string, question []byte) ([]byte, error) {
	if to == n.id {
		return n.inform(topic, question)
	}
	id, found := rand.Uint64(), make(chan finding, 1)
	n.inquiries.waiting.Store(id, found)
	defer n.inquiries.waiting.Delete(id)

	t := n.begin()
	b := wire.AppendString(wire.AppendWord(append(t.scratch, tagInquiry), id), topic)
	t.send(to, peer.Urgent, wire.AppendString(b, string(question)))
	t.end()

	ctx, cancel := context.WithTimeout(ctx, inquiryPatience)
	defer cancel()
	for {
		select {
		case f := <-found:
			return f.body, f.err
		case <-ctx.Done():
			return nil, errSilent
		case <-time.After(peer.Beat / 10):
			if !n.peers.Up(to) {
				return nil, errSilent
			}
		}
	}
}

// InquireAll asks many nodes about a topic, and returns the answers that came.
func (n *Node) InquireAll(ctx context.Context, nodes []uint32, topic string) map[uint32][]byte {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers, places := map[uint32][]byte{}, make(chan struct{}, maxAsked)
	for _, id := range nodes {
		places <- struct{}{}
		asking.Go(func() {
			answer, err := n.Inquire(ctx, id, topic, nil)
			<-places
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

func (n *Node) inform(topic string, question []byte) ([]byte, error) {
	f, known := n.inquiries.informants.Load(topic)
	if !known {
		return nil, fmt.Errorf("it cannot answer for %q; it is starting, or runs an older release", topic)
	}
	return f.(Informant)(question)
}

// handleInquiry acts on a question or on its answer. Both are an id and two
// strings: the topic and the question, or an error and the answer.
func (n *Node) handleInquiry(from uint32, tag byte, r *wire.Reader) error {
	id, text, body := r.Word(), r.Text(), []byte(r.Text())
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == tagFinding {
		n.inquiries.deliver(id, text, body)
	} else if n.inquiries.serving.Add(1) > maxInquiries {
		n.inquiries.serving.Add(-1) // as if it were lost
	} else {
		go n.serveInquiry(from, id, text, body)
	}
	return nil
}

func (n *Node) serveInquiry(from uint32, id uint64, topic string, question []byte) {
	defer n.inquiries.serving.Add(-1)
	var failure string
	body, err := n.inform(topic, question)
	if err != nil {
		failure = err.Error()
	}
	lane := peer.Urgent
	if len(body) > maxUrgentFinding {
		lane = peer.Bulk
	}
	t := n.begin()
	defer t.end()
	b := wire.AppendString(wire.AppendWord([]byte{tagFinding}, id), failure)
	t.send(from, lane, wire.AppendString(b, string(body)))
}

func (q *inquiries) deliver(id uint64, failure string, body []byte) {
	f := finding{body: body}
	if failure != "" {
		f = finding{err: errors.New(failure)}
	}
	if found, ok := q.waiting.LoadAndDelete(id); ok {
		found.(chan finding) <- f
	}
}

// holders returns the nodes that hold a group's seats or are handing one over.
func (n *Node) holders(group uint32) (ids []uint32) {
	for _, seat := range n.Map().Groups[group] {
		ids = append(ids, seat.Node)
		if seat.Moving() {
			ids = append(ids, seat.From)
		}
	}
	return ids
}

func (n *Node) nameOf(id uint32) string {
	other, _ := n.Map().Node(id)
	return other.Name
}
