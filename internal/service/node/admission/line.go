package admission

import "time"

const (
	// maxWait is how long a burst may wait for a processor that is behind. The answers that show it
	// are old news, so with much more the newest calls would outwait their callers, who would then
	// hang up and connect again. A patient caller loses nothing by a refusal, and gets half of it.
	maxWait = 300 * time.Millisecond
	// stages is about how many times the strain a call waits: as a request, an accept, a write and a vote.
	stages = 4
	// SlightStrain shows that the processor has room for more.
	SlightStrain = 30 * time.Millisecond

	// Up to minAdmitted calls in flight begin no shedding, however slow. They cost little.
	minAdmitted = 512
	// calmAfter is how long nothing must be shed for the overload to be over.
	calmAfter = 500 * time.Millisecond
)

// line is the calls of one kind of caller, and the limit that keeps their wait short in an overload.
type line struct {
	tolerable time.Duration
	floor     int

	calls    int     // in flight
	answered int     // in this period
	rate     float64 // of answers, a second, over the last few periods

	limit int       // 0 unless the processor is behind, or calls are being shed
	shed  time.Time // when the limit last turned a call away
}

// room is Little's law: so many calls are answered in that wait.
func (l *line) room(wait time.Duration) int { return int(l.rate * wait.Seconds()) }

// long reports whether the calls will wait too long.
func (l *line) long() bool { return l.calls >= max(minAdmitted, l.room(l.tolerable)) }

// explains reports whether so much strain would be the reason for that.
func (l *line) explains(strain time.Duration) bool { return stages*strain >= l.tolerable }

// watch sets a limit once the line is long because the processor is behind.
func (l *line) watch(strain func() time.Duration, leeway int) {
	if l.limit == 0 && l.long() && l.explains(strain()) {
		l.limit = l.calls + leeway
	}
}

func (l *line) admits(now time.Time) bool {
	if l.limit == 0 || l.calls < l.limit {
		return true
	}
	l.shed = now
	return false
}

func (l *line) shedding(now time.Time) bool { return now.Sub(l.shed) <= calmAfter }

// revise ends a period. While calls are shed, the limit moves towards what is answered
// in the wait. It does so by steps, since strain comes and goes with each flush.
func (l *line) revise(wait, strain, length time.Duration, now time.Time) {
	l.rate += (float64(l.answered)/length.Seconds() - l.rate) / memory
	l.answered = 0
	switch {
	case !l.shedding(now):
		if !l.long() || !l.explains(strain) {
			l.limit = 0
		}
	case strain > SlightStrain && l.limit > l.room(wait) && l.limit >= l.floor:
		l.limit = max(l.limit*3/4, l.room(wait), l.floor)
	default:
		l.limit = l.limit * 9 / 8
	}
}
