package load_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

type targetFunc func(context.Context, *workload.Request) load.Answer

func (f targetFunc) Ask(ctx context.Context, r *workload.Request) load.Answer { return f(ctx, r) }

// honest is write-once slots in a map.
type honest struct{ winners sync.Map }

func (h *honest) Ask(_ context.Context, r *workload.Request) load.Answer {
	if r.Kind != workload.Read {
		h.winners.LoadOrStore(r.Slot, *r)
	}
	found, decided := h.winners.Load(r.Slot)
	if !decided {
		return load.Answer{Outcome: load.Undecided}
	}
	winner := found.(workload.Request)
	if winner.Key == r.Key {
		return load.Answer{Outcome: load.Won, Value: winner.Value}
	}
	return load.Answer{Outcome: load.Decided, Value: winner.Value}
}

// ServeHTTP speaks as a node does.
func (h *honest) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	r := workload.Request{Slot: strings.TrimPrefix(req.URL.Path, "/v1/slots/"), Key: req.Header.Get("Idempotency-Key")}
	if r.Value, _ = io.ReadAll(req.Body); req.Method == http.MethodPut {
		r.Kind = workload.First
	}
	a := h.Ask(req.Context(), &r)
	w.WriteHeader(map[load.Outcome]int{load.Won: 201, load.Decided: 200, load.Undecided: 404}[a.Outcome])
	w.Write(a.Value)
}

const (
	mix = `"racers": {"1": 1, "3": 1}, "same_value_share": 0.5, "reads_per_slot": 1, "reproposals_per_slot": 1,
		"undecided_reads_per_slot": 1, "value_bytes": {"0": 1, "32": 8, "5000": 1}, "names": ["a b//ü?{n}"]`
	oneClient = `{"clients": 1, "slots": 200, "phases": [{"seconds": 600, ` + mix + `}]}`
	openLoop  = `{"slots": 200, "phases": [{"seconds": 600, "rate": 1000, ` + mix + `}]}`
)

// patient gives a loaded machine no chance to cause a miss.
var patient = load.Policy{Patience: time.Minute, Timeout: time.Minute}

func run(t testing.TB, text string, cfg load.Config) *load.Report {
	t.Helper()
	var err error
	if cfg.Workload, err = workload.Parse([]byte(text)); err != nil {
		t.Fatal(err)
	}
	if cfg.Policy == (load.Policy{}) {
		cfg.Policy = patient
	}
	report, err := load.Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func serve(t *testing.T, handler http.Handler) (*httptest.Server, load.Target) {
	server := httptest.NewServer(handler)
	target := load.NewHTTP(server.Listener.Addr().String())
	t.Cleanup(server.Close)
	t.Cleanup(target.Close)
	return server, target
}

func TestAnHonestClusterPassesRunAfterRun(t *testing.T) {
	_, target := serve(t, &honest{})
	for _, text := range []string{openLoop, openLoop, oneClient} {
		r := run(t, text, load.Config{Targets: []load.Target{target}, ReadBack: true})
		if r.Decisions != 200 || r.Wrong.Count+r.Missed.Count > 0 || r.ReadBack.Unchanged != 200 || r.Reads.Count == 0 {
			t.Fatal(r)
		}
	}
}

func TestA410IsNeverRetriedAndNoSuccess(t *testing.T) {
	for _, kind := range []string{"sealed", "retired"} {
		var keys sync.Map
		_, target := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, again := keys.LoadOrStore(r.URL.Path+r.Header.Get("Idempotency-Key"), true); again && r.Method == http.MethodPut {
				t.Errorf("a proposal for %s came again", r.URL.Path)
			}
			http.Error(w, `{"type":"urn:verdict:problem:`+kind+`"}`, http.StatusGone)
		}))
		persistent := patient
		persistent.Persistent = true
		r := run(t, oneClient, load.Config{Targets: []load.Target{target}, Policy: persistent})
		if r.Decisions+r.Wrong.Count > 0 || r.Missed.Count < 200 || !strings.Contains(r.Missed.First[0], kind) {
			t.Fatal(r)
		}
	}
}

func TestEachKindOfWrongAnswerIsCaught(t *testing.T) {
	type lie func(*workload.Request, *load.Answer)
	tell := func(kind workload.Kind, truth, instead load.Outcome) lie {
		return func(r *workload.Request, a *load.Answer) {
			if r.Kind == kind && a.Outcome == truth && (instead != load.Won || slices.Equal(r.Value, a.Value)) {
				a.Outcome, a.Err = instead, errors.New("a lie")
			}
		}
	}
	garble := func(kind workload.Kind) lie {
		return func(r *workload.Request, a *load.Answer) {
			if r.Kind == kind {
				a.Value = []byte("garbage")
			}
		}
	}
	for _, c := range []struct {
		name string
		lie  lie
		want string
	}{
		{"a slot changes", garble(workload.Late), "another value"},
		{"a winner gets another value", garble(workload.First), "not its value"},
		{"two win with one value", tell(workload.Rival, load.Decided, load.Won), "a second proposal won"},
		{"nobody wins", tell(workload.First, load.Won, load.Decided), "told that they lost"},
		{"a value comes from nowhere", tell(workload.Read, load.Undecided, load.Decided), "nobody proposed that"},
		{"a decision is forgotten", tell(workload.Read, load.Decided, load.Undecided), "told undecided after"},
		{"a seal voids a decision", tell(workload.Read, load.Decided, load.Sealed), "never decided"},
		{"a sealed slot is decided", tell(workload.First, load.Won, load.Sealed), "never decided"},
		{"a latecomer takes the win", func(r *workload.Request, a *load.Answer) {
			if tell(workload.Late, load.Decided, load.Won)(r, a); r.Kind == workload.First {
				*a = load.Answer{Outcome: load.Refused, Err: errors.New("busy")}
			}
		}, "began after the decision"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var truth honest
			liar := targetFunc(func(ctx context.Context, r *workload.Request) load.Answer {
				a := truth.Ask(ctx, r)
				c.lie(r, &a)
				return a
			})
			r := run(t, oneClient, load.Config{Targets: []load.Target{liar}})
			if r.Wrong.Count == 0 || !strings.Contains(r.Wrong.First[0], c.want) {
				t.Fatalf("want %q in\n%v", c.want, r)
			}
		})
	}
}

func TestReadingBackFindsASlotThatNobodyElseAskedFor(t *testing.T) {
	var truth honest
	forgetful := targetFunc(func(ctx context.Context, r *workload.Request) load.Answer {
		defer truth.winners.Delete("run/slot-7")
		return truth.Ask(ctx, r)
	})
	r := run(t, `{"clients": 1, "slots": 50, "phases": [{"seconds": 600}]}`,
		load.Config{Targets: []load.Target{forgetful}, Prefix: "run/", ReadBack: true})
	if r.Wrong.Count != 1 || *r.ReadBack != (load.ReadBack{Slots: 50, Unchanged: 49}) {
		t.Fatal(r)
	}
}

func TestARevisitFindsWhatWasLostOrChangedSinceAnEarlierRun(t *testing.T) {
	var truth honest
	visit := func(o workload.Overrides) *load.Report {
		w, _ := workload.Parse([]byte(`{"clients": 4, "slots": 300, "phases": [{"seconds": 600, "value_bytes": {"0": 1, "9": 1}}]}`))
		if err := o.Apply(w); err != nil {
			t.Fatal(err)
		}
		report, err := load.Run(t.Context(), load.Config{Workload: w, Targets: []load.Target{&truth}, Prefix: "old/", Policy: patient})
		if err != nil {
			t.Fatal(err)
		}
		return report
	}
	visit(workload.Overrides{})
	if r := visit(workload.Overrides{Revisit: true, Rate: 1000, Duration: 100 * time.Millisecond}); r.Wrong.Count > 0 || r.Proposals.Count == 0 {
		t.Fatal(r)
	}
	truth.winners.Delete("old/slot-0")
	truth.winners.Store("old/slot-299", workload.Request{Key: "other", Value: []byte("changed")})
	if r := visit(workload.Overrides{Revisit: true}); r.Reads.Count != 300 || r.Wrong.Count != 2 {
		t.Fatal(r)
	}
}

func TestARefusalIsAMissHoweverFastItComes(t *testing.T) {
	_, target := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "busy", http.StatusTooManyRequests) }))
	r := run(t, openLoop, load.Config{Targets: []load.Target{target, target}})
	if r.Proposals.Missed != r.Proposals.Count || r.Proposals.P50 < 60000 || r.Retries > 0 || r.Missed.First[0] != "HTTP 429: busy" {
		t.Fatal(r)
	}
}

func TestRequestsFailOverFromADeadNodeAndThenAvoidIt(t *testing.T) {
	var truth honest
	_, alive := serve(t, &truth)
	server, dead := serve(t, &truth)
	server.Close()
	var attempts [2]int
	r := run(t, oneClient, load.Config{Targets: []load.Target{dead, alive}, Record: func(a load.Attempt) { attempts[a.Target]++ }})
	if r.Missed.Count > 0 || r.Retries == 0 || r.Retries != attempts[0] || attempts[0] > 1+int(r.Seconds) ||
		attempts[1] != r.Proposals.Count+r.Reads.Count {
		t.Fatalf("attempts %v in\n%v", attempts, r)
	}
}

func TestAFrozenClusterDelaysNoRequestAndShowsInItsGroupsOnly(t *testing.T) {
	var truth honest
	var frozen atomic.Bool
	var held atomic.Int64
	thaw := make(chan struct{})
	holds := func(node int, slot string) bool { return (node == 3) == strings.HasSuffix(slot, "7") }
	target := targetFunc(func(ctx context.Context, r *workload.Request) load.Answer {
		if frozen.Load() && holds(3, r.Slot) {
			// Only an open loop can get here: five requests start while none ends.
			if held.Add(1) == 5 {
				time.AfterFunc(300*time.Millisecond, func() { close(thaw) })
			}
			<-thaw
		}
		return truth.Ask(ctx, r)
	})
	var struck []int
	r := run(t, `{"phases": [{"seconds": 2, "rate": 200}], "faults": [{"do": "pause", "nodes": "leader"}, {"do": "resume", "nodes": "same"}]}`,
		load.Config{
			Targets: []load.Target{target}, Holds: holds,
			Leader: func(context.Context) (int, error) { return 3, nil },
			Inject: func(f workload.Fault) error {
				frozen.Store(true)
				struck = append(struck, f.Nodes.Numbers...)
				return nil
			},
		})
	after := r.Faults[0]
	if !slices.Equal(struck, []int{3, 3}) || after.Proposals.Count > r.Proposals.Count/9 ||
		min(after.LongestStall, after.Proposals.P99, after.WorstSecond.Proposals.P99, r.Proposals.Max) < 300 {
		t.Fatalf("struck %v in\n%v", struck, r)
	}
}

func TestAPersistentCallerWithAStockClientOutlastsRefusals(t *testing.T) {
	var truth honest
	var requests atomic.Int64
	server, _ := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1)%3 == 0 {
			http.Error(w, "overloaded", http.StatusTooManyRequests)
			return
		}
		truth.ServeHTTP(w, r)
	}))
	target := load.NewStock(server.Listener.Addr().String(), access.Client{}, false)
	defer target.Close()
	policy := patient
	policy.Persistent, policy.InFlight = true, 50
	r := run(t, openLoop, load.Config{Targets: []load.Target{target}, Policy: policy})
	if r.Decisions != 200 || r.Wrong.Count+r.Missed.Count > 0 || r.Retries == 0 {
		t.Fatal(r)
	}
}
