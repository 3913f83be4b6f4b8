package chaos

// scatter draws faults one at a time, with no aim, within the same limits as the
// episodes: at most two disks lost at once, and one of them unnoticed.
func (s *script) scatter(cast) {
	s.do("snapshot", s.members...)
	lost := map[int]bool{}
	for range 12 {
		n := s.drawCast()
		switch s.IntN(9) {
		case 0:
			s.do(s.oneOf("kill", "pause"), s.some(n.a, n.b)...)
		case 1, 2:
			s.revive(s.some(n.a, n.b, n.c)...)
		case 3:
			s.cut(n)
		case 4:
			s.do("heal")
		case 5:
			s.do("snapshot", n.a)
		case 6:
			if len(lost) == 0 {
				s.do("power-loss", s.some(n.a, n.b, n.c, n.d, n.e)...)
				s.do("heal")
				s.revive(s.members...)
				s.do("await", s.members...)
			}
		default:
			if len(lost) < 2 {
				s.do("kill", n.a)
				s.forget(n.a)
				if len(lost) == 0 && s.coin() {
					s.do("reboot", n.a)
				}
				s.do("start", n.a)
				lost[n.a] = true
			}
		}
		s.wait(0.1, 1.5)
	}
	s.do("heal")
	s.revive(s.members...)
}
