package replica_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestWhoIsToldThatItWon(t *testing.T) {
	decisions := []paxos.Proposal{
		{Key: "7"}, {Key: "job:7"}, {Owner: "job", Key: "7"}, {Owner: "job", Key: "7", Format4: paxos.Joined}, {Owner: "bill", Key: "job:7"},
	}
	for _, c := range []struct {
		security   replica.Security
		owner, key string
		want       string // for each of the decisions
	}{
		{replica.WithoutTLS, "", "7", "won lost unclear unclear lost"},
		{replica.WithoutTLS, "", "job:7", "lost won won won unclear"},
		{replica.WithoutTLS, "", "bill:7", "lost lost lost lost lost"},
		{replica.WithTLS, "job", "7", "won lost won won lost"},
		{replica.WithTLS, "bill", "7", "won lost lost lost lost"},
		{replica.WithTLS, "bill", "job:7", "lost won lost unclear won"},
		{replica.WithTLS, "job", "job:7", "lost won lost unclear lost"},
		{replica.AlwaysTLS, "bill", "job:7", "lost won lost lost won"},
		{replica.OnceWithoutTLS, "bill", "job:7", "lost won lost unclear won"},
		{replica.OnceWithoutTLS, "job", "7", "won lost won unclear lost"},
		// Imports:
		{replica.WithTLS, "", "7", "won lost lost lost lost"},
		{replica.WithTLS, "", "job:7", "lost won lost lost lost"},
		{replica.WithoutTLS, "bill", "7", "lost lost lost lost lost"},
	} {
		for i, want := range strings.Fields(c.want) {
			asked := paxos.Proposal{Owner: c.owner, Key: c.key, At: 1}
			if got := replica.Judge(asked, decisions[i], c.security); got.String() != want {
				t.Errorf("%+v against %+v: %v, want %s", c, decisions[i], got, want)
			}
			if asked.Value = "another"; replica.Judge(asked, decisions[i], c.security) != replica.Lost {
				t.Errorf("%+v against %+v has not lost with another value", c, decisions[i])
			}
		}
	}
}
