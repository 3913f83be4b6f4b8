package host

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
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
	g := loneReplica(t, pebblefs.NewMem())
	if g.host.canBeSpared(health{condition: strained}) {
		t.Error("it can be spared with the others down")
	}
	g.fakeLinks().up = func(uint32) bool { return true }
	for _, c := range []struct {
		other      condition
		slow, cold bool
	}{{strained, false, true}, {aside, false, false}, {prompt, true, true}} {
		if _, err := g.node.hearCondition([]byte{2, byte(c.other), 0}); err != nil {
			t.Fatal(err)
		}
		if slow, cold := g.host.canBeSpared(health{condition: prompt}), g.host.canBeSpared(health{condition: strained}); slow != c.slow || cold != c.cold {
			t.Errorf("with one of two others in condition %d, a slow node can be spared: %t, and a cold one: %t", c.other, slow, cold)
		}
	}
}

func TestPausesAddUpUntilTheyHaveEnded(t *testing.T) {
	var l lateness
	now := time.Now()
	live := func(seconds int, pause time.Duration, share float64) {
		for range seconds {
			for _, late := range append(make([]time.Duration, 90), pause) {
				now = now.Add(nap + late)
				l.add(late, time.Duration(share*float64(nap+late)), now)
			}
		}
	}
	if live(20, 100*time.Millisecond, 0.9); l.paused > 0 {
		t.Errorf("its own work counts as %v of pauses", l.paused)
	}
	if live(1, 4*time.Second, 0); l.paused >= pausesFrom {
		t.Error("one freeze is enough")
	}
	if live(4, 100*time.Millisecond, 0); l.paused < pausesFrom {
		t.Errorf("a pause in every second counts as only %v", l.paused)
	}
	if live(5, 0, 0); l.paused < pausesUntil {
		t.Error("a few seconds of peace bring it back")
	}
	if live(5, 0, 0); l.paused > 0 {
		t.Errorf("%v are left after ten", l.paused)
	}
}

func TestANodeThatPausesIsSparedOnlyByThoseThatPauseLess(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	g.fakeLinks().up = func(uint32) bool { return true }
	for milliseconds, want := range map[byte]bool{50: true, 120: false} {
		if _, err := g.node.hearCondition([]byte{2, byte(prompt), milliseconds}); err != nil {
			t.Fatal(err)
		}
		if got := g.host.canBeSpared(health{condition: strained, paused: 100 * time.Millisecond}); got != want {
			t.Errorf("beside a node with %d ms of pauses, it can be spared: %t", milliseconds, got)
		}
	}
}

func TestANodeIsNotSparedByOthersThatHaveFallenSilent(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	links := g.fakeLinks()
	links.up, links.suspects = func(uint32) bool { return true }, func(id uint32) bool { return id == 2 }
	if !g.host.canBeSpared(health{condition: strained}) {
		t.Error("a hiccup of another node has called it back")
	}
	if links.silent = true; g.host.canBeSpared(health{condition: strained}) {
		t.Error("it can be spared until the silent node's link is down")
	}
}
