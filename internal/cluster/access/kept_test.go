package access

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestAKeptConnectionLastsUntilItFailsOrIsOld(t *testing.T) {
	var refusals sync.Map // the status for a connection, by its address
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, refused := refusals.Load(r.RemoteAddr); refused {
			w.WriteHeader(status.(int))
		}
		io.WriteString(w, r.RemoteAddr)
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	c := Client{TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	c.TLS.RootCAs.AddCert(node.Certificate())

	var kept Kept
	var last string
	expect := func(when string, status int, same bool) {
		t.Helper()
		response, err := kept.Get(t.Context(), c, node.Listener.Addr().String(), "/")
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		defer response.Body.Close()
		from, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != status || (string(from) == last) != same {
			t.Fatalf("%s: status %d on connection %s, after %s: %v", when, response.StatusCode, from, last, err)
		}
		last = string(from)
	}
	// open gives kept a connection that no slow machine lets grow old.
	open := func() {
		t.Helper()
		kept.address, kept.opened = node.Listener.Addr().String(), time.Now().Add(time.Hour)
		kept.transport = c.transportTo(kept.address, kept.address)
		expect("at first", http.StatusOK, false)
	}

	if expect("with none kept", http.StatusOK, false); kept.transport == nil || kept.transport.DisableKeepAlives {
		t.Fatal("the first connection is not kept")
	}
	open()
	expect("again", http.StatusOK, true)
	kept.opened = time.Now().Add(-keptFor)
	expect("once it is old", http.StatusOK, false)

	open()
	refusals.Store(last, http.StatusUnauthorized)
	expect("once its certificate is refused", http.StatusOK, false)

	open()
	refusals.Store(last, http.StatusServiceUnavailable)
	expect("at a node without a majority", http.StatusServiceUnavailable, true)
	expect("after that", http.StatusOK, false)

	open()
	node.CloseClientConnections()
	expect("after a restart", http.StatusOK, false)
}
