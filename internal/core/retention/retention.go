// Package retention says how far a retention rule's watermark may advance. Names dated before the watermark are
// retired, which cannot be undone. So a watermark may be late, but must never pass the true time less the rule's period.
//
// An administrator confirms the first watermark. After that, each holder of the control group offers the lesser of
//
//   - a watermark that was agreed, plus the monotonic time since the holder learnt of it, and
//   - its wall clock, less the period.
//
// The next agreed watermark is the highest that a majority offers. If the earlier one was not early, neither is the
// offer of a holder whose monotonic clock is sound, and every majority has such a holder. So even if every wall clock
// jumps a year ahead, the watermark still advances by a second each second.
//
// An agreed watermark stays true as time passes. So any number of nodes may gather offers at once, and a message that
// is late or repeated, or a disk that is old, only holds the watermark back. Monotonic time does not survive a restart:
// the time for which a majority was down is lost, until an administrator confirms the rule again.
//
// All times are in milliseconds.
package retention

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Clocks is a reading of one node's clocks. Monotonic counts from the start of its process, and Wall from 1970.
type Clocks struct{ Monotonic, Wall int64 }

// Pacer is one holder's part in one rule.
type Pacer struct {
	agreed int64 // the highest watermark known to be agreed
	// base plus the monotonic time is the most that may be offered.
	base int64
}

// Start returns the pacer of a process that has learnt of an agreed watermark, from a message or from its own disk.
func Start(agreed int64, now Clocks) Pacer { return Pacer{agreed, agreed - now.Monotonic} }

// Agreed returns the highest watermark known to be agreed. Only that may be stored, or passed to another node.
func (p Pacer) Agreed() int64 { return p.agreed }

// Learn takes in an agreed watermark. One that is behind the pacer's own count changes no offer, or each message's
// delay would be lost for good.
func (p Pacer) Learn(agreed int64, now Clocks) Pacer {
	return Pacer{max(p.agreed, agreed), max(p.base, agreed-now.Monotonic)}
}

// Offer returns the highest watermark that this holder allows, for a rule that keeps slots for a period.
func (p Pacer) Offer(period int64, now Clocks) int64 {
	return min(p.base+now.Monotonic, now.Wall-period)
}

// Agree returns the highest watermark that a majority of a group's seats allows, and false if too few have offered.
func Agree(offers map[paxos.Seat]int64, seats int) (watermark int64, ok bool) {
	var sorted []int64
	for _, offer := range offers {
		sorted = append(sorted, offer)
	}
	if len(sorted) < paxos.Majority(seats) {
		return 0, false
	}
	slices.Sort(sorted)
	return sorted[len(sorted)-paxos.Majority(seats)], true
}

const second, hour = 1000, 3600 * 1000

// Step returns by how much a rule's watermark moves at a time, since each move makes every node rewrite some files.
// That is a hundredth of the period, from ten seconds to an hour, and less for a period of under twenty seconds.
func Step(period int64) int64 {
	return min(max(period/100, 10*second), hour, max(period/2, second))
}
