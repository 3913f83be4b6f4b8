package local

// Spent holds a count for each budget, packed so that two can be added or
// compared in one instruction.
type Spent uint64

const (
	// MostBudgets is the number of budgets that fit, and MostSpent the greatest
	// limit that one may have.
	MostBudgets = 10
	MostSpent   = 30

	laneBits = 6
	// guards has the top bit of each lane, which no count reaches.
	guards Spent = 0o40404040404040404040
)

// Budget is the number of a budget, or Free.
type Budget uint8

// Free is the Budget of a step that costs nothing.
const Free Budget = MostBudgets

// One returns the cost of a step that spends from b.
func (b Budget) One() Spent {
	if b == Free {
		return 0
	}
	return 1 << (laneBits * b)
}

// Of returns the count for one budget.
func (s Spent) Of(b Budget) int { return int(s >> (laneBits * b) % (1 << laneBits)) }

// Within reports whether no count of s is above that of limit.
func (s Spent) Within(limit Spent) bool { return ((limit|guards)-s)&guards == guards }

// Valid reports whether s could have come from adding up costs.
func (s Spent) Valid() bool { return s&guards == 0 && s < guards }

// Max returns the greater of each count.
func (s Spent) Max(other Spent) (greater Spent) {
	for b := range Free {
		greater += b.One() * Spent(max(s.Of(b), other.Of(b)))
	}
	return greater
}

// Min returns the lesser of each count.
func (s Spent) Min(other Spent) Spent {
	if s.Within(other) {
		return s
	}
	return s + other - s.Max(other)
}
