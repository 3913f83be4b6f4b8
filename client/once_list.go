package client

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// Run is the last run of a name that was given to [Client.Once].
type Run struct {
	Name  string `json:"name"`
	Fence int    `json:"fence"`
	// State is "succeeded", "failed" or "released" if the run's end is recorded. Otherwise it is
	// "in progress", or "unfinished" if the name has been sealed.
	State string `json:"state"`
	// Owner says who claimed a run that is open, for people to read.
	Owner string `json:"owner,omitempty"`
	// At is when an open run was claimed, and when any other ended, by a node's clock.
	At time.Time `json:"at"`
	// Renewed is when the owner of an open run last renewed its claim, if it has.
	Renewed time.Time `json:"renewed,omitzero"`
}

const runUnfinished = "unfinished"

var runStates = map[recordKind]string{claimRecord: "in progress", resultRecord: "succeeded", failureRecord: "failed", releaseRecord: "released"}

// Open reports whether the run was claimed, and no end of it is recorded.
func (r Run) Open() bool { return r.State == runStates[claimRecord] || r.State == runUnfinished }

var onceSlotName = regexp.MustCompile(`^(.+)/once/(0|[1-9][0-9]{0,8})$`)

// listedRun is what one record says. That is its name's last run unless a later slot is decided.
type listedRun struct {
	Run
	slot   int
	record record
}

// ListRuns returns the last run of some of the names under the query's prefix, and the cursor of the next page,
// which is empty on the last. It pages and fails as [Client.ListPage] does.
//
// The pages have every name whose log did not grow meanwhile. An open run is checked by fresh reads, so it was
// still open when its page was asked for. A name may be missing if its log grew, and come twice then or after a restore.
func (c *Client) ListRuns(ctx context.Context, q ListQuery) (runs []Run, next string, err error) {
	page, err := c.ListPage(ctx, q)
	if err != nil {
		return nil, "", err
	}
	var unsure, renewals []listedRun
	for _, d := range page.Decisions {
		switch run, ok := runIn(d); {
		case !ok:
		case run.record.isFinal():
			runs = append(runs, run.Run)
		case run.record.age() != 0:
			renewals = append(renewals, run)
		default:
			unsure = append(unsure, run)
		}
	}
	orphans, err := c.afterGaps(ctx, renewals)
	if err != nil {
		return nil, "", err
	}
	unsure = append(unsure, orphans...)
	// Most claims are followed by their result, so one read rules them out.
	for ahead := 1; len(unsure) > 0; ahead = onceLookahead {
		var last []Run
		if last, unsure, err = c.readAhead(ctx, unsure, ahead); err != nil {
			return nil, "", err
		}
		runs = append(runs, last...)
	}
	return runs, page.Next, nil
}

// runIn reads a decision as a record of Once.
func runIn(d Listed) (run listedRun, ok bool) {
	m := onceSlotName.FindStringSubmatch(d.Slot)
	if m == nil || len(m[1]) > maxOnceName {
		return run, false
	}
	n, _ := strconv.Atoi(m[2]) // it has nine digits at most
	r, ok := decodeRecord(d.Value, n, record{layout1: true})
	run = listedRun{Run{Name: m[1], Fence: r.fence, State: runStates[r.kind], At: d.At.Add(-r.age())}, n, r}
	if r.kind == claimRecord {
		run.Owner = string(r.body)
	}
	if r.age() != 0 {
		run.Renewed = d.At
	}
	return run, ok
}

// afterGaps returns the renewals that follow a gap, such as a restore leaves. Any other is found from its run's first claim.
func (c *Client) afterGaps(ctx context.Context, renewals []listedRun) (orphans []listedRun, _ error) {
	var slots []string
	for _, run := range renewals {
		slots = append(slots, onceSlot(run.Name, run.slot-1))
	}
	for i, answer := range c.ReadMany(ctx, slots) {
		if errors.Is(answer.Err, ErrUndecided) || isGone(answer.Err) {
			orphans = append(orphans, renewals[i])
		} else if answer.Err != nil {
			return nil, answer.Err
		}
	}
	return orphans, nil
}

// readAhead reads so many slots after each run's. It drops the runs that have a successor, and returns those that are
// the last of their names, and those that need more reads.
func (c *Client) readAhead(ctx context.Context, runs []listedRun, ahead int) (last []Run, unsure []listedRun, _ error) {
	var slots []string
	for _, run := range runs {
		for i := range ahead {
			slots = append(slots, onceSlot(run.Name, run.slot+1+i))
		}
	}
	for answers := range slices.Chunk(c.ReadMany(ctx, slots), ahead) {
		run := runs[0]
		switch superseded, err := run.follow(answers); {
		case err != nil:
			return nil, nil, err
		case superseded:
		case ahead < onceLookahead || answers[ahead-1].Err == nil:
			unsure = append(unsure, run)
		default:
			last = append(last, run.Run)
		}
		runs = runs[1:]
	}
	return last, unsure, nil
}

// follow takes in the reads of the slots after the run's, and reports whether one may hold anything but a renewal.
func (run *listedRun) follow(answers []Answer) (superseded bool, _ error) {
	first := run.slot + 1
	for i, answer := range answers {
		switch n, err := first+i, answer.Err; {
		case err == nil:
			r, _ := decodeRecord(answer.Value, n, record{})
			if r.kind != claimRecord || r.fence != run.Fence {
				return true, nil
			}
			run.slot, run.Renewed = n, run.At.Add(r.age())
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
