package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/verdict-project/verdict/client"
)

// Page returns one page of the feed: its events, and then its cursor.
func (h *HTTP) Page(ctx context.Context, prefix, cursor string, wait time.Duration) ([]client.Event, error) {
	query := url.Values{"prefix": {prefix}, "wait": {wait.String()}}
	resp, body, err := h.roundTrip(ctx, func(out []byte) []byte {
		out = h.appendCommonHeaders(append(out, "POST /v1/watch?"+query.Encode()...))
		return fmt.Appendf(out, "\r\nContent-Length: %d\r\n\r\n%s", len(cursor), cursor)
	})
	if err != nil {
		return nil, err
	} else if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP %d: %s", resp.StatusCode, body)
	}
	var page struct{ Events []client.Event }
	var progress client.Event
	if err := errors.Join(json.Unmarshal(body, &page), json.Unmarshal(body, &progress)); err != nil {
		return nil, err
	}
	return append(page.Events, progress), nil
}
