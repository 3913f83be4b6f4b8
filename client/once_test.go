package client_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/verdict-project/verdict/client"
)

var request = []byte("charge 10 EUR")

// numbered is an action whose result names its run.
func numbered(_ context.Context, fence int) ([]byte, error) {
	return []byte("run " + strconv.Itoa(fence)), nil
}

func endingWith(err error) client.Action {
	return func(context.Context, int) ([]byte, error) { return nil, err }
}

func mustNotRun(t *testing.T) client.Action {
	return func(context.Context, int) ([]byte, error) {
		t.Error("the action ran")
		return nil, nil
	}
}

// expectRun returns a check that a call gave the result of the numbered action.
func expectRun(t *testing.T, fence int, ran bool) func(client.Result, error) {
	return func(got client.Result, err error) {
		t.Helper()
		if err != nil || string(got.Value) != "run "+strconv.Itoa(fence) || got.Fence != fence || got.Ran != ran {
			t.Errorf("got %q with fence %d, ran %t, error %v; want run %d, ran %t", got.Value, got.Fence, got.Ran, err, fence, ran)
		}
	}
}

// inProgress asks with ever longer deadlines until it learns which run the name waits for.
func inProgress(t *testing.T, c *client.Client, name string) *client.InProgressError {
	t.Helper()
	var err error
	for limit := 50 * time.Millisecond; limit < patience; limit *= 2 {
		_, err = c.Once(within(t, limit), name, request, mustNotRun(t))
		if running, ok := errors.AsType[*client.InProgressError](err); ok {
			return running
		} else if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	t.Fatalf("got the error %v, want a run in progress", err)
	return nil
}

func TestOfManyCallersOneRunsTheActionAndAllGetItsResult(t *testing.T) {
	t.Parallel()
	name := freshSlot()
	var runs, owners atomic.Int32
	var callers sync.WaitGroup
	for range 20 {
		c := connect(t, endpoints)
		callers.Go(func() {
			got, err := c.Once(within(t, patience), name, request, func(ctx context.Context, fence int) ([]byte, error) {
				runs.Add(1)
				return numbered(ctx, fence)
			})
			if expectRun(t, 1, got.Ran)(got, err); got.Ran {
				owners.Add(1)
			}
		})
	}
	if callers.Wait(); runs.Load() != 1 || owners.Load() != 1 {
		t.Errorf("the action ran %d times, and %d callers say that they ran it", runs.Load(), owners.Load())
	}
}

func TestOnceWritesTheLayoutThatOtherLanguagesRead(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(t, endpoints), within(t, patience), freshSlot()
	expectRun(t, 1, true)(c.Once(ctx, name, []byte("abc"), numbered))
	claim, _ := c.Read(ctx, name+"/once/0")
	result, _ := c.Read(ctx, name+"/once/1")
	const digest = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
	if !strings.HasPrefix(string(claim), "once/2 claim "+digest+" 1\n") || string(result) != "once/2 result "+digest+" 1\nrun 1" {
		t.Errorf("the slots hold %q and %q", claim, result)
	}
}

func TestAFailureIsReplayed(t *testing.T) {
	t.Parallel()
	c, ctx, declined := connect(t, endpoints), within(t, patience), errors.New("declined")
	for want, action := range map[string]client.Action{
		"declined": func(context.Context, int) ([]byte, error) { return nil, client.FinalFailure(declined) },
		"éé": func(context.Context, int) ([]byte, error) {
			return nil, client.FinalFailure(errors.New(strings.Repeat("é", 1<<16)))
		},
		"no reason": endingWith(client.FinalFailure(nil)),
	} {
		name := freshSlot()
		_, first := c.Once(ctx, name, request, action)
		_, second := c.Once(ctx, name, request, mustNotRun(t))
		_, third := c.TakeOver(ctx, name, request, 1, mustNotRun(t))
		for _, err := range []error{first, second, third} {
			if failed, ok := errors.AsType[*client.FailedError](err); !ok || !strings.Contains(failed.Message, want) || err.Error() != first.Error() {
				t.Errorf("got the error %.80v, want the failure %q", err, want)
			}
		}
		if want == "declined" && !errors.Is(first, declined) {
			t.Errorf("the owner's error %v does not wrap its action's", first)
		}
	}
}

func TestOnceRefusesAnotherRequestARunThatNeverWasAndForeignSlots(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(t, endpoints), within(t, patience), freshSlot()
	refused := func(want error) func(client.Result, error) {
		return func(_ client.Result, err error) {
			if t.Helper(); !errors.Is(err, want) {
				t.Errorf("got the error %v, want %v", err, want)
			}
		}
	}
	refused(client.ErrInvalid)(c.TakeOver(ctx, name, request, 1, mustNotRun(t)))
	refused(client.ErrInvalid)(c.Once(ctx, name, request, nil))
	expectRun(t, 1, true)(c.Once(ctx, name, request, numbered))
	expectRun(t, 1, false)(c.Once(ctx, name, request, nil))
	refused(client.ErrMismatch)(c.Once(ctx, name, []byte("charge 99 EUR"), mustNotRun(t)))
	refused(client.ErrMismatch)(c.TakeOver(ctx, name, nil, 1, mustNotRun(t)))
	for _, fence := range []int{0, 2, 3} {
		refused(client.ErrInvalid)(c.TakeOver(ctx, name, request, fence, mustNotRun(t)))
	}
	refused(client.ErrInvalid)(c.Once(ctx, strings.Repeat("x", 481), request, mustNotRun(t)))
	mustWin(t, c, name+"/other/once/0")
	refused(client.ErrInvalid)(c.Once(ctx, name+"/other", request, mustNotRun(t)))
}

func TestAnAbandonedOrInterruptedRunRecordsNothingButAFinishedOneOutlivesItsCaller(t *testing.T) {
	t.Parallel()
	c, name := connect(t, endpoints), freshSlot()
	_, abandoned := c.Once(within(t, patience), name, request, func(context.Context, int) ([]byte, error) {
		return nil, fmt.Errorf("the bank did not answer: %w", client.ErrAbandoned)
	})
	ctx, leave := context.WithCancel(within(t, patience))
	_, interrupted := c.TakeOver(ctx, name, request, inProgress(t, c, name).Fence, func(ctx context.Context, _ int) ([]byte, error) {
		leave()
		return nil, ctx.Err()
	})
	if !errors.Is(abandoned, client.ErrAbandoned) || !errors.Is(interrupted, client.ErrAbandoned) {
		t.Errorf("the runs ended with %v and %v", abandoned, interrupted)
	}
	// A caller in a hurry may give up before it has followed the claims to the last.
	if err := eventually(func() error {
		if running := inProgress(t, c, name); running.Fence != 2 {
			return running
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	ctx, leave = context.WithCancel(within(t, patience))
	expectRun(t, 3, true)(c.TakeOver(ctx, name, request, 2, func(ctx context.Context, fence int) ([]byte, error) {
		leave()
		return numbered(ctx, fence)
	}))
}

// late is a context whose deadline has passed, and whose timer has not yet fired.
type late struct {
	context.Context
	passed atomic.Bool
}

func (l *late) Deadline() (time.Time, bool) {
	if l.passed.Load() {
		return time.Now(), true
	}
	return l.Context.Deadline()
}

func TestAnActionThatDeclaresNothingRecordsNothing(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints)
	declared := client.FinalFailure(errors.New("declined"))
	nested := func(err error) func(*late) error {
		return func(ctx *late) error {
			_, err := c.Once(ctx, freshSlot(), request, endingWith(err))
			return err
		}
	}
	for way, end := range map[string]func(*late) error{
		"the caller's deadline": func(ctx *late) error { ctx.passed.Store(true); return io.ErrUnexpectedEOF },
		"a deadline of its own": func(*late) error { return fmt.Errorf("paying: %v", context.DeadlineExceeded) },
		"a deadline in gRPC":    func(*late) error { return status.Error(codes.DeadlineExceeded, "") },
		"a closing client":      func(*late) error { return client.ErrUnavailable },
		"a run within the run":  func(*late) error { return &client.InProgressError{Fence: 7} },
		"a reply that was cut":  func(*late) error { return io.ErrUnexpectedEOF },
		"the bare cause of a context": func(ctx *late) error {
			own, giveUp := context.WithCancelCause(ctx)
			giveUp(errors.New("the bank is slow"))
			return context.Cause(own)
		},
		"a request that another step's failure cancelled": func(*late) error { return &url.Error{Op: "Post", Err: declared} },
		"a failure among other errors":                    func(*late) error { return errors.Join(declared, io.EOF) },
		"the failure of a nested call":                    nested(declared),
		"the release of a nested call":                    nested(client.NothingHappened(io.EOF)),
	} {
		ctx, name := &late{Context: within(t, patience)}, freshSlot()
		_, err := c.Once(ctx, name, request, func(context.Context, int) ([]byte, error) { return make([]byte, 65001), end(ctx) })
		if _, other := errors.AsType[*client.InProgressError](err); !errors.Is(err, client.ErrAbandoned) || errors.Is(err, client.ErrUnavailable) || other {
			t.Errorf("%s: got the error %v, want only an abandoned run", way, err)
		}
		if recorded, err := c.Read(within(t, patience), name+"/once/1"); !errors.Is(err, client.ErrUndecided) {
			t.Errorf("%s: recorded %q, with the error %v", way, recorded, err)
		}
		if running := inProgress(t, c, name); running.Fence != 1 { // and does not run the action again
			t.Errorf("%s: a second call waits for run %d", way, running.Fence)
		}
	}
}

func TestAResultThatIsTooLargeEndsItsRun(t *testing.T) {
	t.Parallel()
	c, name, runs := connect(t, endpoints), freshSlot(), 0
	for range 2 {
		_, err := c.Once(within(t, patience), name, request, func(context.Context, int) ([]byte, error) {
			runs++
			return make([]byte, 65001), nil
		}, client.TakeOverAfter(time.Second))
		if lost, ok := errors.AsType[*client.ResultLostError](err); !ok || !strings.Contains(lost.Message, "too large") || !errors.Is(err, client.ErrAbandoned) || runs != 1 {
			t.Fatalf("got the error %v after %d runs, want a result that is too large after one", err, runs)
		}
	}
	var listed []client.Run
	for q, more := (client.ListQuery{Prefix: name + "/"}), true; more; more = q.Cursor != "" { // a slow page ends early
		page, next, err := c.ListRuns(within(t, patience), q)
		if err != nil {
			t.Fatal(err)
		}
		listed, q.Cursor = append(listed, page...), next
	}
	if len(listed) != 1 || listed[0].State != "result lost" {
		t.Errorf("listed %v", listed)
	}
}

func TestAPanicRecordsNothing(t *testing.T) {
	t.Parallel()
	c, name := connect(t, endpoints), freshSlot()
	defer func() {
		if recover() == nil || inProgress(t, c, name).Fence != 1 {
			t.Error("the panic did not reach the caller, or run 1 is not in progress")
		}
	}()
	_, _ = c.Once(within(t, patience), name, request, func(context.Context, int) ([]byte, error) { panic(client.FinalFailure(io.EOF)) })
}

func TestEachReleaseLetsOneMoreCallerRun(t *testing.T) {
	t.Parallel()
	const releases = 19 // which fill more slots than one read of a name covers
	c, name := connect(t, endpoints), freshSlot()
	var runs, released atomic.Int64
	var callers sync.WaitGroup
	for range releases + 5 {
		callers.Go(func() {
			got, err := c.Once(within(t, patience), name, request, func(ctx context.Context, fence int) ([]byte, error) {
				if run := runs.Add(1); int(run) != fence {
					t.Errorf("run %d has the fence %d", run, fence)
				}
				if fence <= releases {
					return nil, client.NothingHappened(io.EOF)
				}
				return numbered(ctx, fence)
			})
			if errors.As(err, new(*client.ReleasedError)) && errors.Is(err, io.EOF) {
				released.Add(1)
			} else {
				expectRun(t, releases+1, got.Ran)(got, err)
			}
		})
	}
	if callers.Wait(); runs.Load() != releases+1 || released.Load() != releases {
		t.Errorf("the action ran %d times, and %d callers were told of a release", runs.Load(), released.Load())
	}
	expectRun(t, releases+1, false)(c.Once(within(t, patience), name, request, mustNotRun(t)))
}

// ErrUnavailable says that nothing has run, so a caller may go on to pay some other way.
func TestASupersededOwnerThatCannotWaitIsNotToldThatNothingRan(t *testing.T) {
	t.Parallel()
	c, name := connect(t, endpoints), freshSlot()
	ctx, leave := context.WithCancel(within(t, patience))
	defer leave()
	_, err := c.Once(ctx, name, request, func(context.Context, int) ([]byte, error) {
		_, _ = c.TakeOver(ctx, name, request, 1, func(context.Context, int) ([]byte, error) { return nil, client.ErrAbandoned })
		leave()
		return []byte("paid"), nil
	})
	running, ok := errors.AsType[*client.InProgressError](err)
	if !ok || running.Fence != 2 || !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("got the error %v; want run 2 in progress, the context's error, and no ErrUnavailable", err)
	}
}

// The owner wakes while its successor still runs, and is fenced off. Its failure must not become the answer.
func TestASupersededOwnerGetsItsSuccessorsResult(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(t, endpoints), within(t, patience), freshSlot()
	superseded, fencedOff := make(chan struct{}), make(chan struct{})
	var successor sync.WaitGroup
	defer successor.Wait()
	expectRun(t, 2, false)(c.Once(ctx, name, request, func(context.Context, int) ([]byte, error) {
		successor.Go(func() {
			expectRun(t, 2, true)(c.TakeOver(ctx, name, request, 1, func(ctx context.Context, fence int) ([]byte, error) {
				close(superseded)
				<-fencedOff
				return numbered(ctx, fence)
			}))
		})
		<-superseded
		defer close(fencedOff)
		return nil, client.FinalFailure(errors.New("stale fencing number"))
	}))
}

func TestOwnersAndTakeoversThatRaceAgreeOnTheLastRun(t *testing.T) {
	t.Parallel()
	c, ctx := connect(t, endpoints), within(t, patience)
	for range 50 {
		name := freshSlot()
		var mu sync.Mutex
		var runs []int
		var results []client.Result
		var callers sync.WaitGroup
		note := func(got client.Result, err error) {
			mu.Lock()
			defer mu.Unlock()
			expectRun(t, got.Fence, got.Ran)(got, err)
			results = append(results, got)
		}
		var action client.Action
		action = func(ctx context.Context, fence int) ([]byte, error) {
			mu.Lock()
			runs = append(runs, fence)
			mu.Unlock()
			for i := 0; i < 2 && fence < 4; i++ {
				callers.Go(func() { note(c.TakeOver(ctx, name, request, fence, action)) })
			}
			_, _ = c.Read(ctx, name) // as long as a takeover's first step, so that either may win
			return numbered(ctx, fence)
		}
		note(c.Once(ctx, name, request, action))
		callers.Wait()
		for _, got := range results {
			if got.Fence != len(runs) || runs[len(runs)-1] != len(runs) {
				t.Fatalf("the runs were %v, and a caller got the result of %d", runs, got.Fence)
			}
		}
	}
}

const ownerVariable = "VERDICT_TEST_OWNER"

// beAnOwner is the process that the next test kills. It reports each step, and waits for leave to go on.
func beAnOwner(name string) {
	step := func(what string) {
		fmt.Println(what)
		_, _ = fmt.Scanln()
	}
	c, err := client.FromEnvironment()
	if err != nil {
		panic(err)
	}
	_, _ = c.Read(context.Background(), name) // connects
	step("claiming")
	_, _ = c.Once(context.Background(), name, request, func(ctx context.Context, fence int) ([]byte, error) {
		step("running")
		return numbered(ctx, fence)
	})
	step("done")
}

func TestAnOwnerMayBeKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	c := nodes.connect(t, []string{nodes.nodes[0].backdoor}, client.WithMaxConnections(0)) // which no gate holds up
	for _, story := range []struct {
		killed   string
		lastStep string
		then     direction // the owner goes on from that step, and this is lost
		record   string    // from when it proposes this
		takeover bool
		ran      bool // the next caller
	}{
		{"before its claim", "claiming", neither, "", false, true},
		{"with its claim lost", "claiming", toNode, "claim", false, true},
		{"with the answer to its claim lost", "claiming", toClient, "claim", true, true},
		{"in its action", "running", neither, "", true, true},
		{"with its result lost", "running", toNode, "result", true, true},
		{"with the answer to its result lost", "running", toClient, "result", false, false},
		{"at the end", "done", neither, "", false, false},
	} {
		t.Run(story.killed, func(t *testing.T) {
			ctx, name := within(t, patience), freshSlot()
			owner := exec.CommandContext(ctx, os.Args[0])
			owner.Env = append(os.Environ(), ownerVariable+"="+name, "VERDICT_CLUSTER="+c.Cluster(), "VERDICT_CA=", "VERDICT_CREDENTIAL=", "VERDICT_ENDPOINTS="+strings.Join(nodes.endpoints(), ","))
			goOn, _ := owner.StdinPipe()
			out, _ := owner.StdoutPipe()
			if err := owner.Start(); err != nil {
				t.Fatal(err)
			}
			for steps := bufio.NewScanner(out); steps.Scan() && steps.Text() != story.lastStep; {
				io.WriteString(goOn, "\n")
			}
			if story.then != neither {
				proposal := map[string]string{"claim": "POST", "result": "PUT"}[story.record] + " /v1/once/"
				for _, m := range nodes.nodes {
					m.change(func() { m.received = nil }) // earlier stories sent the same text
					m.loseFrom(proposal, story.then)
				}
				defer nodes.lose(neither)
				io.WriteString(goOn, "\n")
				nodes.awaitSent(t, proposal)
			}
			if story.then == toClient {
				if _, err := c.Wait(ctx, name+map[string]string{"claim": "/once/0", "result": "/once/1"}[story.record]); err != nil {
					t.Error(err)
				}
			}
			owner.Process.Kill()
			owner.Wait()

			fence := 1
			if story.takeover {
				running := inProgress(t, c, name)
				if !strings.Contains(running.Owner, strconv.Itoa(owner.Process.Pid)) {
					t.Errorf("the owner is given as %q", running.Owner)
				}
				fence = 2
				expectRun(t, fence, story.ran)(c.TakeOver(ctx, name, request, running.Fence, numbered))
			} else {
				expectRun(t, fence, story.ran)(c.Once(ctx, name, request, numbered))
			}
			expectRun(t, fence, false)(c.Once(ctx, name, request, mustNotRun(t)))
		})
	}
}

// lose has every gate drop what goes in the given directions.
func (c *cluster) lose(d direction) {
	for _, m := range c.nodes {
		m.lose(d)
	}
}

func (c *cluster) awaitSent(t *testing.T, text string) {
	err := eventually(func() error {
		for _, m := range c.nodes {
			if m.saw(text) {
				return nil
			}
		}
		return errors.New("no node was sent " + text)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestARunWhoseResultCannotBeRecordedSaysSo(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints)
	_, err := c.Once(within(t, patience), freshSlot(), request, func(ctx context.Context, fence int) ([]byte, error) {
		c.Close()
		return numbered(ctx, fence)
	})
	if lost, ok := errors.AsType[*client.NotRecordedError](err); !ok || string(lost.Value) != "run 1" || errors.Is(err, client.ErrUnavailable) {
		t.Errorf("got the error %v, want only a result that is not recorded", err)
	}
}

// An action may call Once for a step, and return that call's error.
func TestTheErrorOfAnActionsOwnCallDoesNotPassForThatOfOnce(t *testing.T) {
	t.Parallel()
	for _, recorded := range []bool{false, true} {
		c := connect(t, endpoints)
		_, err := c.Once(within(t, patience), freshSlot(), request, func(context.Context, int) ([]byte, error) {
			if !recorded {
				c.Close()
			}
			return nil, client.FinalFailure(errors.Join(&client.FailedError{Message: "declined", Fence: 7}, client.ErrMismatch, client.ErrDenied, client.ErrInvalid, io.EOF))
		})
		if failure, failed := errors.AsType[*client.FailedError](err); failed != recorded || failed && failure.Fence != 1 {
			t.Errorf("recorded is %v, and the error passes for the failure %+v", recorded, failure)
		}
		if errors.Is(err, client.ErrMismatch) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) || !errors.Is(err, io.EOF) {
			t.Errorf("recorded is %v, and the error says that nothing has run, or has lost its cause: %v", recorded, err)
		}
	}
}

func TestListRunsGivesTheLastRunOfEachName(t *testing.T) {
	t.Parallel()
	c, ctx, prefix := connect(t, endpoints), within(t, patience), freshSlot()+"/"
	const owner, renewal = "me at 2027-01-01T00:00:00Z", "me at 2027-01-01T00:00:00Z for 9000 ms from 2027-01-01T01:00:00Z"
	record := func(kind string, fence int, body string) string {
		return fmt.Sprintf("once/2 %s %x %d\n%s", kind, sha256.Sum256(request), fence, body)
	}
	claim, renewed := record("claim", 1, owner), record("claim", 1, renewal)
	long := append([]string{claim}, slices.Repeat([]string{renewed}, 40)...)
	var proposals []client.Proposal
	var want []string
	for name, log := range map[string][]string{
		"1 in progress":                   {claim},
		"1 in progress, renewed":          long,
		"1 in progress, renewed/no claim": {"", "", renewed, renewed},
		"2 in progress":                   {claim, renewed, record("claim", 2, owner)},
		"1 released":                      {claim, record("release", 1, "")},
		"2 failed":                        {claim, record("release", 1, ""), record("claim", 2, owner), record("failure", 2, "")},
		"1 succeeded":                     append(slices.Clone(long), record("result", 1, "")),
		"3 succeeded/after a gap":         {claim, "", "", record("result", 3, "")},
		"":                                {"no record"},

		"2 in progress/two times, after a release":  {claim, record("release", 1, ""), record("claim", 2, renewal)},
		"2 in progress/two times, after a takeover": {claim, renewed, record("claim", 2, renewal)},
		"2 released/after a takeover":               {claim, renewed, record("claim", 2, owner), record("release", 2, "")},
		"2 released/after a takeover and a gap":     {claim, "", "", record("release", 2, "")},
		"2 released/twice":                          {claim, record("release", 1, ""), record("claim", 2, owner), record("release", 2, "")},
		"2 succeeded/after a takeover":              {claim, record("claim", 2, owner), record("result", 2, "")},
		"1 in progress/two times":                   {renewed},
		"1 in progress/before another value":        {claim, "no record"},
		"1 succeeded/after renewals and a gap":      slices.Concat(long[:6], make([]string, 14), []string{record("result", 1, "")}),
		"1 succeeded/copied into a gap":             slices.Concat(make([]string, 15), []string{record("result", 1, ""), "", renewed}),
	} {
		for n, value := range log {
			if value != "" {
				proposals = append(proposals, client.Proposal{Slot: fmt.Sprint(prefix, name, "/once/", n), Value: []byte(value)})
			}
		}
		if name != "" {
			want = append(want, prefix+name)
		}
	}
	for _, answer := range c.ProposeMany(ctx, proposals) {
		if answer.Err != nil {
			t.Fatal(answer.Err)
		}
	}
	var got, takenOver []string
	for q, more := (client.ListQuery{Prefix: prefix, Limit: 30}), true; more; more = q.Cursor != "" {
		runs, next, err := c.ListRuns(ctx, q)
		if q.Cursor = next; err != nil {
			t.Fatal(err)
		}
		for _, run := range runs {
			summary := fmt.Sprint(run.Fence, " ", run.State)
			if summary == "1 taken over" && run.Open() && run.Owner == owner {
				takenOver = append(takenOver, strings.TrimPrefix(run.Name, prefix))
				continue
			}
			if run.Renewed.Sub(run.At) == time.Hour {
				summary += ", renewed"
			}
			if got = append(got, run.Name); !strings.HasPrefix(run.Name+"/", prefix+summary+"/") || run.Open() != strings.HasPrefix(run.Owner, owner) {
				t.Errorf("got %+v", run)
			}
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("got the names %q, want %q", got, want)
	}
	if slices.Sort(takenOver); !slices.Equal(takenOver, []string{"2 released/after a takeover", "2 released/after a takeover and a gap"}) {
		t.Errorf("the first runs of %q are open", takenOver)
	}
}
