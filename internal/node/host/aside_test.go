package host

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyLastingLatenessMakesANodeSlow(t *testing.T) {
	var l lateness
	now := time.Now()
	naps := func(count int, late time.Duration, share float64) (isStrained, isSlow bool) {
		for range count {
			now = now.Add(nap + late)
			isStrained, isSlow = l.add(late, time.Duration(share*float64(nap+late)), now)
		}
		return isStrained, isSlow
	}
	for _, step := range []struct {
		what           string
		count          int
		late           time.Duration
		share          float64 // of its core
		strained, slow bool
	}{
		{"three long pauses", 3, time.Second, 0, false, false},
		{"a quiet core", 10, time.Millisecond, 0.3, false, false},
		{"a busy core", 10, 3 * time.Millisecond, 0.6, true, false},
		{"a flood", 100, 9 * time.Millisecond, 0.9, true, false},
		{"a shared core", 4, 9 * time.Millisecond, 0.66, true, true},
		{"half a second of peace", 50, 0, 0.3, true, true},
		{"a second of it", 60, 0, 0.3, false, false},
	} {
		if isStrained, isSlow := naps(step.count, step.late, step.share); isStrained != step.strained || isSlow != step.slow {
			t.Errorf("after %s it is strained: %t, and slow: %t", step.what, isStrained, isSlow)
		}
	}
}

func TestANodeStepsAsideOnlyIfAMajorityIsBetterOff(t *testing.T) {
	g := loneReplica(t, vfs.NewMem())
	if g.host.canBeSpared(strained) {
		t.Error("it can be spared with the others down")
	}
	g.fakeLinks().up = func(uint32) bool { return true }
	for _, c := range []struct {
		other      condition
		slow, cold bool
	}{{strained, false, true}, {aside, false, false}, {prompt, true, true}} {
		if _, err := g.node.hearCondition([]byte{2, byte(c.other)}); err != nil {
			t.Fatal(err)
		}
		if slow, cold := g.host.canBeSpared(prompt), g.host.canBeSpared(strained); slow != c.slow || cold != c.cold {
			t.Errorf("with one of two others in condition %d, a slow node can be spared: %t, and a cold one: %t", c.other, slow, cold)
		}
	}
}
