//go:build known

package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// Until it writes, a node cannot tell this client from the thousands that have left during a freeze.
func TestKnownIssueALateNodeDropsAHalfClosedRequest(t *testing.T) {
	caller, c := accepted(t)
	c.served = &servedConn{Conn: c, base: c}
	c.served.Write([]byte("an earlier answer"))
	caller.Write([]byte("a request"))
	caller.CloseWrite()
	time.Sleep(time.Second)
	var broken error
	if n, err := c.Read(make([]byte, 100)); n == 0 {
		broken = fmt.Errorf("a request whose client still listens was not read: %w", err)
	}
	known.Issue(t, broken)
}
