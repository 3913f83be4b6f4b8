package pace_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

func at(millis time.Duration) time.Time { return start.Add(millis * time.Millisecond) }

func TestAWaitIsHeldUpWhileMostLaterProposalsWaitToo(t *testing.T) {
	p := after(200, 3*time.Millisecond)
	w := p.Wait(true, at(100))
	if p.HeldUp(w, at(200)) {
		t.Error("a lone proposal waits for others to show that it is late")
	}
	for range 10 {
		p.Wait(true, at(150))
	}
	if win(p, at(690), 10*time.Millisecond); !p.HeldUp(w, at(700)) {
		t.Error("a proposal is late, although ten of eleven later ones wait as well")
	}
	if p.Excused(w, at(1100)) {
		t.Error("proposals that all wait for each other have no time left to try again")
	}
	for range 5 {
		p.End(w, replica.Lost, at(700))
	}
	if p.HeldUp(w, at(700)) {
		t.Error("a proposal is not late, although six of eleven later ones have ended")
	}
}

func TestANodesOwnDiskExcusesAWaitUnlessItHangs(t *testing.T) {
	for flush, want := range map[time.Duration]bool{1: false, 450: true, 1200: false} {
		p := pace.New(func() time.Duration { return flush * time.Millisecond })
		if got := p.HeldUp(p.Wait(true, at(100)), at(1300)); got != want {
			t.Errorf("after a flush of %d ms, a wait of 1.2 s is held up: %t", flush, got)
		}
	}
}

func TestSlowDecisionsExcuseTheNextOnlyWhileTheyAreNews(t *testing.T) {
	p := after(200, 700*time.Millisecond)
	if !p.Excused(p.Wait(true, at(500)), at(1400)) {
		t.Error("a wait of 900 ms is a failure, where others take 700")
	}
	if p.Excused(p.Wait(true, at(60_000)), at(60_900)) {
		t.Error("a wait of 900 ms is excused by what others took a minute ago")
	}
}

func TestAWaitForAFailedNodeIsNotTakenForTheUsualOne(t *testing.T) {
	p := after(200, 30*time.Millisecond)
	usual := p.Limit()
	letDown := func(since time.Duration) {
		for range 100 {
			w := p.Wait(true, at(since))
			w.LetDown = true
			p.End(w, replica.Won, at(since+500))
		}
	}
	win(p, at(1100), 30*time.Millisecond)
	if letDown(1000); p.Limit() > usual {
		t.Errorf("while others took 30 ms, the limit went from %v to %v", usual, p.Limit())
	}
	if letDown(2000); p.Limit() < 4*usual {
		t.Errorf("all decisions take 500 ms now, but the limit is %v", p.Limit())
	}
}
