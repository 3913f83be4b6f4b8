package socket

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

// Taken for a round trip, the kernel's mark for none would make a request more than an hour old.
func TestARoundTripThatWasNeverMeasuredIsZero(t *testing.T) {
	if got := stateOf(&unix.TCPInfo{Min_rtt: math.MaxUint32}).RoundTrip; got != 0 {
		t.Errorf("it is %v", got)
	}
}
