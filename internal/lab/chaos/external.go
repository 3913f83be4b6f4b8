package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// external is what a run knows of a cluster whose faults somebody else injects and logs. Such a cluster may be
// large, and lose ten nodes while no group loses more than one. So the deadlines for answers are worked out
// for each group, from the state of the nodes that hold its seats.
type external struct {
	readyPoller
	endpoints []string
	members   int // at the start; the other endpoints are of nodes to come

	layout *topology.Map // the latest seen
	held   [][]int       // for each group, the nodes that have had a seat in it
	log    []loggedFault
}

func newExternal(ctx context.Context, endpoints []string, as access.Client, now func() time.Duration) (*external, error) {
	o := &external{readyPoller: readyPoller{client: as, now: now}, endpoints: endpoints}
	if err := o.readLayout(ctx); err != nil {
		return nil, err
	}
	o.members = len(o.layout.Nodes)
	if slices.Max(o.present()) >= o.members {
		return nil, errors.New("among the endpoints, list the members first, and then the nodes that will join")
	}
	return o, nil
}

// readLayout asks the cluster who holds which group.
func (o *external) readLayout(ctx context.Context) (err error) {
	for _, address := range o.endpoints {
		if o.layout, err = o.fetchLayout(ctx, address); err == nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("no node gives the cluster's map: %w", err)
	}
	for _, n := range o.layout.Nodes {
		if o.number(n.ID) < 0 {
			return fmt.Errorf("to judge deadlines the run must ask every node; add %s to the endpoints", n.Address)
		}
	}
	if o.held == nil {
		o.held = make([][]int, len(o.layout.Groups))
	}
	for group, seats := range o.layout.Groups {
		for _, seat := range seats {
			o.held[group] = append(o.held[group], o.number(seat.Node))
		}
		slices.Sort(o.held[group])
		o.held[group] = slices.Compact(o.held[group])
	}
	return nil
}

func (o *external) fetchLayout(ctx context.Context, address string) (*topology.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, history.Patience)
	defer cancel()
	resp, err := o.client.Do(ctx, http.MethodGet, address, "/v1/cluster", nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	file, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	return topology.Parse(file)
}

// number returns the place among the endpoints of the node with the given id, or -1.
func (o *external) number(id uint32) int {
	n, _ := o.layout.Node(id)
	return slices.Index(o.endpoints, n.Address)
}

// present returns the members in the latest layout.
func (o *external) present() (nodes []int) {
	for _, n := range o.layout.Nodes {
		nodes = append(nodes, o.number(n.ID))
	}
	return nodes
}

// watch looks at every node until ctx ends.
func (o *external) watch(ctx context.Context) {
	var all sync.WaitGroup
	for node, address := range o.endpoints {
		all.Go(func() { every(ctx, pollInterval, func() { o.poll(ctx, node, address) }) })
	}
	all.Wait()
}

// readFaults reads the log, which must be complete by now.
func (o *external) readFaults(path string, origin time.Time) (err error) {
	o.log, err = readFaultLog(path, origin, len(o.endpoints))
	return err
}

// stateLog works out from the log how the situation changed.
func (o *external) stateLog() (*stateLog, error) {
	var faults []workload.Fault
	for _, f := range o.log {
		faults = append(faults, f.Fault)
	}
	healthy := local.Healthy(o.members, faults)
	if len(healthy) != len(o.endpoints) {
		return nil, fmt.Errorf("the members and those that the fault log brings in are %d nodes, but there are %d endpoints", len(healthy), len(o.endpoints))
	}
	return replay(healthy, o.log, o.polls), nil
}

// judgeNodes judges what the nodes said of themselves, and returns what each fault did to the callers.
func (o *external) judgeNodes(c *stateLog, cohorts []cohort, end time.Duration, found history.Findings) []Effect {
	reaches := make([][]history.Reach, len(o.endpoints))
	for _, holders := range slices.CompactFunc(slices.SortedFunc(slices.Values(o.held), slices.Compare), slices.Equal) {
		reach := c.reach(end, holders)
		for _, node := range holders {
			reaches[node] = append(reaches[node], reach[node])
		}
	}
	awake := make([][]history.Span, len(o.endpoints))
	for node := range awake {
		awake[node] = c.surely(forever, func(s situation) bool { return s.awake(node) })
		o.judgeExits(node, awake[node], found)
		o.judgeReadiness(node, reaches[node], found)
	}
	return o.effects(cohorts, awake)
}

// awaitMembers waits for every member to be ready. The faults must be mended by the end of the load.
func (r *run) awaitMembers(ctx context.Context) {
	patience := time.Now().Add(local.RecoveryTime)
	for _, node := range r.external.present() {
		isReady := func() bool { return r.external.poll(ctx, node, r.Endpoints[node]) == ready }
		recovered := isReady()
		for ; !recovered && ctx.Err() == nil && time.Now().Before(patience); recovered = isReady() {
			sleep.For(ctx, pollInterval)
		}
		if recovered {
			r.kept(history.Recovers, 1)
		} else {
			r.broke(history.Recovers, "", fmt.Sprintf("node %d is not ready, %v after the load", node, local.RecoveryTime))
		}
	}
}

// effects says what each fault did to the proposals on its nodes' groups.
func (o *external) effects(cohorts []cohort, awake [][]history.Span) (effects []Effect) {
	for i, nodes := range concerned(o.log) {
		f := o.log[i]
		struck := func(node int) bool { return slices.Contains(nodes, node) }
		var affected []*history.History
		for _, c := range cohorts {
			if slices.ContainsFunc(c.holders, struck) {
				affected = append(affected, c.record)
			}
		}
		span := history.Span{From: f.span.From, To: f.span.To + history.Settling}
		bystander := func(node int) bool {
			return node != history.AnyNode && !struck(node) && history.Covered(awake[node], span.From, span.To)
		}
		e := Effect{
			Fault: describe(f.Fault), AtSeconds: f.span.From.Seconds(),
			GoClient: history.WaitsIn(span, affected, func(node int) bool { return node == history.AnyNode }),
			HTTP:     history.WaitsIn(span, affected, bystander),
		}
		if returning, mends := map[string][]int{"start": nodes, "resume": nodes, "heal": nodes, "add": nodes, "replace": f.To}[f.Do]; mends {
			e.ReadyAfter = o.readyAfter(f.span.From, returning)
		}
		effects = append(effects, e)
	}
	return effects
}

const (
	pollInterval = 250 * time.Millisecond
	pollTimeout  = loadPatience
	forever      = time.Duration(math.MaxInt64)
)

// poll is what a node said when it was asked whether it is ready.
type poll struct {
	history.Span
	Node  int
	State readiness
}

type readiness uint8

const (
	silent readiness = iota
	absent           // its machine says that nothing listens
	unready
	ready
)

// readyPoller watches nodes whose processes belong to somebody else.
type readyPoller struct {
	client access.Client
	now    func() time.Duration

	mu    sync.Mutex
	polls []poll // in the order of their ends
}

// poll asks a node once.
func (l *readyPoller) poll(ctx context.Context, node int, address string) readiness {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	seen := poll{Span: history.Span{From: l.now()}, Node: node}
	switch resp, err := l.client.Do(ctx, http.MethodGet, address, "/readyz", nil); {
	case errors.Is(err, context.Canceled):
		return silent // the run has ended, which says nothing about the node
	case errors.Is(err, syscall.ECONNREFUSED):
		seen.State = absent
	case err == nil:
		resp.Body.Close()
		if seen.State = unready; resp.StatusCode == http.StatusOK {
			seen.State = ready
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	seen.To = l.now()
	l.polls = append(l.polls, seen)
	return seen.State
}

// readyAfter returns how long after a time it took until each of the nodes had
// said that it is ready, or zero if one never did.
func (l *readyPoller) readyAfter(since time.Duration, nodes []int) (took time.Duration) {
	for _, node := range nodes {
		i := slices.IndexFunc(l.polls, func(s poll) bool { return s.Node == node && s.State == ready && s.From >= since })
		if i < 0 {
			return 0
		}
		took = max(took, l.polls[i].To-since)
	}
	return took
}

// judgeExits reports a node that stops listening while it is meant to run.
func (l *readyPoller) judgeExits(node int, awake []history.Span, found history.Findings) {
	for _, span := range awake {
		listened, exited := false, false
		firstHeard := span.To // a poll that began before this may have come before the node listened, however late it ended
		for _, s := range l.polls {
			if s.Node != node || s.From < span.From || s.To > span.To || s.State == absent && s.From < firstHeard {
				continue
			}
			if listened && s.State == absent {
				found.Broke(history.StaysUp, history.Breach{At: s.To, What: fmt.Sprintf("node %d stopped listening", node)})
				exited = true
			}
			if s.State >= unready {
				firstHeard = min(firstHeard, s.To)
			}
			listened = s.State >= unready || listened && s.State == silent
		}
		if listened && !exited {
			found.Kept(history.StaysUp)
		}
	}
}

// judgeReadiness requires a node to be ready once it has had to vote for five seconds, and not
// to be after two in a minority. reaches has its Reach in each of the groups that it holds.
func (l *readyPoller) judgeReadiness(node int, reaches []history.Reach, found history.Findings) {
	for _, s := range l.polls {
		if s.Node != node || len(reaches) == 0 {
			continue
		}
		voting, stranded := true, true
		for _, r := range reaches {
			voting = voting && history.Covered(r.Voting, s.From-history.Settling, s.From+history.Patience)
			stranded = stranded && history.Covered(r.Stranded, s.From-history.Patience, s.To)
		}
		inDoubt := slices.ContainsFunc(reaches[0].Stalls, func(stall history.Span) bool {
			return stall.From < s.To && stall.To > s.From-history.Settling
		})
		switch {
		case voting && s.State != ready:
			found.Broke(history.Readiness, history.Breach{At: s.From, InDoubt: inDoubt, What: fmt.Sprintf("node %d is not ready, though it must vote", node)})
		case stranded && s.State == ready:
			found.Broke(history.Readiness, history.Breach{At: s.From, What: fmt.Sprintf("node %d is ready, though it hears no majority", node)})
		case voting || stranded:
			found.Kept(history.Readiness)
		}
	}
}

// loggedFault is a fault that somebody else did. It took effect at some time in its span.
type loggedFault struct {
	workload.Fault
	span history.Span
}

// readFaultLog reads one JSON object for each fault: that of a workload file, but
// with "at_s" and "until_s" in Unix time. Nodes are numbered as the endpoints are.
// The faults may overlap and be in any order. They are returned in the order of their ends.
func readFaultLog(path string, origin time.Time, nodes int) (log []loggedFault, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	since := func(unix float64) time.Duration { return time.UnixMicro(int64(unix * 1e6)).Sub(origin) }
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	for {
		var line struct {
			workload.Fault
			Until float64 `json:"until_s"`
		}
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			slices.SortStableFunc(log, func(a, b loggedFault) int { return cmp.Compare(a.span.To, b.span.To) })
			return log, nil
		}
		f := loggedFault{line.Fault, history.Span{From: since(line.AtSeconds), To: since(line.Until)}}
		if err = cmp.Or(err, local.Validate(f.Fault, nodes), f.checkTimes()); err != nil {
			return nil, fmt.Errorf("%s, fault %d: %w", path, len(log)+1, err)
		}
		log = append(log, f)
	}
}

func (f loggedFault) checkTimes() error {
	if f.span.From < -24*time.Hour || f.span.To < f.span.From {
		return errors.New(`"at_s" and "until_s" must be Unix times around those of the run, in that order`)
	}
	return nil
}

// mends reports whether a fault can only make things better.
func (f loggedFault) mends() bool {
	return slices.Contains([]string{"start", "resume", "heal", "mend-disk", "settle"}, f.Do) || (f.Do == "delay" || f.Do == "loss") && f.Ms+f.Share == 0
}

// replay builds the state log from the logged faults, and from the nodes' answers to /readyz. A fault takes
// effect at an unknown time within its span. So a period in which some are under way holds both extremes: only
// the harmful faults have taken effect, or only the repairs have.
func replay(healthy local.State, log []loggedFault, polls []poll) *stateLog {
	times := []time.Duration{-history.Settling} // the cluster is taken to have been up before the run
	c := new(stateLog)
	for _, f := range log {
		times = append(times, f.span.From, f.span.To)
		f.AtSeconds = f.span.From.Seconds()
		c.faults = append(c.faults, f.Fault)
	}
	slices.Sort(times)
	times = append(slices.Compact(times), forever)
	done := firstSituation(healthy)
	for i, now := range times[:len(times)-1] {
		for ; len(log) > 0 && log[0].span.To <= now; log = log[1:] {
			done = done.after(log[0].Fault)
		}
		worst, best, quiet := done, done, true
		for _, f := range log {
			switch {
			case f.span.From > now:
				continue
			case f.mends():
				best = best.after(f.Fault)
			default:
				worst = worst.during(f.Fault)
			}
			quiet = false
		}
		c.periods = append(c.periods, period{now, []situation{best, worst}})
		// A node's word that it is ready is out of date if a fault came while it was being asked.
		for ; len(polls) > 0 && polls[0].To < times[i+1]; polls = polls[1:] {
			if seen := polls[0]; quiet && seen.State == ready && seen.From >= now && done.catchingUp(seen.Node) {
				done = done.recovered(seen.Node)
				c.periods = append(c.periods, period{seen.To, []situation{done}})
			}
		}
	}
	return c
}

// concerned returns the nodes that each fault affects. One that names none, such as a heal, affects those of
// the fault before it.
func concerned(log []loggedFault) [][]int {
	nodes := make([][]int, len(log))
	for i, f := range log {
		if nodes[i] = slices.Concat(f.Nodes.Numbers, f.To); len(nodes[i]) == 0 && i > 0 {
			nodes[i] = nodes[i-1]
		}
	}
	return nodes
}
