package stream

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAnOpenFeedEndsOnceItsNodeIsRevoked(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			io.WriteString(w, `{"cursor":"c"}`+"\n")
			w.(http.Flusher).Flush()
		}
	}))
	t.Cleanup(node.Close)
	var d Dialer
	var revoked error
	d.TLS, d.Recheck = node.Client().Transport.(*http.Transport).TLSClientConfig, func(tls.ConnectionState) error { return revoked }
	feed, _, err := d.Feeds().Watch(t.Context(), node.Listener.Addr().String(), WatchQuery{})
	revoked = errors.New("revoked")
	for since, overdue := time.Now(), false; err == nil && !overdue; {
		overdue = time.Since(since) > 3*access.RecheckPeriod
		_, err = feed.Read()
	}
	if !errors.Is(err, revoked) {
		t.Errorf("the feed's error is %v", err)
	}
}
