package client

// watchList is the immediate attempts that a link has sent and that are unanswered, in order. Some may be withdrawn.
type watchList struct{ first, last *attempt }

func (w *watchList) add(a *attempt) {
	if a.watchedIn, a.earlier = w, w.last; w.last == nil {
		w.first = a
	} else {
		w.last.later = a
	}
	w.last = a
}

// all yields the oldest first. The attempt at hand may be unwatched meanwhile.
func (w *watchList) all(yield func(*attempt) bool) {
	for a := w.first; a != nil; {
		later := a.later
		if !yield(a) {
			return
		}
		a = later
	}
}

// unwatch takes the attempt out of its list, if it is in one.
func (a *attempt) unwatch() {
	w := a.watchedIn
	if w == nil {
		return
	}
	if a.earlier == nil {
		w.first = a.later
	} else {
		a.earlier.later = a.later
	}
	if a.later == nil {
		w.last = a.earlier
	} else {
		a.later.earlier = a.earlier
	}
	a.watchedIn, a.earlier, a.later = nil, nil, nil
}
