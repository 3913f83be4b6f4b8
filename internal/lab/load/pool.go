package load

import (
	"context"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// leastUse is how much time a request must have left to be given a connection for which it has waited. In HTTP/1.1 one that times
// out takes its connection with it, and the next would need a handshake.
const leastUse = time.Second

var errNoConnection = errors.New("not sent: every connection of the pool was in use")

// pooled is a Target of HTTP/1.1 with a bounded pool of connections.
type pooled struct {
	Target
	inUse chan struct{}
}

// Pooled bounds the requests that a Target has at once, and so its connections. A size of 0 sets no bound.
func Pooled(t Target, size int) Target {
	if size == 0 {
		return t
	}
	return pooled{t, make(chan struct{}, size)}
}

func (p pooled) Ask(ctx context.Context, r *workload.Request) Answer {
	select {
	case p.inUse <- struct{}{}:
	default:
		deadline, _ := ctx.Deadline()
		select {
		case p.inUse <- struct{}{}:
		case <-time.After(time.Until(deadline) - leastUse):
			<-ctx.Done()
			return Answer{Outcome: Silent, Err: errNoConnection}
		}
	}
	defer func() { <-p.inUse }()
	return p.Target.Ask(ctx, r)
}
