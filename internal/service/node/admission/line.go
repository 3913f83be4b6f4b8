package admission

import "time"

const (
	// maxWait is how long calls may wait for a processor that is behind. The answers that show it
	// are old news, so with much more the newest calls would outwait their callers, who would then
	// hang up and connect again. A patient caller loses nothing by a refusal, and gets half of it.
	maxWait = 300 * time.Millisecond
	// stages is about how many times the strain a call waits: as a request, an accept, a write and a vote.
	stages = 4
	// SlightStrain shows that the processor has room for more.
	SlightStrain = 30 * time.Millisecond

	// Up to minAdmitted calls in flight begin no shedding, however slow. They cost little,
	// and clients that each wait for an answer slow down of their own accord.
	minAdmitted = 512
	// minShedding calls are let in even then.
	minShedding = 128
	// calmAfter is how long nothing must be shed for the overload to be over.
	calmAfter = 500 * time.Millisecond
)

// line is the calls of one kind of caller, and the limit that keeps their wait short in an overload.
type line struct {
	tolerable time.Duration

	calls    int     // in flight
	answered int     // in this period
	rate     float64 // of answers, a second, over the last few periods

	limit int       // 0 unless in an overload, or easing in
	shed  time.Time // when the limit last turned a call away
}

// room is Little's law: so many calls are answered in a tolerable wait.
func (l *line) room() int { return int(l.rate * l.tolerable.Seconds()) }

// long reports whether the line has no limit yet, and its calls will wait too long.
func (l *line) long() bool { return l.limit == 0 && l.calls >= max(minAdmitted, l.room()) }

// watch begins an overload if the processor is the reason why the line is long.
func (l *line) watch(strain time.Duration) {
	if stages*strain >= l.tolerable {
		l.limit = l.calls
	}
}

func (l *line) admits(now time.Time) bool {
	if l.limit == 0 || l.calls < l.limit {
		return true
	}
	l.shed = now
	return false
}

// revise ends a period. The limit moves by steps, since strain comes and goes with each flush.
func (l *line) revise(strain, length time.Duration, now time.Time) {
	l.rate += (float64(l.answered)/length.Seconds() - l.rate) / memory
	l.answered = 0
	switch {
	case now.Sub(l.shed) > calmAfter:
		l.limit = 0
	case strain > SlightStrain && l.limit > l.room():
		l.limit = max(l.limit*3/4, l.room(), minShedding)
	default:
		l.limit = l.limit * 9 / 8
	}
}
