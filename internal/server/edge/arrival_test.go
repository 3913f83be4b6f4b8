package edge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABacklogTellsHowLongInputHasWaitedInTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		var arrived int64
		step := func(arriving int64, more bool) time.Duration {
			time.Sleep(time.Millisecond)
			arrived += arriving
			b.noteRead(1000, more, func() int64 { return arrived })
			return time.Duration(b.wait.Load())
		}
		for range 1000 {
			if wait := step(1000, true); wait > 0 {
				t.Fatalf("a reader that keeps up is %v behind", wait)
			}
		}
		for i := range 1000 { // at twice what is read, input has waited for half of the time since that began
			if wait, want := step(2000, true), time.Duration(i)*time.Millisecond/2; i > 50 && (wait-want).Abs() > backlogPrecision {
				t.Fatalf("input has waited for %v, and not %v", want, wait)
			}
		}
		if wait := step(0, false); wait > 0 {
			t.Errorf("with the socket empty, input has waited for %v", wait)
		}
	})
}
