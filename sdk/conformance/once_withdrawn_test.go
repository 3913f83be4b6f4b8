package conformance

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAnOwnerRecordsItsEndOnceATakeoverIsWithdrawn(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, job string) {
		owner, token := c.driver(t, job).once(job, 0, patience).running(t, 1), rand.Text()
		if a, err := c.direct.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceBegin, Name: job, Token: token, TakeOver: 1}); a.State != stream.OnceClaimed {
			t.Fatalf("the takeover got %+v, %v", a, err)
		}
		owner.end("return", "receipt")
		time.Sleep(time.Second) // so that the end comes first; the other order has the same outcome
		if _, err := c.direct.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceWithdraw, Name: job, Token: token}); err != nil {
			t.Fatal(err)
		}
		owner.result().is(t, "ran", "receipt", "1")
	})
}
