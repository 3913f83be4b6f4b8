package conformance

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// watch follows a prefix until it has had the slot last, and is complete up to that slot's time. Without a last slot it ends
// with its first update. Its results are the cursor, and then the events.
func (d *driver) watch(prefix, cursor, from, last string) *call {
	return d.begin("watch", patience, prefix, cursor, from, last)
}

func TestAWatchKeepsToOneNodeAndTakesItsCursorToTheNext(t *testing.T) {
	const pages = 40
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		var mu sync.Mutex
		var served []int // the node of each page
		// The node that gives the first page cuts short every page of the second half.
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/watch" {
				return false
			}
			cursor, _ := io.ReadAll(r.Body)
			n, _ := strconv.Atoi(string(cursor))
			mu.Lock()
			defer mu.Unlock()
			if n >= pages/2 && node == served[0] {
				answerWith(200, "application/json", `{"events":[],"cursor":"99"}`)(node, w, r)
				w.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			}
			served = append(served, node)
			return answerWith(200, "application/json", fmt.Sprintf(`{"events":[{"slot":"%d","value_base64":"/w==","at":"2027-01-01T00:00:00Z"},`+
				`{"retired":{"prefix":"old"}},{"novel":[1]},{"conflict":"twice"}],"cursor":"%d","complete":"2027-01-01T00:00:01.5Z"}`, n, n+1))(node, w, r)
		})
		want := []result{{"cursor", fmt.Sprint(pages)}}
		for n := range pages {
			want = append(want, result{"listed", fmt.Sprint(n), "\xff", "", "", "1798761600000"}, result{"retired", "old"}, result{"conflict", "twice"})
		}
		if got := d.watch("", "", "", fmt.Sprint(pages-1)).all(); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("got %q", got)
		}
		mu.Lock()
		if len(slices.Compact(slices.Clone(served))) != 2 {
			t.Errorf("the pages came from the nodes %v", served)
		}
		mu.Unlock()

		f.meddle(answerWith(200, "application/json", "{}"))
		d.watch("", "", "", "").result().is(t, "Invalid")
		f.meddle(refuse(503, "unavailable"))
		d.begin("watch", time.Millisecond, "", "", "", "").result().is(t, "Unavailable")
	})
}
