package host

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// hear has the replica's node take in what the holder of a seat says of itself.
func (g *group) hear(t *testing.T, seat paxos.Seat, said health) {
	if _, err := g.node.hearCondition(said.encode(g.replica.Holder(seat), topology.Level)); err != nil {
		t.Fatal(err)
	}
	g.node.listStarved()
}

func (g *group) kill(seat paxos.Seat) {
	g.fakeLinks().up = func(id uint32) bool { return id != g.replica.Holder(seat) }
}

func TestASlowNodeOnlyVotesIfItIsNeededAndAnotherIsMuchQuicker(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		thirdIsDown, want bool
		other             health
		distance          time.Duration
	}{
		"beside a prompt survivor":       {true, true, health{}, 0},
		"beside a busy survivor":         {true, true, health{condition: strained, waits: ms}, 0},
		"beside one that is as slow":     {true, false, health{condition: strained, waits: 8 * ms}, 0},
		"beside one that is aside":       {true, false, health{condition: aside}, 0},
		"beside one in another region":   {true, false, health{}, 80 * ms},
		"in an overload with none dead ": {false, false, health{condition: strained}, 0},
	} {
		g, b, third := loneVoter(t)
		if g.hear(t, b, c.other); c.thirdIsDown {
			g.kill(third)
		}
		g.fakeLinks().roundTrip = func(uint32) time.Duration { return c.distance }
		if got := new(starvation).update(g.host, true, health{waits: 10 * ms}, time.Now()); got != c.want {
			t.Errorf("%s, it is starved: %t", name, got)
		}
	}
}

func TestIdleCoresTellASoundNodeFromOneThatIsAsLate(t *testing.T) {
	own := health{waits: 6 * time.Millisecond, crowded: true}
	for crowded, want := range map[bool]bool{false: true, true: false} {
		g, b, c := loneVoter(t)
		g.hear(t, b, health{condition: strained, waits: 4 * time.Millisecond, crowded: crowded})
		g.kill(c)
		s, now := new(starvation), time.Now()
		if s.update(g.host, true, own, now) != want {
			t.Errorf("beside a node with crowded=%t, it is starved: %t", crowded, !want)
		}
		g.fakeLinks().up = func(uint32) bool { return true }
		g.hear(t, c, health{condition: strained, crowded: true, waits: own.waits})
		if s.update(g.host, false, health{crowded: true}, now.Add(2*starvedAtMost)) != want {
			t.Errorf("beside a node with crowded=%t, it stays starved while it looks prompt: %t", crowded, !want)
		}
	}
}

// A zone that returns shakes hands with a whole crowd while it copies. If each node that is then late left its calls to the others, the last would have them all.
func TestWhileEveryReplicaVotesANodeStaysStarvedButDoesNotBecomeSo(t *testing.T) {
	g, _, c := loneVoter(t)
	own, now := health{waits: 20 * time.Millisecond, crowded: true}, time.Now()
	g.kill(c)
	var early starvation
	if !early.update(g.host, true, own, now) {
		t.Fatal("it is not starved")
	}
	g.fakeLinks().up = func(uint32) bool { return true }
	g.hear(t, c, health{condition: aside})
	if !early.update(g.host, false, health{}, now.Add(2*starvedLasts)) {
		t.Error("it comes back while the returned node still copies")
	}
	if new(starvation).update(g.host, true, own, now) {
		t.Error("it becomes starved")
	}
}

// Each of the many outsiders that a client calls would go on saying so until the client's next call there.
func TestOnlyItsNeighboursTellClientsThatANodeIsStarved(t *testing.T) {
	g, _, _ := loneVoter(t)
	const outsider = 99
	if _, err := g.node.hearCondition(health{condition: aside, starved: true}.encode(outsider, topology.Level)); err != nil {
		t.Fatal(err)
	}
	if g.node.listStarved(); g.node.replicas.StarvedAddresses() != nil {
		t.Error("clients are told of an outsider")
	}
}

func TestANodeIsCrowdedOnlyIfOthersFillItsCores(t *testing.T) {
	for name, c := range map[string]struct {
		idle, stolen, all uint64 // in each span
		used              float64
		want              bool
	}{
		"busy loops": {0, 0, 60, 0.25, true}, "idle cores": {10, 0, 60, 0.25, false}, "its own work": {0, 0, 60, 0.9, false},
		"a system that does not say": {0, 0, 0, 0, false}, "half stolen": {8, 30, 60, 0.25, true}, "a third stolen": {12, 20, 60, 0.35, false},
	} {
		var cores crowding
		for span, began := uint64(1), time.Now(); span < 8; span++ {
			passed := time.Duration(span) * crowdingSpan
			cores.update(&Config{
				Idle: func() (uint64, uint64, uint64) { return span * c.idle, span * c.stolen, span * c.all },
				Used: func() time.Duration { return time.Duration(4 * c.used * float64(passed)) },
			}, 4, true, began.Add(passed))
		}
		if cores.spans > 0 != c.want {
			t.Errorf("with %s it is crowded: %t", name, !c.want)
		}
		if cores.excuses(slowFrom) == c.want || cores.excuses(nap) {
			t.Errorf("with %s, short waits are hiccups: %t, and long ones: %t", name, cores.excuses(slowFrom), cores.excuses(nap))
		}
	}
}

func TestANodeThatKeepsStandingStillOnlyVotesIfAnotherDoesNot(t *testing.T) {
	g, b, c := loneVoter(t)
	g.kill(c)
	for paused, want := range map[time.Duration]bool{0: true, time.Second: false} {
		if g.hear(t, b, health{paused: paused}); new(starvation).update(g.host, false, health{waits: 2 * slowFrom, paused: time.Second}, time.Now()) != want {
			t.Errorf("beside a node with %v of pauses, it is starved: %t", paused, !want)
		}
	}
}

func TestAStandInKeepsProposalsBackOnlyBesideAStarvedNodeAndOnlyForAMoment(t *testing.T) {
	g, b, c := loneVoter(t)
	g.host.deferred.timer.Expired = func(*mesh.Batch) {}
	g.nextTurn(b)
	g.nextTurn(c)
	g.beginFlush()
	g.endFlush()
	ask := &Ask{Request: Request{Slot: "a", Propose: true}}
	if g.defers(ask) {
		t.Error("it keeps one back though nobody is starved")
	}
	g.hear(t, b, health{condition: aside, starved: true})
	if g.standIns.turnedAt = time.Since(g.host.began); g.defers(ask) {
		t.Error("it keeps one back though the others make a majority")
	}
	if g.kill(c); !g.defers(ask) || g.defers(&Ask{Request: Request{Slot: "a"}}) || len(g.host.deferred.asks) != 1 {
		t.Errorf("of a proposal and a read it has kept back %v", g.host.deferred.asks)
	}
	if g.standIns.turnedAt -= longestDeferral; g.defers(ask) {
		t.Error("it waits for the turn without end")
	}
}

func TestAStarvedNodeThatLooksWellComesBackOnlyWithAReason(t *testing.T) {
	g, b, c := loneVoter(t)
	g.kill(c)
	g.fakeLinks().suspects, g.fakeLinks().silent = func(uint32) bool { return true }, true // as behind a queue of its own
	var s starvation
	now := time.Now()
	for _, step := range []struct {
		what  string
		quiet time.Duration
		home  health
		want  bool
	}{
		{"the home has time to spare", 5 * starvedLasts, health{}, true},
		{"it has long been well", starvedAtMost, health{}, false},
		{"the home has just become busy", time.Second, health{condition: strained}, true},
		{"the home is busy", starvedLasts, health{condition: strained}, false},
		{"the home has a hiccup", nap, health{condition: strained, waits: 20 * time.Millisecond}, true},
		{"the home is slower than it was itself", slowLasts, health{condition: strained, waits: 20 * time.Millisecond}, false},
		{"the home has stepped aside", nap, health{condition: aside}, false},
	} {
		if g.hear(t, b, health{}); !s.update(g.host, true, health{waits: 10 * time.Millisecond}, now) {
			t.Fatal("it is not starved")
		}
		if g.hear(t, b, step.home); s.update(g.host, false, health{}, now.Add(step.quiet)) != step.want {
			t.Errorf("when %s, it stays starved: %t", step.what, !step.want)
		}
	}
}

func TestAStarvedNodeShakesHandsAgainAsSoonAsItIsWell(t *testing.T) {
	g, _, c := loneVoter(t)
	g.kill(c)
	var s starvation
	now := time.Now()
	if s.update(g.host, true, health{waits: nap}, now); !s.isAcute(now) {
		t.Error("it shakes all hands while it is slow")
	}
	now = now.Add(slowLasts)
	if starved := s.update(g.host, false, health{paused: time.Second}, now); !starved || s.isAcute(now) {
		t.Errorf("once it is well it is starved: %t, and keeps callers waiting: %t", starved, s.isAcute(now))
	}
	if s.update(g.host, false, health{crowded: true}, now); !s.isAcute(now) {
		t.Error("it shakes all hands while it is crowded")
	}
}

func TestAColdNodeCanLeaveTheVotesToAStarvedOneButNotTheCalls(t *testing.T) {
	g, b, c := loneVoter(t)
	cold, starved := health{condition: strained, starved: true}, health{condition: aside, starved: true}
	if g.hear(t, b, starved); !g.host.canBeSpared(cold) {
		t.Error("it has to take calls beside a sound node")
	}
	if g.hear(t, c, starved); g.host.canBeSpared(cold) {
		t.Error("it leaves nobody to take them")
	}
}

func TestAStarvedSeatAndADeadOneArePassedOverTogetherAtTheFirstCall(t *testing.T) {
	g, b, c := loneVoter(t)
	g.kill(c)
	slot := ""
	for i := 0; slot == "" || g.replica.Order(slot)[0] != c; i++ {
		slot = strconv.Itoa(i)
	}
	if g.noteProposal(slot, 0); *g.replica.Turns() != (paxos.Turns{}) {
		t.Error("one call has moved a home, though nobody is starved")
	}
	g.hear(t, b, health{condition: aside, starved: true})
	g.replica.NextTurn(g.replica.Seat(), true)
	g.noteProposal(slot, 0)
	if turns := g.replica.Turns(); !turns.PassedOver(b) || !turns.PassedOver(c) || turns.PassedOver(g.replica.Seat()) {
		t.Errorf("the turns are %v", turns)
	}
	node, _ := g.node.Map().Node(g.replica.Holder(b))
	if told := g.node.replicas.StarvedAddresses(); told == nil || !slices.Equal(*told, []string{node.Address}) {
		t.Errorf("clients are told of %v", told)
	}
	defer g.node.replicas.host.Store(g.host)
	if g.node.replicas.host.Store(nil); g.node.replicas.StarvedAddresses() != nil {
		t.Error("they still are after the store has closed")
	}
}

func TestAConditionIsToldAsRelease040ReadsItUntilAllAreUpgraded(t *testing.T) {
	said := health{condition: strained, paused: 50 * time.Millisecond, waits: time.Millisecond}
	if got := said.encode(2, topology.StarvedLevel-1); !slices.Equal(got, []byte{2, byte(strained), 50}) {
		t.Errorf("it is told as %v", got)
	}
}
