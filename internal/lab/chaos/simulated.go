package chaos

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Record lends a run's clients, judge and timeline to the simulator, which runs the nodes
// and does the faults itself.
type Record struct {
	*clients
	stateLog *stateLog
	findings history.Findings
}

// NewRecord begins the record of a cluster in plain text that is up and well.
func NewRecord(cluster string, endpoints []string, healthy local.State) (*Record, error) {
	origin := time.Now()
	clients, err := newClients(endpoints, access.Client{Cluster: cluster}, origin)
	now := func() time.Duration { return time.Since(origin) }
	log := newStateLog(healthy, now)
	log.soundOnly = true // the simulator's seeds are a gate, and impaired majorities are a known issue
	return &Record{clients, log, history.NewFindings()}, err
}

// Ask makes one request of a node or of the Go client (history.AnyNode), and records it.
func (r *Record) Ask(ctx context.Context, node int, request workload.Request) load.Answer {
	return r.ask(ctx, node, request)
}

// AskThrough is Ask for a Go client of the caller's own.
func (r *Record) AskThrough(ctx context.Context, c *client.Client, request workload.Request) load.Answer {
	a := load.Attempt{Request: &request, Target: history.AnyNode, Sent: time.Now()}
	a.Answer = load.Client(c).Ask(ctx, &request)
	a.Ended = time.Now()
	r.record(GoClient, a)
	return a.Answer
}

// History returns the requests so far.
func (r *Record) History() *history.History { return r.history }

// ListOnly gives the Go client another list of endpoints. It must come before the first request.
func (r *Record) ListOnly(endpoints []string) (err error) {
	r.goClient.Close()
	r.goClient, err = newGoClient(endpoints, access.Client{Cluster: r.goClient.Cluster()})
	return err
}

// GoClient returns the one that Ask uses.
func (r *Record) GoClient() *client.Client { return r.goClient }

// HangUp closes the idle connections to a node.
func (r *Record) HangUp(node int) { r.nodes[node].Close() }

// Strike records a fault that takes effect at once.
func (r *Record) Strike(f workload.Fault) {
	r.stateLog.begin(f)
	r.stateLog.end()
}

// State returns the faults in force.
func (r *Record) State() local.State {
	s, _ := r.stateLog.current()
	return s.faults
}

// Recovered records that a node has just said that it is ready.
func (r *Record) Recovered(node int) {
	_, version := r.stateLog.current()
	r.stateLog.recovered(node, version)
	// The simulator, unlike a client, can see that no damage is left.
	last := r.stateLog.last().situations
	for i := range last {
		last[i].damaged &^= 1 << node
	}
}

// AllowSlowCopies lifts the deadlines for catching up. They are claims about the nodes as they are
// shipped, and a run that shrinks their pages and logs makes each copy take many more round trips.
func (r *Record) AllowSlowCopies() { r.stateLog.slowCopies = true }

// ExpectSyncedCounters has a rebooted node owe its vote like any other. It must come before the first fault.
func (r *Record) ExpectSyncedCounters() { r.stateLog.periods[0].situations[0].countersLast = true }

// Findings holds what the caller has judged. Judge adds to it.
func (r *Record) Findings() history.Findings { return r.findings }

// Judge ends the record, and returns the report with its timeline. The founding layout
// lets it judge each group by its own nodes, and is nil if the members have changed.
func (r *Record) Judge(name string, layout *topology.Map) (report *Report, timeline func() []byte) {
	end := r.stateLog.now()
	last, _ := r.stateLog.current()
	cohorts := []cohort{{last.everyNode(), r.history}}
	if layout != nil {
		cohorts = divide(r.history, layout, holdersIn(layout))
	}
	served := r.stateLog.judge(cohorts, end, r.findings)
	report = &Report{
		Name: name, Seconds: end.Seconds(), Faults: len(r.stateLog.faults),
		Requests: r.requests.Load(), Decisions: len(r.history.Confirmed()), Findings: r.findings,
	}
	return report, func() []byte { return drawTimeline(report, r.stateLog, served, r.history, end) }
}
