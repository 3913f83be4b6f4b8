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

// cast gives the members their parts in an episode.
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
