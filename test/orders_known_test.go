//go:build known

package test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueARelayDeliversAnOrderWithoutATicketLate(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	held := make(chan string, 1)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		held <- r.RequestURI
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer relay.Close()
	c.send(relay.Listener.Addr().String(), http.MethodPost, "/v1/books/retention/set?prefix=pay/&keep_seconds=1&watermark=2020-01-01T00:00:00Z", "", true)
	if status, answer := c.insist(http.MethodPost, "/v1/books/retention/unset?prefix=pay/", ""); status != http.StatusOK {
		t.Fatal(status, answer)
	}
	c.insist(http.MethodPost, <-held, "")
	var broken error
	if strings.Contains(c.output("books"), "pay/") {
		broken = errors.New("the rule is back")
	}
	known.Issue(t, broken)
}
