package client

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"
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

var runStates = map[recordKind]string{claimRecord: "in progress", resultRecord: "succeeded", doneRecord: "result lost", failureRecord: "failed", releaseRecord: "released"}

// Open reports whether the run was claimed, and no end of it is recorded.
func (r Run) Open() bool {
	return r.State == runStates[claimRecord] || r.State == runUnfinished || r.TakenOver()
}

// TakenOver reports whether the run is not the last of its name.
func (r Run) TakenOver() bool { return r.State == runTakenOver }

var onceSlotName = regexp.MustCompile(`^(.+)/once/(0|[1-9][0-9]{0,8})$`)

// listedRun is what one record says. That is its name's last run unless a later slot is decided.
type listedRun struct {
	Run
	slot   int
	record record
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
		case run.record.isFinal():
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
	for ahead := 1; len(unsure) > 0; ahead = onceLookahead {
		var last []listedRun
		if last, unsure, err = c.readAhead(ctx, unsure, ahead); err != nil {
			return nil, "", err
		}
		for _, run := range last {
			if moot, err := c.isMoot(ctx, run); err != nil {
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
	m := onceSlotName.FindStringSubmatch(d.Slot)
	if m == nil || len(m[1]) > maxOnceName {
		return run, false
	}
	n, _ := strconv.Atoi(m[2]) // it has nine digits at most
	r, ok := decodeRecord(d.Value, n, record{layout1: true})
	run = listedRun{Run{Name: m[1], Fence: r.fence, State: runStates[r.kind], At: d.At}, n, r}
	if r.kind == claimRecord {
		run.Owner = string(r.body)
	}
	if n > 0 && r.age() != 0 {
		run.At, run.Renewed = d.At.Add(-r.age()), d.At
	}
	return run, ok
}

// withoutRenewals drops the claims that follow a claim of their own run, since each run is found from its first. A claim's
// times cannot tell: in a first claim by the packages of 0.2.0, the two may differ too.
func (c *Client) withoutRenewals(ctx context.Context, claims []listedRun) (first []listedRun, _ error) {
	var slots []string
	for _, run := range claims {
		slots = append(slots, onceSlot(run.Name, run.slot-1))
	}
	for i, answer := range c.ReadMany(ctx, slots) {
		run := claims[i]
		switch before, _ := decodeRecord(answer.Value, run.slot-1, record{}); {
		case errors.Is(answer.Err, ErrUndecided) || isGone(answer.Err): // a gap, such as a restore leaves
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

func (run *listedRun) isClaimedBy(r record) bool {
	return r.kind == claimRecord && r.fence == run.Fence
}

// isMoot reports whether Once finds a result or a failure before it comes to the run. A restore copies
// one into the first long gap of a name's log, and may leave the last claim with nothing after it.
// A run that was taken over is moot unless the log ends with a release.
func (c *Client) isMoot(ctx context.Context, run listedRun) (bool, error) {
	if run.slot < onceLookahead && !run.TakenOver() {
		return false, nil
	}
	o := &once{client: c, name: run.Name, digest: run.record.digest}
	if err := o.readToEnd(ctx); errors.Is(err, ErrUnavailable) {
		return false, err
	}
	if run.TakenOver() {
		return o.last.kind != releaseRecord, nil
	}
	return o.last.isFinal(), nil // after any other error Once gives no outcome either
}

// readAhead reads so many slots after each run's. It drops the records that a later one tells more of, and returns the runs that are
// the last of their names or were taken over, and those that need more reads.
func (c *Client) readAhead(ctx context.Context, runs []listedRun, ahead int) (last, unsure []listedRun, _ error) {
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
		case run.TakenOver():
			last = append(last, run)
		case superseded:
		case ahead < onceLookahead || run.slot > runs[0].slot:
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
			r, ok := decodeRecord(answer.Value, n, record{layout1: true})
			if !ok { // it ends no run, and is not listed itself
				continue
			} else if !run.isClaimedBy(r) {
				if run.Open() && r.fence > run.Fence && !r.isFinal() {
					run.State = runTakenOver
				}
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
