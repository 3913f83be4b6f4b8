package chaos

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
	{"bad-weather", 2, 0, (*script).badWeather},
	{"bad-disks", 4, 0, (*script).badDisks},
	{"old-disk", 6, 0, (*script).oldDisk},
	{"two-forget", 4, 0, (*script).twoForget},
	{"interrupted", 4, 0, (*script).interrupted},
	{"earlier-life", 2, 0, (*script).earlierLife},
	{"voice-from-the-grave", 2, 0, (*script).voiceFromTheGrave},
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

// flapping strikes faster than anything can settle, and minds no majority.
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

// blackout brings back three of five, who must wait, and then a fourth, with
// whom they must go on unaided.
func (s *script) blackout(n cast) {
	s.do("power-loss", s.members...)
	s.do("start", s.except(n.a, n.b)...)
	s.wait(0, 2.5)
	s.do("start", n.a)
	s.do("await", s.except(n.b)...)
	s.wait(0, 2)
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

func (s *script) badWeather(n cast) {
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

// oldDisk has a forget what only d and e also know, and puts it together with
// b and c, who missed it. They must wait. With a reboot too, nothing on a shows
// that it has forgotten.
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

// twoForget leaves c as the only one to know, and keeps it away while the two
// who forgot can copy from each other and from the two who missed it.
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

// earlierLife brings back a disk from before its node's last catching up.
func (s *script) earlierLife(n cast) {
	s.do("snapshot", n.a)
	for _, verb := range []string{"wipe", "restore"} {
		s.wait(0.5, 2)
		s.do(s.oneOf("kill", "reboot"), n.a)
		s.do(verb, n.a)
		s.do("start", n.a)
		s.do("await", n.a)
	}
}

// voiceFromTheGrave holds a node's last messages up in the network until it has
// forgotten them and caught up again.
func (s *script) voiceFromTheGrave(n cast) {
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

// replace hands a's seats over while b is away. Then a comes back, to b and to
// an emptied c, and all three go by the old map. They must decide nothing.
func (s *script) replace(n cast) {
	s.do("kill", n.b)
	if s.coin() {
		s.do("kill", n.a)
	}
	s.wait(0, 1)
	heir := s.newcomer()
	s.do("replace", n.a).To = []int{heir}
	s.members = s.except(n.a)
	s.harass(heir, n.c)
	s.do("settle")
	s.wait(0.5, 2)
	s.do("kill", n.a, n.c, n.d, n.e, heir)
	s.do("wipe", n.c)
	s.do("start", n.a, n.b, n.c)
	s.wait(1, 3)
	s.do("start", n.d, heir)
	s.hold()
	s.do("start", n.e)
	s.do("kill", n.a)
}

// growAndShrink goes through six nodes, where groups differ in their members.
func (s *script) growAndShrink(n cast) {
	sixth := s.newcomer()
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

func (s *script) newcomer() int {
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
