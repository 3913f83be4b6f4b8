package node

import (
	"testing"
	"time"
)

func TestALoadHardlyWaitsForAHolderThatMissedTheLast(t *testing.T) {
	const needed = 100 * time.Millisecond
	var s stragglers
	s.note(1, true)
	s.note(2, false)
	if sound, hung, both := s.patience([]uint32{1}, needed), s.patience([]uint32{2}, needed), s.patience([]uint32{1, 2}, needed); hung >= needed || sound < time.Second || both != sound {
		t.Error(sound, hung, both)
	}
}
