package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// To a node, a caller that has closed only its sending side looks like one that has left. The test can then await the answer.
func TestAnOrderWithoutATicketIsNotTakenOnceItsCallerHasGivenUp(t *testing.T) {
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
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, c.Endpoints()[0], len(body), body)
		c.check(errors.Join(err, conn.(*net.TCPConn).CloseWrite(), conn.SetDeadline(time.Now().Add(3*time.Minute))))
		late = append(late, conn)
	}
	for _, path := range []string{set, "/v1/books/retention/unset?prefix=pay/"} {
		if status, answer := c.insist(http.MethodPost, path, ""); status != http.StatusOK {
			t.Fatalf("a caller that waits gets %d %s", status, answer)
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
