package stream

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

const (
	// Window is fixed, which spares the pings by which gRPC would size it.
	Window = 4 << 20

	clusterHeader = "verdict-cluster"
	maxBatch      = 48 // of the largest messages, these fit gRPC's 4 MiB
	maxBacklog    = 4096
)

// Conn is one end of a stream, which sends Outs and receives Ins.
//
// It batches by itself and never waits for a batch to fill.
type Conn[Out, In any] struct {
	// Receive waits for a batch. Only one goroutine may call it.
	Receive func() ([]In, error)
	hangUp  func()

	mu              sync.Mutex
	backlog         []Out
	closed          bool
	filled, drained sync.Cond
}

// The two ends of a stream.
type (
	ClientEnd = Conn[Call, Reply]
	NodeEnd   = Conn[Reply, Call]
)

func newConn[Out, In any](send func([]Out) error, receive func() ([]In, error), hangUp func()) *Conn[Out, In] {
	c := &Conn[Out, In]{Receive: receive, hangUp: hangUp}
	c.filled.L, c.drained.L = &c.mu, &c.mu
	go func() {
		defer c.Close()
		for batch := c.take(nil); batch != nil; batch = c.take(batch[:0]) {
			for i := 0; i < len(batch); i += maxBatch {
				if send(batch[i:min(i+maxBatch, len(batch))]) != nil {
					return
				}
			}
		}
	}()
	return c
}

// Send queues m and never blocks.
func (c *Conn[Out, In]) Send(m Out) {
	c.mu.Lock()
	if !c.closed {
		c.backlog = append(c.backlog, m)
	}
	c.mu.Unlock()
	c.filled.Signal()
}

// AwaitRoom blocks while much is waiting to be written.
func (c *Conn[Out, In]) AwaitRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.backlog) > maxBacklog && !c.closed {
		c.drained.Wait()
	}
}

func (c *Conn[Out, In]) take(spare []Out) []Out {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.backlog) == 0 && !c.closed {
		c.filled.Wait()
	}
	if c.closed {
		return nil
	}
	batch := c.backlog
	c.backlog = spare
	c.drained.Broadcast()
	return batch
}

// Close ends the stream at once, and drops what has not been written.
func (c *Conn[Out, In]) Close() {
	c.mu.Lock()
	c.closed, c.backlog = true, nil
	c.mu.Unlock()
	c.filled.Signal()
	c.drained.Broadcast()
	c.hangUp()
}

// Dial opens a stream to the node at address, over TLS unless config is nil. It
// also returns the id of the node's cluster. The context limits only the opening.
func Dial(ctx context.Context, address string, config *tls.Config) (conn *ClientEnd, cluster string, err error) {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(Window), grpc.WithDisableRetry())
	if err != nil {
		return nil, "", err
	}
	hangUp := func() { channel.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	rpc, err := verdictv1.NewVerdictServiceClient(channel).Stream(context.Background())
	if err != nil {
		hangUp()
		return nil, "", err
	}
	header, _ := rpc.Header()
	if len(header[clusterHeader]) != 1 {
		hangUp()
		return nil, "", errors.New("it did not answer as a Verdict node")
	}
	send := func(calls []Call) error {
		items, batch := make([]verdictv1.StreamCall, len(calls)), make([]*verdictv1.StreamCall, len(calls))
		for i, c := range calls {
			p := &items[i]
			p.Id, p.Kind, p.Direct, p.Slot, p.Key, p.Value, p.WaitNanos = c.ID, uint32(c.Kind), c.Direct, c.Slot, []byte(c.Key), []byte(c.Value), int64(c.Wait)
			batch[i] = p
		}
		return rpc.Send(&verdictv1.StreamRequest{Calls: batch})
	}
	var replies []Reply
	receive := func() ([]Reply, error) {
		batch, err := rpc.Recv()
		replies = replies[:0]
		for _, p := range batch.GetReplies() {
			replies = append(replies, Reply{ID: p.Id, Outcome: Outcome(p.Outcome), Value: string(p.Value), MapVersion: p.MapVersion})
		}
		return replies, err
	}
	return newConn(send, receive, hangUp), header[clusterHeader][0], nil
}

// Accept serves a stream on behalf of a node of the given cluster.
func Accept(rpc verdictv1.VerdictService_StreamServer, cluster string) (*NodeEnd, error) {
	if err := rpc.SendHeader(metadata.Pairs(clusterHeader, cluster)); err != nil {
		return nil, err
	}
	send := func(replies []Reply) error {
		items, batch := make([]verdictv1.StreamReply, len(replies)), make([]*verdictv1.StreamReply, len(replies))
		for i, r := range replies {
			p := &items[i]
			p.Id, p.Outcome, p.Value, p.MapVersion = r.ID, uint32(r.Outcome), []byte(r.Value), r.MapVersion
			batch[i] = p
		}
		return rpc.Send(&verdictv1.StreamResponse{Replies: batch})
	}
	var calls []Call
	receive := func() ([]Call, error) {
		batch, err := rpc.Recv()
		calls = calls[:0]
		for _, p := range batch.GetCalls() {
			calls = append(calls, Call{
				ID: p.Id, Kind: Kind(p.Kind), Direct: p.Direct, Slot: p.Slot, Key: string(p.Key), Value: string(p.Value),
				Wait: min(time.Duration(p.WaitNanos), MaxWait),
			})
		}
		return calls, err
	}
	return newConn(send, receive, func() {}), nil
}
