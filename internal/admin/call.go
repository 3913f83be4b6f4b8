package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// UnavailableError says that no node gave an answer in time. The request may have had its effect.
type UnavailableError struct{ error }

// call sends one HTTP request to a node, and returns the body of its answer, or
// its problem as an error.
func (c *Client) call(ctx context.Context, method, address, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	resp, err := c.Access.Do(ctx, method, address, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		problem := struct{ Detail string }{"is this a Verdict node?"}
		json.NewDecoder(resp.Body).Decode(&problem)
		return nil, &refusal{resp.StatusCode, fmt.Sprintf("%s says %s: %s", address, resp.Status, problem.Detail)}
	}
	return io.ReadAll(resp.Body)
}

// refusal is a node's answer with an error status.
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return r.text }

// retryGap is the rest between two tries of a request.
const retryGap = 100 * time.Millisecond

// callAny is call for a request that is safe to repeat and that any node can
// answer. It goes round the nodes until the timeout, starting with the last that
// answered, and gives each at least one try.
func (c *Client) callAny(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var refusedWith error // a node's own words say more than a failure to reach the next
	for began, tries := time.Now(), 1; ; tries++ {
		answer, err := c.call(ctx, method, c.Addresses[c.next%len(c.Addresses)], path, body)
		if r, refused := errors.AsType[*refusal](err); err == nil || refused && r.status < http.StatusInternalServerError {
			return answer, err
		} else if refused {
			refusedWith = err
		}
		if ctx.Err() != nil || tries >= len(c.Addresses) && time.Since(began) > c.Timeout {
			return nil, UnavailableError{cmp.Or(refusedWith, fmt.Errorf("%w%s", err, c.Hint))}
		}
		c.next++
		time.Sleep(retryGap)
	}
}

// readyPatience is how long PreferReady waits for any node to say that it is.
const readyPatience = time.Second

// PreferReady makes later calls begin with the node that is quickest to say that it
// is ready. A frozen one would cost the whole timeout, and one that is cut off
// would take all the others for down.
func (c *Client) PreferReady(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	type reply struct {
		index int
		err   error
	}
	replies := make(chan reply, len(c.Addresses))
	for i, address := range c.Addresses {
		go func() {
			_, err := c.call(ctx, http.MethodGet, address, "/readyz", nil)
			replies <- reply{i, err}
		}()
	}
	for range c.Addresses {
		r := <-replies
		if _, alive := errors.AsType[*refusal](r.err); alive || r.err == nil {
			c.next = r.index
		}
		if r.err == nil {
			return
		}
	}
}
