package peer

import "testing"

func TestOnlyAnEchoThatAdvancesIsASignOfLife(t *testing.T) {
	var ours, theirs pulse
	theirs.receive(ours.send(1, true))
	ours.receive(theirs.send(1, true))
	if missed := ours.beat(); missed != 0 {
		t.Fatalf("after an echo, %d beats are missed", missed)
	}
	for beat := 1; beat <= 3; beat++ {
		ours.send(instant(1+beat), true) // and it is lost, though their frames still arrive
		ours.receive(theirs.send(instant(1+beat), true))
		if missed := ours.beat(); missed != beat {
			t.Errorf("after %d beats of a one-way cut, %d are missed", beat, missed)
		}
	}
}
