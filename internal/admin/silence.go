package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
)

// A large request may rightly take long, so no timeout can tell a frozen node. But a node that runs says at once whether it is ready.
// So while a call is slow, its node and the others are asked that. A node is silent if another has answered, and it has not for a while
// longer. A slow link holds up both answers, and so makes no node silent.

const (
	slowCall        = 300 * time.Millisecond
	silencePatience = 700 * time.Millisecond
	// shunPause is the least time between two questions to a node that is shunned.
	shunPause = time.Second
)

var errSilent = errors.New("it is silent, while another node answers")

// shunning has the nodes that a client, and those that are made from it, should not ask first.
type shunning struct {
	mu  sync.Mutex
	due map[string]time.Time // when to ask whether it is back
}

func (c *Client) shunning() *shunning {
	c.shunned.CompareAndSwap(nil, &shunning{due: map[string]time.Time{}})
	return c.shunned.Load()
}

func (s *shunning) add(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due[address] = time.Now().Add(shunPause)
}

// shuns reports whether a node has been silent, unreachable or the only one that is not ready, and has not been ready since. It never waits.
func (c *Client) shuns(address string) bool {
	s := c.shunning()
	s.mu.Lock()
	defer s.mu.Unlock()
	due, is := s.due[address]
	if is && time.Now().After(due) {
		s.due[address] = time.Now().Add(c.Timeout + shunPause)
		asker := c.asker()
		go func() {
			if asker.askReady(context.Background(), address) != nil {
				s.add(address)
				return
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.due, address)
		}()
	}
	return is
}

// asker returns a client for calls that may outlive their caller.
func (c *Client) asker() *Client {
	return &Client{Addresses: c.Addresses, Access: c.Access, Cluster: c.Cluster, Timeout: c.Timeout}
}

func (c *Client) askReady(ctx context.Context, address string) error {
	_, err := c.Call(ctx, http.MethodGet, address, "/readyz", nil)
	return err
}

// callUnlessSilent is Call, but gives up on a silent node. That takes twice as long for each earlier try there, in case it is only busy.
func (c *Client) callUnlessSilent(ctx context.Context, tries int, method, address, path string, body []byte) ([]byte, error) {
	if len(c.Addresses) == 1 {
		return c.Call(ctx, method, address, path, body)
	}
	calling, end := context.WithCancelCause(ctx)
	defer end(nil)
	asker, shunned := c.asker(), c.shunning()
	watch := time.AfterFunc(slowCall, func() {
		if asker.awaitSilence(calling, address, silencePatience<<min(tries, 10), shunned) {
			end(errSilent)
		}
	})
	defer watch.Stop()
	answer, err := c.Call(calling, method, address, path, body)
	if err != nil && ctx.Err() == nil && !errors.As(err, new(*Refusal)) {
		if shunned.add(address); calling.Err() != nil {
			err = fmt.Errorf("%s: %w", address, errSilent)
		}
	}
	return answer, err
}

// awaitSilence reports whether a node has fallen silent before ctx has ended.
func (c *Client) awaitSilence(ctx context.Context, address string, patience time.Duration, shunned *shunning) bool {
	for {
		answered, asker := make(chan error, 1), c.asker()
		go func() { answered <- asker.askReady(ctx, address) }()
		select {
		case err := <-answered:
			if err != nil && c.isAnotherReady(ctx, address) {
				shunned.add(address)
			}
		case <-time.After(slowCall):
			if !c.isAnotherReady(ctx, address) {
				break
			}
			select {
			case err := <-answered:
				if err != nil && ctx.Err() == nil {
					shunned.add(address)
				}
			case <-time.After(patience):
				return true
			}
		}
		if !sleep.For(ctx, shunPause) {
			return false
		}
	}
}

func (c *Client) isAnotherReady(ctx context.Context, address string) bool {
	best, err := c.readiest(ctx, map[string]int{address: 1})
	return err == nil && best != address && c.askReady(ctx, best) == nil
}
