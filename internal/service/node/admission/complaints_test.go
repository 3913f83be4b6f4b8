package admission

import (
	"testing"
	"time"
)

func TestNeighboursStrainCountsOnlyWhileMostOfThemComplain(t *testing.T) {
	var c Complaints
	expect := func(when string, now, want time.Duration) {
		t.Helper()
		if got := c.Majority(now); got != want {
			t.Errorf("%s: %v, want %v", when, got, want)
		}
	}
	c.Hear(1, 200*time.Millisecond, 4, 0)
	c.Hear(1, 200*time.Millisecond, 4, 0)
	c.Hear(2, 80*time.Millisecond, 4, 0)
	expect("two of four", 0, 0)
	c.Hear(3, 120*time.Millisecond, 4, 0)
	expect("three of four", ComplaintGap, 80*time.Millisecond)
	expect("when all have fallen silent", complaintLasts, 0)
	c.Hear(1, 200*time.Millisecond, 4, complaintLasts)
	expect("when only one goes on", complaintLasts, 0)
}
