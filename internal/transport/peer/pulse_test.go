package peer

import "testing"

func TestOnlyAnEchoThatAdvancesIsASignOfLife(t *testing.T) {
	var ours, theirs pulse
	theirs.receive(ours.send(1, true), 1)
	alive := ours.receive(theirs.send(1, true), 1)
	if missed := ours.beat(); missed != 0 || !alive {
		t.Fatalf("after an echo, %d beats are missed, and alive is %v", missed, alive)
	}
	for beat := 1; beat <= 3; beat++ {
		ours.send(instant(1+beat), true) // and it is lost, though their frames still arrive
		alive := ours.receive(theirs.send(instant(1+beat), true), instant(1+beat))
		if missed := ours.beat(); missed != beat || alive {
			t.Errorf("after %d beats of a one-way cut, %d are missed, and alive is %v", beat, missed, alive)
		}
	}
}
