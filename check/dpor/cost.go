package dpor

// cost holds a count for each budget, in six bits each.
type cost uint64

const (
	maxBudgets = 10
	maxBudget  = 30 // so that one more still leaves the top bit clear
)

func unit(budget int) cost { return 1 << (6 * budget) }

// within compares every count at once: a count that borrows loses its top bit.
func (c cost) within(limit cost) bool {
	const tops = 0o40404040404040404040
	return (limit|tops-c)&tops == tops
}
