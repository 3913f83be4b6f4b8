package evidence

import (
	"testing"
	"time"
)

func TestOneStalledSyncDoesNotLeaveTheLastingCounterUnsyncedForLong(t *testing.T) {
	for _, took := range []time.Duration{250 * time.Millisecond, 4 * time.Second, time.Minute} {
		if pause := syncPause(took); pause > 5*time.Second {
			t.Errorf("after a sync of %v the next comes in %v", took, pause)
		}
	}
}
