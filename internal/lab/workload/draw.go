package workload

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// lottery is Shares in a fixed order, which a map does not have.
type lottery struct {
	numbers []int
	upTo    []float64 // running total of the shares
}

func (s Shares) lottery(otherwise int) lottery {
	if len(s) == 0 {
		s = Shares{otherwise: 1}
	}
	l := lottery{numbers: slices.Sorted(maps.Keys(s))}
	total := 0.0
	for _, number := range l.numbers {
		total += s[number]
		l.upTo = append(l.upTo, total)
	}
	return l
}

func (l lottery) draw(random *rand.Rand) int {
	// The ticket lies in (0, total], so a share of 0 never wins.
	ticket := (1 - random.Float64()) * l.upTo[len(l.upTo)-1]
	i, _ := slices.BinarySearch(l.upTo, ticket)
	return l.numbers[i]
}

// zipf draws a rank k from 1 to n with weight k^-s. Unlike rand.Zipf it takes
// any s from 0 up, and another n at each call.
//
// It draws a point under the curve x^-s. The curve is convex, so the area
// within half a unit of k is at least k^-s, and the excess is rejected.
func zipf(random *rand.Rand, s float64, n int) int {
	area, inverse := math.Log, math.Exp
	if s != 1 {
		area = func(x float64) float64 { return math.Pow(x, 1-s) / (1 - s) }
		inverse = func(a float64) float64 { return math.Pow(a*(1-s), 1/(1-s)) }
	}
	low, high := area(1.5)-1, area(float64(n)+0.5)
	for {
		a := low + random.Float64()*(high-low)
		k := min(max(math.Round(inverse(a)), 1), float64(n))
		if k == 1 || a >= area(k+0.5)-math.Pow(k, -s) {
			return int(k)
		}
	}
}
