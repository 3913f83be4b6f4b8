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
		{Owner: "job", Key: "7", Format4: paxos.Doubted},
	}
	for _, c := range []struct {
		security   replica.Security
		owner, key string
		want       string // for each of the decisions
	}{
		{replica.WithoutTLS, "", "7", "won lost unclear unclear lost unclear"},
		{replica.WithoutTLS, "", "job:7", "lost won won won unclear won"},
		{replica.WithoutTLS, "", "bill:7", "lost lost lost lost lost lost"},
		{replica.WithTLS, "job", "7", "won lost won won lost unclear"},
		{replica.WithTLS, "bill", "7", "won lost lost lost lost lost"},
		{replica.WithTLS, "bill", "job:7", "lost won lost unclear won unclear"},
		{replica.WithTLS, "job", "job:7", "lost won lost unclear lost unclear"},
		{replica.AlwaysTLS, "bill", "job:7", "lost won lost lost won unclear"},
		{replica.OnceWithoutTLS, "bill", "job:7", "lost won lost unclear won unclear"},
		{replica.OnceWithoutTLS, "job", "7", "won lost won unclear lost unclear"},
		// Imports:
		{replica.WithTLS, "", "7", "won lost lost lost lost lost"},
		{replica.WithTLS, "", "job:7", "lost won lost lost lost lost"},
		{replica.WithoutTLS, "bill", "7", "lost lost lost lost lost lost"},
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

func TestAnImportOfAnOldRecordMatchesItWhetherOrNotEitherIsDoubted(t *testing.T) {
	old := []paxos.Proposal{{Owner: "job", Key: "7", Format4: paxos.Joined}, {Owner: "job", Key: "7", Format4: paxos.Doubted}}
	for security := range replica.OnceWithoutTLS + 1 {
		for _, asked := range old {
			for _, decided := range old {
				if got := replica.Judge(asked, decided, security); got != replica.Won {
					t.Errorf("%+v against %+v under %d: %v", asked, decided, security, got)
				}
			}
		}
	}
}
