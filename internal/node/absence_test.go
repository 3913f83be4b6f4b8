package node

import (
	"testing"
	"time"
)

func TestAnHeirsOwnFreezeIsNotTakenForTheMembersAbsence(t *testing.T) {
	now := time.Now()
	var absent absence
	for _, gap := range []time.Duration{0, time.Second, time.Minute, changePoll} {
		now = now.Add(gap)
		if absent = absent.seenAt(1, now); absent.lasted >= absenceLasts {
			t.Fatalf("after a gap of %v the members count as absent for %v", gap, absent.lasted)
		}
	}
	for range absenceLasts / changePoll {
		now = now.Add(changePoll)
		absent = absent.seenAt(1, now)
	}
	if absent.lasted < absenceLasts {
		t.Errorf("members that stay away count as absent for only %v", absent.lasted)
	}
}
