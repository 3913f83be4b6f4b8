package chaos

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Seeded returns five nodes' traffic, at so many new slots a second, and faults
// that last for about d. It depends on nothing but its arguments.
func Seeded(seed uint64, d time.Duration, rate float64) *workload.Workload {
	s := &script{Rand: rand.New(rand.NewPCG(seed, 0xc4a05)), members: []int{0, 1, 2, 3, 4}, nodes: 5}
	s.wait(0.5, 1.5)
	for s.now < d.Seconds() {
		s.play(s.drawEpisode(d.Seconds() - s.now))
	}
	return &workload.Workload{
		Name: "seed-" + strconv.FormatUint(seed, 10), Seed: seed, Nodes: 5,
		Why:    "Episodes of faults drawn from a seed:" + s.played,
		Faults: s.faults,
		Phases: []workload.Phase{{
			Seconds: s.now, Rate: rate,
			Racers: workload.Shares{1: 0.9, 3: 0.095, 40: 0.005}, RaceSpreadMs: 2, SameValueShare: 0.3,
			ReadsPerSlot: 1, ReproposalsPerSlot: 0.3, UndecidedReadsPerSlot: 0.1, Zipf: 1.05,
			ValueBytes: workload.Shares{32: 0.99, 1024: 0.01}, Names: []string{"batch/{n}", "job/{r}"},
		}},
	}
}

// script is a schedule being written.
type script struct {
	*rand.Rand
	now     float64
	faults  []workload.Fault
	members []int
	nodes   int // how many there have been
	played  string
}

// cast assigns the members at random to the parts a to e of an episode.
type cast struct{ a, b, c, d, e int }

func (s *script) drawCast() cast {
	m := slices.Clone(s.members)
	s.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
	return cast{m[0], m[1], m[2], m[3], m[4]}
}

func (s *script) drawEpisode(secondsLeft float64) episode {
	var hat []episode
	for _, e := range episodes {
		if e.leastSeconds <= secondsLeft {
			hat = append(hat, slices.Repeat([]episode{e}, e.weight)...)
		}
	}
	return hat[s.IntN(len(hat))]
}

// play adds an episode, on a network that is sometimes slow enough for faults
// to catch messages in flight. Each episode leaves the cluster whole, so that
// however they follow each other, they stay within what Verdict survives.
func (s *script) play(e episode) {
	s.played += " " + e.name
	slow := s.IntN(3) == 0
	if slow {
		s.do("delay").Ms = s.between(1, 25)
	}
	e.write(s, s.drawCast())
	s.do("await", s.members...)
	if slow {
		s.do("delay")
	}
	s.wait(0, 1)
}

// do adds a fault, and returns it for the caller to fill in before the next.
func (s *script) do(verb string, nodes ...int) *workload.Fault {
	at := math.Round(s.now*1000) / 1000
	s.faults = append(s.faults, workload.Fault{AtSeconds: at, Do: verb, Nodes: workload.Nodes{Numbers: slices.Clone(nodes)}})
	return &s.faults[len(s.faults)-1]
}

func (s *script) wait(least, most float64) { s.now += s.between(least, most) }

// hold leaves things as they are, in half of the cases for so long that the
// promise of progress falls due.
func (s *script) hold() {
	if s.coin() {
		s.wait(7.5, 8.5)
	} else {
		s.wait(0.5, 3)
	}
}

func (s *script) between(least, most float64) float64 {
	return math.Floor((least+s.Float64()*(most-least))*1000) / 1000
}

func (s *script) coin() bool { return s.IntN(2) == 0 }

func (s *script) oneOf(verbs ...string) string { return verbs[s.IntN(len(verbs))] }

// some returns the first one or more of the nodes.
func (s *script) some(nodes ...int) []int { return nodes[:1+s.IntN(len(nodes))] }

func (s *script) except(out ...int) []int {
	return slices.DeleteFunc(slices.Clone(s.members), func(n int) bool { return slices.Contains(out, n) })
}

// Faults drawn one at a time seldom line up into anything dangerous. So a seed
// draws whole episodes, each aimed at one way of going wrong, and varies who
// plays which part, the kinds of fault and the timing.

type episode struct {
	name         string
	weight       int
	leastSeconds float64 // of the run that must be left
	write        func(*script, cast)
}

var episodes = []episode{
	{"crash", 2, 0, (*script).crash},
	{"flapping", 3, 0, (*script).flapping},
	{"all-killed", 2, 0, (*script).allKilled},
	{"blackout", 3, 0, (*script).blackout},
	{"cuts", 4, 0, (*script).cuts},
	{"shifting-cuts", 3, 0, (*script).shiftingCuts},
	{"lossy-network", 2, 0, (*script).lossyNetwork},
	{"bad-disks", 4, 0, (*script).badDisks},
	{"old-disk", 6, 0, (*script).oldDisk},
	{"two-forget", 4, 0, (*script).twoForget},
	{"interrupted", 4, 0, (*script).interrupted},
	{"earlier-incarnation", 2, 0, (*script).earlierIncarnation},
	{"stale-messages", 2, 0, (*script).staleMessages},
	{"rot", 3, 0, (*script).rot},
	{"replace", 3, 0, (*script).replace},
	{"grow-and-shrink", 2, 0, (*script).growAndShrink},
	{"long-cut", 1, 120, (*script).longCut},
}

// crash leaves a bare majority, and then swaps one of its nodes for one that
// has missed things.
func (s *script) crash(n cast) {
	s.do(s.oneOf("kill", "stop", "pause"), n.a)
	s.wait(0, 1)
	s.do(s.oneOf("kill", "stop", "pause"), n.b)
	s.hold()
	s.do("kill", n.c)
	s.wait(0, 2.5)
	s.revive(n.a)
	s.hold()
	s.revive(n.b, n.c)
}

func (s *script) revive(nodes ...int) {
	s.do("resume", nodes...)
	s.do("start", nodes...)
}

// flapping fails and restarts nodes faster than the cluster can recover, and may take the majority.
func (s *script) flapping(cast) {
	for range 10 + s.IntN(20) {
		s.do(s.oneOf("kill", "pause", "reset", "start", "start", "resume"), s.members[s.IntN(len(s.members))])
		s.wait(0.01, 0.3)
	}
	s.revive(s.members...)
}

// allKilled brings back a bare majority, which must vote at once.
func (s *script) allKilled(n cast) {
	s.do("kill", s.members...)
	s.wait(0, 1)
	s.do("start", s.except(n.a, n.b)...)
	s.hold()
	s.do("start", n.a, n.b)
}

// blackout brings back three of five and then a fourth, who must wait. With the fifth
// they must go on unaided, whether it has its disk or an empty one.
func (s *script) blackout(n cast) {
	s.do("power-loss", s.members...)
	s.do("start", s.except(n.a, n.b)...)
	s.wait(0, 2.5)
	s.do("start", n.a)
	s.wait(0, 2)
	if n.a < n.b {
		s.do("wipe", n.b)
	}
	s.do("start", n.b)
}

func (s *script) cuts(n cast) {
	s.cut(n)
	s.hold()
	s.do("heal")
}

func (s *script) cut(n cast) {
	switch s.IntN(6) {
	case 0:
		s.do("isolate", s.some(n.a, n.b)...)
	case 1:
		s.do("mute", s.some(n.a, n.b)...)
	case 2: // they speak but do not hear
		s.do("mute", s.except(s.some(n.a, n.b)...)...)
	case 3: // two majorities that share c
		s.do("isolate", n.a, n.b).To = []int{n.d, n.e}
	case 4: // a ring: each sees a majority, and no two see the same one
		s.do("isolate", n.a).To = []int{n.c, n.d}
		s.do("isolate", n.b).To = []int{n.d, n.e}
		s.do("isolate", n.c).To = []int{n.e}
	case 5: // no majority anywhere
		s.do("isolate", n.a, n.b)
		s.do("isolate", n.c)
	}
}

// shiftingCuts leaves rounds half done, for a different majority to finish.
func (s *script) shiftingCuts(cast) {
	for range 4 + s.IntN(6) {
		s.cut(s.drawCast())
		s.wait(0.1, 1.2)
		s.do("heal")
	}
}

func (s *script) lossyNetwork(n cast) {
	s.do("loss").Share = s.between(0.001, 0.05)
	s.do("delay", n.a, n.b).Ms = s.between(20, 300)
	for range 3 + s.IntN(5) {
		s.wait(0.2, 1)
		s.do("reset", s.drawCast().a)
	}
	s.do("loss")
	s.do("delay")
}

func (s *script) badDisks(n cast) {
	for _, node := range s.some(n.a, n.b) {
		if f := s.do(s.oneOf("slow-disk", "stall-disk", "fill-disk"), node); f.Do == "slow-disk" {
			f.Ms = s.between(20, 1500)
		}
	}
	s.hold()
	if s.coin() { // as an operator might, before finding the cause
		s.do("kill", n.a)
		s.do("start", n.a)
		s.wait(0, 3)
	}
	s.do("mend-disk", n.a, n.b)
}

// forget empties or rolls back a stopped node, which has a snapshot.
func (s *script) forget(node int) {
	if f := s.do(s.oneOf("wipe", "restore", "restore", "truncate"), node); f.Do == "truncate" {
		f.Share = s.between(0, 1)
	}
}

// oldDisk lets nodes a, d and e decide alone, and then makes node a lose those decisions. It
// returns with b and c, who missed them, and these three must not answer. If node a is also
// rebooted, it has no rollback counter to show that its disk is old.
func (s *script) oldDisk(n cast) {
	s.do("snapshot", n.a)
	s.do("isolate", n.b, n.c)
	s.wait(1, 3)
	s.do("kill", n.a, n.d, n.e)
	s.forget(n.a)
	if s.coin() {
		s.do("reboot", n.a)
	}
	s.do("kill", n.b, n.c) // which drops what was held up on its way to them
	s.do("heal")
	s.do("start", n.a, n.b, n.c)
	s.wait(2, 4)
	s.do("start", n.d)
	s.do("await", n.a)
	s.wait(0, 1)
	s.do("start", n.e)
}

// twoForget lets nodes a, b and c decide alone, and makes a and b lose those decisions. It keeps
// c, the only one left that has them, away while a and b could copy from the two that missed them.
func (s *script) twoForget(n cast) {
	s.do("snapshot", n.a, n.b)
	s.do("kill", n.d, n.e)
	s.wait(1, 3)
	s.do("kill", n.a, n.b, n.c)
	s.forget(n.a)
	s.forget(n.b)
	if s.coin() {
		s.do("reboot", n.a) // one unnoticed rollback is as many as four can outvote
	}
	s.do("start", n.a, n.b, n.d, n.e)
	s.wait(2, 4)
	s.do("start", n.c)
}

// interrupted strikes a node again and again while it catches up, and its
// sources too. Then it is made to stand in for those who knew.
func (s *script) interrupted(n cast) {
	s.do("snapshot", n.a)
	s.do("kill", n.b)
	s.wait(0.5, 1.5)
	s.do("kill", n.a)
	s.forget(n.a)
	s.do("slow-disk", n.a).Ms = s.between(0, 60)
	for range 2 + s.IntN(5) {
		s.do("start", n.a, n.c)
		s.wait(0.05, 0.8)
		verb := s.oneOf("kill", "kill", "power-loss", "snapshot")
		s.do(verb, n.a)
		if verb == "kill" && s.coin() {
			s.forget(n.a)
		}
		if s.coin() {
			s.do("kill", n.c)
		}
	}
	s.do("mend-disk", n.a)
	s.do("start", n.a, n.c)
	s.do("await", n.a)
	s.do("kill", n.d, n.e)
	s.do("start", n.b)
	s.hold()
	s.do("start", n.d, n.e)
}

// earlierIncarnation brings back a disk from before its node's last catching up.
func (s *script) earlierIncarnation(n cast) {
	s.do("snapshot", n.a)
	for _, verb := range []string{"wipe", "restore"} {
		s.wait(0.5, 2)
		s.do(s.oneOf("kill", "reboot"), n.a)
		s.do(verb, n.a)
		s.do("start", n.a)
		s.do("await", n.a)
	}
}

// staleMessages holds a node's last messages up in the network until it has
// forgotten them and caught up again.
func (s *script) staleMessages(n cast) {
	s.do("snapshot", n.a)
	s.do("mute", n.a, n.c, n.d).To = []int{n.b}
	s.wait(0.1, 0.5)
	s.do("kill", n.a)
	s.forget(n.a)
	s.do("start", n.a)
	s.wait(0.3, 2)
	s.do("heal")
}

// rot damages files, and then makes the majority rest on them. Damage may lie
// unfound for long, so the episode ends by emptying those disks.
func (s *script) rot(n cast) {
	s.do("kill", n.c, n.d)
	s.wait(1, 2)
	damaged := s.some(n.a, n.b)
	s.do("kill", n.a, n.b, n.e)
	for _, node := range damaged {
		if f := s.do(s.oneOf("corrupt", "rot"), node); f.Do == "rot" {
			f.Share = s.between(0, 1)
		}
	}
	s.do("start", n.a, n.c, n.d)
	s.wait(1, 3)
	s.do("start", n.b, n.e)
	s.do("await", s.members...)
	s.hold()
	s.do("kill", damaged...)
	s.do("wipe", damaged...)
	s.do("start", damaged...)
}

// longCut lasts until TCP's own retries are far apart, and then needs the links
// that were cut.
func (s *script) longCut(n cast) {
	s.do("isolate", n.a, n.b)
	s.wait(62, 66)
	s.do("heal")
	s.do("kill", n.d, n.e)
	s.wait(8, 9)
	s.do("start", n.d, n.e)
}

// replace hands the seats of node a over while b is down. Then a, b and an emptied c run
// alone. All three still have the old map, and must decide nothing.
func (s *script) replace(n cast) {
	s.do("kill", n.b)
	if s.coin() {
		s.do("kill", n.a)
	}
	s.wait(0, 1)
	newHolder := s.newNode()
	s.do("replace", n.a).To = []int{newHolder}
	s.members = s.except(n.a)
	s.harass(newHolder, n.c)
	s.do("settle")
	s.wait(0.5, 2)
	s.do("kill", n.a, n.c, n.d, n.e, newHolder)
	s.do("wipe", n.c)
	s.do("start", n.a, n.b, n.c)
	s.wait(1, 3)
	s.do("start", n.d, newHolder)
	s.hold()
	s.do("start", n.e)
	s.do("kill", n.a)
}

// growAndShrink goes through six nodes, where groups differ in their members.
func (s *script) growAndShrink(n cast) {
	sixth := s.newNode()
	s.do("add", sixth)
	s.harass(sixth, n.b)
	s.do("settle")
	s.do("isolate", n.b, n.c)
	s.hold()
	s.do("heal")
	s.do("remove", n.a)
	s.members = s.except(n.a)
	s.harass(n.d, n.a)
	s.do("settle")
	s.wait(0, 1)
	s.do("kill", n.a)
}

func (s *script) newNode() int {
	s.members = append(s.members, s.nodes)
	s.nodes++
	return s.nodes - 1
}

// harass interrupts a node that is taking seats over, and one that it copies.
func (s *script) harass(taker, source int) {
	for range s.IntN(4) {
		s.wait(0.1, 1.5)
		s.do(s.oneOf("kill", "power-loss", "pause"), taker)
		s.do(s.oneOf("kill", "pause", "reset"), source)
		s.wait(0, 0.5)
		s.revive(taker, source)
	}
}
