package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
)

// lease is long enough for a busy machine.
const lease = 3 * time.Second

func TestOneHeartbeatKeepsManyClaimsBeyondTheirContextsAndPastAFrozenNode(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	owner, rival := nodes.connect(t, nodes.endpoints()), nodes.connect(t, []string{nodes.nodes[0].backdoor}, client.WithMaxConnections(0))
	var claimed, calls sync.WaitGroup
	var names []string
	finish := make(chan struct{})
	for range 30 {
		name := freshSlot()
		names = append(names, name)
		claimed.Add(1)
		calls.Go(func() {
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			expectRun(t, 1, true)(owner.Once(ctx, name, request, func(ctx context.Context, fence int) ([]byte, error) {
				leave()
				claimed.Done()
				calls.Go(func() {
					expectRun(t, 1, false)(rival.Once(within(t, patience), name, request, mustNotRun(t), client.TakeOverAfter(100*time.Millisecond)))
				})
				<-finish
				return numbered(ctx, fence)
			}, client.WithLease(lease)))
		})
	}
	claimed.Wait()
	beats := func() (sum int) {
		for _, m := range nodes.nodes {
			sum += m.count("POST /v1/heartbeats/")
		}
		return sum
	}
	began := time.Now()
	for _, m := range nodes.nodes { // so it meets the one that the heartbeat uses
		m.hold(toNode)
		time.Sleep(lease * 2 / 3)
		m.hold(neither)
	}
	if most := int(time.Since(began) / (lease / 12)); beats() > most+3 {
		t.Errorf("30 runs took %d beats", beats())
	}
	close(finish)
	calls.Wait()
	if value, err := rival.Read(t.Context(), names[0]+"/once/1"); !strings.HasPrefix(string(value), "once/2 result") {
		t.Errorf("the claim is followed by %q, with the error %v", value, err)
	}
}

func TestARunThatIsLeftGoesSilentThoughItsClientBeatsForAnother(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(t, endpoints), within(t, patience), freshSlot()
	short := client.TakeOverAfter(100 * time.Millisecond)
	expectRun(t, 1, true)(c.Once(ctx, freshSlot(), request, func(ctx context.Context, fence int) ([]byte, error) {
		_, _ = c.Once(ctx, name, request, endingWith(errors.New("no answer")), short)
		func() {
			defer func() { _ = recover() }()
			_, _ = c.Once(ctx, name, request, func(context.Context, int) ([]byte, error) { panic("as planned") }, short)
		}()
		expectRun(t, 3, true)(c.Once(ctx, name, request, numbered, short))
		return numbered(ctx, fence)
	}, short))
	if _, err := c.Once(ctx, name, request, mustNotRun(t), client.TakeOverAfter(30)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("30 ns gave %v", err)
	}
}

func TestAFirstRunTakesTwoRequestsAndADuplicateOrAReplayOne(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	c, ctx, name := nodes.connect(t, nodes.endpoints()[:1], client.WithMaxConnections(0)), within(t, patience), freshSlot()
	requests := func() int { // but for pings
		n := 0
		for _, route := range []string{"once/", "heartbeats/", "slots/", "cluster", "decisions"} {
			n += nodes.nodes[0].count(" /v1/" + route)
		}
		return n
	}
	before := requests() // of the founding
	expectRun(t, 1, true)(c.Once(ctx, name, request, func(ctx context.Context, fence int) ([]byte, error) {
		_, err := c.Once(ctx, name, request, mustNotRun(t), client.NoWait())
		if open, ok := errors.AsType[*client.InProgressError](err); !ok || open.Fence != 1 || open.Overdue || !errors.Is(err, client.ErrNoWait) {
			t.Errorf("a duplicate gets %v", err)
		}
		if _, err := c.Once(ctx, name, nil, mustNotRun(t), client.NoWait()); !errors.Is(err, client.ErrMismatch) {
			t.Errorf("another request gets %v", err)
		}
		return numbered(ctx, fence)
	}, client.TakeOverAfter(time.Hour)))
	expectRun(t, 1, false)(c.Once(ctx, name, nil, mustNotRun(t), client.AnyRequest()))
	if sent := requests() - before; sent != 5 {
		t.Errorf("that took %d requests, want 5", sent)
	}
}

func TestAClaimWhoseAnswerIsLostIsWithdrawn(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	m, name := nodes.nodes[0], freshSlot()
	c, other := nodes.connect(t, nodes.endpoints()[:1], client.WithMaxConnections(0)), nodes.connect(t, []string{m.backdoor}, client.WithMaxConnections(0))
	ctx, leave := context.WithCancel(within(t, patience))
	defer leave()
	m.loseFrom("POST /v1/once/", toClient)
	go func() {
		_, _ = other.Wait(ctx, name+"/once/0")
		leave()
	}()
	if _, err := c.Once(ctx, name, request, mustNotRun(t)); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
	m.lose(neither)
	expectRun(t, 2, true)(other.Once(within(t, patience), name, request, numbered))
}

// The first begin gets no answer. It wins after the open run has been released, and between two looks.
func TestAWaitingCallerLearnsThatItsLateClaimHasWon(t *testing.T) {
	t.Parallel()
	var begins atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Verdict-Cluster", clusterID)
		status, answer := http.StatusAccepted, `"in progress","fence":2`
		if r.URL.Path == "/v1/stream" {
			status = http.StatusNotFound
		} else if r.Method == http.MethodPut {
			status, answer = http.StatusCreated, `"succeeded","fence":2`
		} else if r.Method == http.MethodPost {
			switch begins.Add(1) {
			case 1:
				status = http.StatusServiceUnavailable
			case 2:
				answer = `"in progress","fence":1`
			default:
				status, answer = http.StatusCreated, `"claimed","fence":2,"run":"r"`
			}
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"state":%s}`, answer)
	}))
	defer node.Close()
	expectRun(t, 2, true)(connect(t, []string{node.Listener.Addr().String()}).Once(within(t, 10*time.Second), "job", request, numbered))
}

func TestAnOpenRunOutlivesItsClientsOnlyEndpoint(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	c := nodes.connect(t, nodes.endpoints()[:1])
	expectRun(t, 1, true)(c.Once(within(t, patience), freshSlot(), request, func(ctx context.Context, fence int) ([]byte, error) {
		for !c.HasMap() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		nodes.nodes[0].hold(toNode)
		return numbered(ctx, fence)
	}))
}

// A withdrawal would use up a fencing number, and bind the name to a request that was refused.
func TestACallThatIsRefusedForGoodWithdrawsNothing(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Verdict-Cluster", clusterID); r.Method == http.MethodDelete {
			t.Error("the call was withdrawn")
		} else if r.URL.Path != "/v1/stream" && requests.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, `{"type":"urn:verdict:problem:bad-request"}`)
	}))
	defer node.Close()
	c := connect(t, []string{node.Listener.Addr().String()})
	if _, err := c.TakeOver(within(t, patience), "job", request, 1, mustNotRun(t)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	c.Close() // which waits for withdrawals
}

// The client's first run is a short one, and the new node joins during its second.
func TestAClientThatCallsOnlyOnceFollowsTheMap(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	c := nodes.connect(t, nodes.endpoints()[:1])
	knows := func(node int) error {
		return eventually(func() error {
			if !c.MayCallOnceAt(nodes.address(3 * node)) {
				return fmt.Errorf("the client does not know node %d", node)
			}
			return nil
		})
	}
	expectRun(t, 1, true)(c.Once(within(t, patience), freshSlot(), request, numbered))
	if err := knows(1); err != nil {
		t.Error(err)
	}
	expectRun(t, 1, true)(c.Once(within(t, patience), freshSlot(), request, func(ctx context.Context, fence int) ([]byte, error) {
		if err := cmp.Or(nodes.replace(nodes.nodes[2]), knows(3)); err != nil {
			t.Error(err)
		}
		return numbered(ctx, fence)
	}))
}
