package test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
)

// The connections stay open, as they do behind a relay, or while the caller's hang-up is on its way.
func TestAnOrderWithoutATokenIsNotTakenOnceItsCallerHasGivenUp(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	const set = "/v1/books/retention/set?prefix=pay/&keep_seconds=1&watermark=2020-01-01T00:00:00Z"
	orders := map[string]string{set: "", "/v1/books/retire?prefix=pay/": "", "/v1/drain": fmt.Sprintf(`{"nodes":[%q]}`, c.Nodes[1].Name)}
	c.do("pause", 0)
	var late []net.Conn
	for path, body := range orders {
		conn, err := net.Dial("tcp", c.Endpoints()[0])
		c.check(err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", path, c.Endpoints()[0], len(body), body)
		c.check(errors.Join(err, conn.SetDeadline(time.Now().Add(3*time.Minute))))
		late = append(late, conn)
	}
	for _, path := range []string{set, "/v1/books/retention/unset?prefix=pay/"} {
		given, status := "", 0
		for end := time.Now().Add(time.Minute); status != http.StatusOK; time.Sleep(10 * time.Millisecond) {
			request, err := http.NewRequest(http.MethodPost, "http://"+c.Endpoints()[2]+path, nil)
			c.check(err)
			request.Header.Set(cmdtoken.Header, given)
			answer, err := http.DefaultClient.Do(request)
			c.check(err)
			c.check(answer.Body.Close())
			if given, status = cmp.Or(answer.Header.Get(cmdtoken.Header), given), answer.StatusCode; time.Now().After(end) {
				t.Fatalf("a caller that shows the ticket of its refusal gets %d", status)
			}
		}
	}
	c.do("resume", 0)
	for _, conn := range late {
		if answer, err := io.ReadAll(conn); err != nil || strings.HasPrefix(string(answer), "HTTP/1.1 2") {
			t.Errorf("%v: a late order gets %s", err, answer)
		}
	}
	if books := c.output("books"); strings.Contains(books, "pay/") {
		t.Errorf("the books have\n%s", books)
	}
}
