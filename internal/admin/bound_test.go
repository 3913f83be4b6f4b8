package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestABoundThatByteOrderIsLikelyToBetrayIsRefused(t *testing.T) {
	for line, safe := range map[string]bool{ // the bar is where the prefix ends
		"shard/412/leader/|99000": false, "shard/412/leader/9|9000": false, "shard/|412/leader/00099": false, "n/|2": false, "n/|term-15": false,
		"day/|2027-01-08/99": false, "year/|2027": false, "n/|20271": false, "n/|20279999": false, "n/|000100/5": false, "day/|2027-01-08-99000": false,
		"shard/412/leader/|099000": true, "n/0|99000": true, "n/|m": true, "n/|0": true, "day/|2027-01-18": true, "day/2027-|11-18": true,
		"day/|2027/11": true, "day/|20271118": true, "batch/|2025-03-14-1917": true, "at/|2027-11-18T12:30:45.123Z": true, "day/|2027-01-18/000500": true,
		"id/|0194d3a2-7c4d-7abc-9def-123456789abc": true, "id/|01JH4ZK9Q7X2M5N8P3R6T1V4W7": true,
	} {
		prefix, _, _ := strings.Cut(line, "|")
		query := url.Values{"prefix": {prefix}, "before": {strings.Replace(line, "|", "", 1)}}
		if _, err := ParseOrder(query, true); (err == nil) != safe {
			t.Errorf("%s: %v", line, err)
		}
		query.Set("fixed_width", "true")
		order, err := ParseOrder(query, true)
		if err != nil {
			t.Fatalf("%s, of fixed width: %v", line, err)
		}
		sent, _ := url.Parse(orderPath(order, true))
		if again, err := ParseOrder(sent.Query(), true); err != nil || again.Span != order.Span || sent.Query().Has("fixed_width") == safe {
			t.Errorf("%s is sent as %s: %v", line, sent, err)
		}
	}
}

// An import of a marker, or an order with --fixed-width, may meet a node that has yet to be upgraded.
func TestANodeOfTheLastReleaseTakesABoundOfFixedWidth(t *testing.T) {
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(access.ClusterHeader, "c")
		query := r.URL.Query()
		query.Del("ticket")
		if _, err := stream.ParseOrdered(query); err != nil {
			problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
			return
		}
		io.WriteString(w, `{"receipt": {}}`)
	}))
	defer old.Close()
	c := Client{Addresses: []string{old.Listener.Addr().String()}, Cluster: "c", Timeout: time.Minute}
	if err := c.ApplyNote(t.Context(), Note{Retired: &stream.Span{Span: seal.Before("n/", "n/2")}}); err != nil {
		t.Error(err)
	}
}
