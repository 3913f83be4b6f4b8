package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Run is a run of a name that was given to [Client.Once]. It is the name's last, unless it was taken over.
type Run struct {
	Name  string `json:"name"`
	Fence int    `json:"fence"`
	// State is "succeeded", "result lost", "failed" or "released" if the run's end is recorded. Otherwise it is
	// "in progress", or "unfinished" if the name has been sealed. It is "taken over" if later runs followed, of
	// which the last did nothing: the name has no result, and yet this run may have taken effect.
	State string `json:"state"`
	// Owner says who claimed a run that is open, for people to read.
	Owner string `json:"owner,omitempty"`
	// At is when an open run was claimed, and when any other ended, by a node's clock.
	At time.Time `json:"at"`
	// Renewed is when the owner of an open run last renewed its claim, if it has.
	Renewed time.Time `json:"renewed,omitzero"`
}

const (
	runUnfinished = "unfinished"
	runTakenOver  = "taken over"
)

// Open reports whether the run was claimed, and no end of it is recorded.
func (r Run) Open() bool {
	return r.State == string(stream.OnceInProgress) || r.State == runUnfinished || r.TakenOver()
}

// TakenOver reports whether the run is not the last of its name.
func (r Run) TakenOver() bool { return r.State == runTakenOver }

// listedRun is what one record says. That is its name's last run unless a later slot is decided.
type listedRun struct {
	Run
	slot   int
	record once.Record

	withdrawn bool // its caller has left, so the claim may be void
}

// ListRuns returns the last run of some of the names under the query's prefix, and the cursor of the next page,
// which is empty on the last. It pages and fails as [Client.ListPage] does. If a name's last run was released,
// the earlier ones whose end is not recorded are listed too, not always on the same page.
//
// The pages have every name whose log did not grow meanwhile. An open run is checked by fresh reads, so it was
// still open when its page was asked for. A name may be missing if its log grew, and come twice then or after a restore.
func (c *Client) ListRuns(ctx context.Context, q ListQuery) (runs []Run, next string, err error) {
	page, err := c.ListPage(ctx, q)
	if err != nil {
		return nil, "", err
	}
	var unsure, mayBeRenewals []listedRun
	for _, d := range page.Decisions {
		switch run, ok := runIn(d); {
		case !ok:
		case run.record.Kind.IsFinal():
			runs = append(runs, run.Run)
		case !run.Renewed.IsZero():
			mayBeRenewals = append(mayBeRenewals, run)
		default:
			unsure = append(unsure, run)
		}
	}
	first, err := c.withoutRenewals(ctx, mayBeRenewals)
	if err != nil {
		return nil, "", err
	}
	unsure = append(unsure, first...)
	// Most claims are followed by their result, so one read rules them out.
	for ahead := 1; len(unsure) > 0; ahead = once.Lookahead {
		var last []listedRun
		if last, unsure, err = c.readAhead(ctx, unsure, ahead); err != nil {
			return nil, "", err
		}
		if err := c.noteWithdrawals(ctx, last); err != nil {
			return nil, "", err
		}
		for _, run := range last {
			if moot, err := c.isMoot(ctx, &run); err != nil {
				return nil, "", err
			} else if !moot {
				runs = append(runs, run.Run)
			}
		}
	}
	return runs, page.Next, nil
}

// runIn reads a decision as a record of Once.
func runIn(d Listed) (run listedRun, ok bool) {
	name, n, ok := once.CutSlot(d.Slot)
	if !ok {
		return run, false
	}
	r, ok := once.Decode(string(d.Value), n, once.Record{Layout1: true})
	run = listedRun{Run{Name: name, Fence: r.Fence, State: string(stream.OnceStates[r.Kind]), At: d.At}, n, r, false}
	if r.Kind == once.Claim {
		run.Owner = r.Owner().String()
	}
	if n > 0 && ageOf(r) != 0 {
		run.At, run.Renewed = d.At.Add(-ageOf(r)), d.At
	}
	return run, ok
}

// ageOf returns how long after its run's first claim a renewal by a client of 0.3.0 was sent, and zero for any other record.
func ageOf(r once.Record) time.Duration {
	claimed, _ := time.Parse(time.RFC3339, r.Owner().Claimed)
	sent, err := time.Parse(time.RFC3339, r.Owner().Sent)
	if err != nil || r.Kind != once.Claim {
		return 0
	}
	return sent.Sub(claimed)
}

// withoutRenewals drops the claims that follow a claim of their own run, since each run is found from its first. A claim's
// times cannot tell: in a first claim by the packages of 0.2.0, the two may differ too.
func (c *Client) withoutRenewals(ctx context.Context, claims []listedRun) (first []listedRun, _ error) {
	var slots []string
	for _, run := range claims {
		slots = append(slots, once.Slot(run.Name, run.slot-1))
	}
	for i, answer := range c.ReadMany(ctx, slots) {
		run := claims[i]
		switch before, _ := once.Decode(string(answer.Value), run.slot-1, once.Record{}); {
		case errors.Is(answer.Err, ErrUndecided) || errors.Is(answer.Err, ErrSealed) || errors.Is(answer.Err, ErrRetired): // a gap, such as a restore leaves
		case answer.Err != nil:
			return nil, answer.Err
		case run.isClaimedBy(before):
			continue
		default:
			run.At, run.Renewed = run.Renewed, time.Time{}
		}
		first = append(first, run)
	}
	return first, nil
}

func (run *listedRun) isClaimedBy(r once.Record) bool {
	return r.Kind == once.Claim && r.Fence == run.Fence
}

// noteWithdrawals marks the runs in progress whose calls have been withdrawn. Only a look tells whether that makes a claim void.
func (c *Client) noteWithdrawals(ctx context.Context, runs []listedRun) error {
	var slots []string
	var open []*listedRun
	for i, run := range runs {
		if call := run.record.Owner().Call; run.State == string(stream.OnceInProgress) && call != "" {
			slots, open = append(slots, run.Name+"/once/w-"+call), append(open, &runs[i])
		}
	}
	for i, answer := range c.ReadMany(ctx, slots) {
		if errors.Is(answer.Err, ErrUnavailable) {
			return answer.Err
		}
		open[i].withdrawn = answer.Err == nil
	}
	return nil
}

// isMoot reports whether Once finds a result or a failure before it comes to the run. A restore copies
// one into the first long gap of a name's log, and may leave the last claim with nothing after it.
// A run that was taken over is moot unless the log ends with a release. It also notes the last beat of the run's owner, and that a void claim is released.
func (c *Client) isMoot(ctx context.Context, run *listedRun) (bool, error) {
	if run.slot < once.Lookahead && !run.TakenOver() && !run.withdrawn && run.record.Owner().Heartbeat == "" {
		return false, nil
	}
	now, err := c.RelayOnce(ctx, stream.OnceCall{Op: stream.OnceLook, Name: run.Name})
	switch {
	case errors.Is(err, ErrUnavailable):
		return false, err
	case run.TakenOver(): // a sealed name is unfinished for the first such run, or for a later one that is still open
		return now.State != stream.OnceReleased && (now.State != stream.OnceUnfinished || now.Fence > run.Fence), nil
	case run.withdrawn && now.Fence == run.Fence && now.State == stream.OnceReleased:
		run.State, run.Owner = string(now.State), ""
	case now.Fence == run.Fence && !now.Renewed.IsZero():
		run.Renewed = now.Renewed
	}
	return isFinal(now.State), nil // after any other error Once gives no outcome either
}

// readAhead reads so many slots after each run's. It drops the records that a later one tells more of, and returns the runs that are
// the last of their names or were taken over, and those that need more reads.
func (c *Client) readAhead(ctx context.Context, runs []listedRun, ahead int) (last, unsure []listedRun, _ error) {
	var slots []string
	for _, run := range runs {
		for i := range ahead {
			slots = append(slots, once.Slot(run.Name, run.slot+1+i))
		}
	}
	for answers := range slices.Chunk(c.ReadMany(ctx, slots), ahead) {
		run := runs[0]
		switch superseded, err := run.follow(answers); {
		case err != nil:
			return nil, nil, err
		case run.TakenOver():
			last = append(last, run)
		case superseded:
		case ahead < once.Lookahead || run.slot > runs[0].slot:
			unsure = append(unsure, run)
		default:
			last = append(last, run)
		}
		runs = runs[1:]
	}
	return last, unsure, nil
}

// follow takes in the reads of the slots after the run's, and reports whether one holds a record that is no renewal.
func (run *listedRun) follow(answers []Answer) (superseded bool, _ error) {
	first := run.slot + 1
	for i, answer := range answers {
		switch n, err := first+i, answer.Err; {
		case err == nil:
			r, ok := once.Decode(string(answer.Value), n, once.Record{Layout1: true})
			if !ok { // it ends no run, and is not listed itself
				continue
			} else if !run.isClaimedBy(r) {
				if run.Open() && r.Fence > run.Fence && !r.Kind.IsFinal() {
					run.State = runTakenOver
				}
				return true, nil
			}
			run.slot, run.Renewed = n, run.At.Add(ageOf(r))
		case errors.Is(err, ErrRetired):
			return true, nil
		case errors.Is(err, ErrSealed):
			if n == run.slot+1 && run.Open() {
				run.State = runUnfinished
			}
		case !errors.Is(err, ErrUndecided):
			return false, err
		}
	}
	return false, nil
}
