package admin

import "context"

// Lookahead steps through the pages of one group after another, and fetches the first pages of later groups meanwhile.
// A prefix with few slots would otherwise cost a round trip for each group, one after the other.
type Lookahead[P any] struct {
	Groups int
	// Fetch returns the page of a group that follows a slot. It is called on several goroutines at once.
	Fetch func(ctx context.Context, group uint32, after string) (P, error)

	begun []chan fetched[P] // the first pages of the groups that follow the one last asked for
}

type fetched[P any] struct {
	page P
	err  error
}

// Page returns what Fetch would, and has the first pages of so many further groups under way, for as long as ctx lasts.
// Each call must be for a later page of the same group as the last, or for the first page of the next.
func (l *Lookahead[P]) Page(ctx context.Context, group uint32, after string, further int) (P, error) {
	var own chan fetched[P]
	if after == "" && len(l.begun) > 0 {
		own, l.begun = l.begun[0], l.begun[1:]
	}
	for next := int(group) + 1 + len(l.begun); len(l.begun) < further && next < l.Groups; next++ {
		done := make(chan fetched[P], 1)
		l.begun = append(l.begun, done)
		go func() {
			page, err := l.Fetch(ctx, uint32(next), "")
			done <- fetched[P]{page, err}
		}()
	}
	if own == nil {
		return l.Fetch(ctx, group, after)
	}
	got := <-own
	return got.page, got.err
}
