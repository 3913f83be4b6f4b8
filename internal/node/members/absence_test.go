package members

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node/gossip"
)

func TestAnHeirsOwnFreezeIsNotTakenForTheMembersAbsence(t *testing.T) {
	now := time.Now()
	var absent absence
	for _, gap := range []time.Duration{0, time.Second, time.Minute, gossip.ChangePoll} {
		now = now.Add(gap)
		if absent = absent.seenAt(1, now); absent.lasted >= absenceLasts {
			t.Fatalf("after a gap of %v the members count as absent for %v", gap, absent.lasted)
		}
	}
	for range absenceLasts / gossip.ChangePoll {
		now = now.Add(gossip.ChangePoll)
		absent = absent.seenAt(1, now)
	}
	if absent.lasted < absenceLasts {
		t.Errorf("members that stay away count as absent for only %v", absent.lasted)
	}
}
