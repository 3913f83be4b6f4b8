package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// outside is what a run knows of a cluster that somebody else fails, and keeps a
// log of. Such a cluster may be large, and lose ten nodes while no group loses more
// than one. So what it owes is worked out for each group, from that one's holders.
type outside struct {
	lookout
	endpoints []string
	members   int // at the start; the other endpoints are of nodes to come

	layout *topology.Map // the latest seen
	held   [][]int       // for each group, the nodes that have had a seat in it
	log    []loggedFault
}

func newOutside(ctx context.Context, endpoints []string, as access.Client, now func() time.Duration) (*outside, error) {
	o := &outside{lookout: lookout{client: as, now: now}, endpoints: endpoints}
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
func (o *outside) readLayout(ctx context.Context) (err error) {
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

func (o *outside) fetchLayout(ctx context.Context, address string) (*topology.Map, error) {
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
func (o *outside) number(id uint32) int {
	n, _ := o.layout.Node(id)
	return slices.Index(o.endpoints, n.Address)
}

// present returns the members in the latest layout.
func (o *outside) present() (nodes []int) {
	for _, n := range o.layout.Nodes {
		nodes = append(nodes, o.number(n.ID))
	}
	return nodes
}

// watch looks at every node until ctx ends.
func (o *outside) watch(ctx context.Context) {
	var all sync.WaitGroup
	for node, address := range o.endpoints {
		all.Go(func() { every(ctx, lookInterval, func() { o.look(ctx, node, address) }) })
	}
	all.Wait()
}

// readFaults reads the log, which must be complete by now.
func (o *outside) readFaults(path string, origin time.Time) (err error) {
	o.log, err = readFaultLog(path, origin, len(o.endpoints))
	return err
}

// chronicle works out from the log how the situation changed.
func (o *outside) chronicle() (*chronicle, error) {
	var faults []workload.Fault
	for _, f := range o.log {
		faults = append(faults, f.Fault)
	}
	healthy := fault.Healthy(o.members, faults)
	if len(healthy) != len(o.endpoints) {
		return nil, fmt.Errorf("the members and those that the fault log brings in are %d nodes, but there are %d endpoints", len(healthy), len(o.endpoints))
	}
	return replay(healthy, o.log, o.sightings), nil
}

// judgeNodes judges what the nodes said of themselves, and returns what each fault did to the callers.
func (o *outside) judgeNodes(c *chronicle, cohorts []cohort, end time.Duration, found history.Findings) []Effect {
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
	patience := time.Now().Add(fault.RecoveryTime)
	for _, node := range r.outside.present() {
		isReady := func() bool { return r.outside.look(ctx, node, r.Endpoints[node]) == ready }
		recovered := isReady()
		for ; !recovered && ctx.Err() == nil && time.Now().Before(patience); recovered = isReady() {
			sleep(ctx, lookInterval)
		}
		if recovered {
			r.kept(history.Recovers, 1)
		} else {
			r.broke(history.Recovers, "", fmt.Sprintf("node %d is not ready, %v after the load", node, fault.RecoveryTime))
		}
	}
}

// effects says what each fault did to the proposals on its nodes' groups.
func (o *outside) effects(cohorts []cohort, awake [][]history.Span) (effects []Effect) {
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
