package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// verb is one kind of fault. Any of its parts may be missing.
type verb struct {
	// node and link update the State: node for each node that the fault names, and link for each link that
	// route selects.
	node  func(*NodeState, workload.Fault)
	link  func(*Link, workload.Fault)
	route func(f workload.Fault, from, to int) bool
	// act does whatever else the fault needs. The network and the disks follow the State by themselves.
	act func(*Rig, context.Context, workload.Fault) error

	needs equipment
	orAll bool // naming no nodes means all of them
}

// equipment is what a cluster must be started with for a fault to be possible.
type equipment uint8

const (
	proxies equipment = 1 << iota
	badDisks
	ownCores
)

// verbs is described for users in workloads/README.md.
var verbs = map[string]verb{
	"start":  {node: change(Down, Running), act: plain},
	"stop":   {node: down, act: plain},
	"kill":   {node: down, act: plain},
	"pause":  {node: change(Running, Paused), act: plain},
	"resume": {node: change(Paused, Running), act: plain},
	"hog":    {act: onEach(func(n *Node, f workload.Fault) error { return n.Hog(millis(f)) }), needs: ownCores},
	"await":  {act: (*Rig).await},

	"wipe":       {act: plain},
	"snapshot":   {act: plain},
	"restore":    {act: plain},
	"corrupt":    {act: plain},
	"truncate":   {act: onEach(damage(truncate))},
	"rot":        {act: onEach(damage(rot))},
	"reboot":     {node: down, act: reboot},
	"power-loss": {node: down, act: (*Rig).losePower, needs: badDisks},

	"slow-disk":   {node: func(n *NodeState, f workload.Fault) { n.Disk.Flush = millis(f) }, needs: badDisks},
	"stall-disk":  {node: func(n *NodeState, _ workload.Fault) { n.Disk.Stalled = true }, needs: badDisks},
	"slow-reads":  {node: func(n *NodeState, f workload.Fault) { n.Disk.Read = millis(f) }, needs: badDisks},
	"stall-reads": {node: func(n *NodeState, _ workload.Fault) { n.Disk.ReadsStalled = true }, needs: badDisks},
	"fill-disk":   {node: func(n *NodeState, _ workload.Fault) { n.Disk.Full = true }, needs: badDisks},
	"mend-disk":   {node: func(n *NodeState, _ workload.Fault) { n.Disk = DiskCondition{} }},

	"isolate": {link: cut, route: bothWays, needs: proxies},
	"mute":    {link: cut, route: outward, needs: proxies},
	"heal":    {link: func(l *Link, _ workload.Fault) { l.Cut = false }, route: touching, needs: proxies, orAll: true},
	"delay":   {link: func(l *Link, f workload.Fault) { l.Delay = millis(f) }, route: touching, needs: proxies, orAll: true},
	"loss":    {link: func(l *Link, f workload.Fault) { l.Loss = f.Share }, route: touching, needs: proxies, orAll: true},
	"reset":   {act: (*Rig).reset, needs: proxies},

	"add":     {act: (*Rig).beginChange},
	"remove":  {node: leave, act: (*Rig).beginChange},
	"replace": {node: leave, act: (*Rig).beginChange},
	"home":    {act: (*Rig).setHome, orAll: true},
	"settle":  {node: settled, act: (*Rig).settle, orAll: true},
}

// Validate says what is wrong with a fault in a cluster of so many nodes.
func Validate(f workload.Fault, nodes int) error {
	v, known := verbs[f.Do]
	switch {
	case !known:
		return fmt.Errorf("no fault is called %q; there are: %s", f.Do, strings.Join(slices.Sorted(maps.Keys(verbs)), ", "))
	case len(f.Nodes.Numbers) == 0 && f.Nodes.Role == "" && !v.orAll:
		return fmt.Errorf(`say which "nodes" to %s`, f.Do)
	case f.Ms < 0 || f.Share < 0 || f.Share >= 1:
		return errors.New(`"ms" must be 0 or more, and "share" from 0 to below 1`)
	}
	for _, n := range slices.Concat(f.Nodes.Numbers, f.To) {
		if n < 0 || n >= nodes {
			return fmt.Errorf("there is no node %d: the nodes are 0 to %d", n, nodes-1)
		}
	}
	return nil
}

func change(from, to Process) func(*NodeState, workload.Fault) {
	return func(n *NodeState, _ workload.Fault) {
		if n.Process == from {
			n.Process = to
		}
	}
}

func down(n *NodeState, _ workload.Fault) { n.Process = Down }

func cut(l *Link, _ workload.Fault) { l.Cut = true }

// plain is a fault that a local cluster knows by the same name.
func plain(r *Rig, _ context.Context, f workload.Fault) error {
	return r.cluster.Apply(f.Do, f.Nodes.Numbers...)
}

func onEach(do func(*Node, workload.Fault) error) func(*Rig, context.Context, workload.Fault) error {
	return func(r *Rig, _ context.Context, f workload.Fault) error {
		var errs []error
		for _, i := range f.Nodes.Numbers {
			errs = append(errs, do(r.cluster.Nodes[i], f))
		}
		return errors.Join(errs...)
	}
}

// damage makes a change to a node's files fail while the node runs.
func damage(change func(*Node, workload.Fault) error) func(*Node, workload.Fault) error {
	return func(n *Node, f workload.Fault) error {
		return n.whileStopped("damage", func() error { return change(n, f) })
	}
}

// reboot kills the nodes and removes their rollback counters, which last only for one boot.
func reboot(r *Rig, ctx context.Context, f workload.Fault) error {
	loseCounter := onEach(func(n *Node, _ workload.Fault) error { return os.RemoveAll(n.CounterDir) })
	return errors.Join(r.cluster.Apply("kill", f.Nodes.Numbers...), loseCounter(r, ctx, f))
}

// losePower is a reboot that also loses what was not flushed. The last flushes
// are slow, so that there is much to lose.
func (r *Rig) losePower(ctx context.Context, f workload.Fault) error {
	const lastFlush = 100 * time.Millisecond
	var errs []error
	for _, i := range f.Nodes.Numbers {
		failing := r.state[i].Disk
		failing.Volatile, failing.Flush = true, max(failing.Flush, lastFlush)
		errs = append(errs, r.setDisk(i, failing))
	}
	time.Sleep(DiskLag + 5*lastFlush/2)
	errs = append(errs, reboot(r, ctx, f))
	for _, i := range f.Nodes.Numbers {
		errs = append(errs, r.setDisk(i, r.state[i].Disk))
	}
	return errors.Join(errs...)
}

func (r *Rig) reset(_ context.Context, f workload.Fault) error {
	for _, i := range f.Nodes.Numbers {
		r.network.Reset(i)
	}
	return nil
}

// RecoveryTime is how long "await" gives its nodes to be ready.
const RecoveryTime = time.Minute

func (r *Rig) await(ctx context.Context, f workload.Fault) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTime)
	defer cancel()
	for _, i := range f.Nodes.Numbers {
		if err := r.cluster.Nodes[i].WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Process is what a node's process has last been told to do.
type Process uint8

// The states of a Process.
const (
	Running Process = iota
	Paused
	Down
)

// NodeState is the faults in force on one node.
type NodeState struct {
	Role    Role
	Process Process
	Disk    DiskCondition
	Links   []Link // to each node
}

// State is the faults in force on each node. A State is never changed.
type State []NodeState

// Healthy returns the state of so many running members with nothing wrong,
// followed by the nodes that the given faults will bring in.
func Healthy(members int, faults []workload.Fault) State {
	s := make(State, members)
	for _, f := range faults {
		s = append(s, slices.Repeat(State{{Role: Outside, Process: Down}}, len(joiners(f)))...)
	}
	for i := range s {
		s[i].Links = make([]Link, len(s))
	}
	return s
}

// Members returns the numbers of the nodes that are not outside the cluster.
func (s State) Members() (nodes []int) {
	for i, n := range s {
		if n.Role != Outside {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// Impaired counts the members that cannot vote: those that do not run, whose disks
// take no writes, or that are cut off from more than half of the others.
func (s State) Impaired() (count int) {
	members := s.Members()
	for _, i := range members {
		cut := 0
		for _, j := range members {
			if s[i].Links[j].Cut || s[j].Links[i].Cut {
				cut++
			}
		}
		if n := s[i]; n.Process != Running || n.Disk.Stalled || n.Disk.Full || 2*cut > len(members)-1 {
			count++
		}
	}
	return count
}

// After returns the state that a valid fault leaves.
func (s State) After(f workload.Fault) State {
	next := slices.Clone(s)
	for i := range next {
		next[i].Links = slices.Clone(next[i].Links)
	}
	v := verbs[f.Do]
	for i := range next {
		if v.node != nil && (len(f.Nodes.Numbers) == 0 || slices.Contains(f.Nodes.Numbers, i)) {
			v.node(&next[i], f)
		}
	}
	for _, i := range joiners(f) {
		next[i].Role, next[i].Process = Joining, Running
	}
	for from := range next {
		for to := range next {
			if v.link != nil && from != to && v.route(f, from, to) {
				v.link(&next[from].Links[to], f)
			}
		}
	}
	return next
}

// The ways in which a fault picks links.

// outward: from its nodes to those of To, or else to the rest.
func outward(f workload.Fault, from, to int) bool {
	if len(f.To) > 0 {
		return slices.Contains(f.Nodes.Numbers, from) && slices.Contains(f.To, to)
	}
	return slices.Contains(f.Nodes.Numbers, from) && !slices.Contains(f.Nodes.Numbers, to)
}

func bothWays(f workload.Fault, from, to int) bool {
	return outward(f, from, to) || outward(f, to, from)
}

// touching is bothWays, except that no nodes stands for every link.
func touching(f workload.Fault, from, to int) bool {
	return len(f.Nodes.Numbers) == 0 || bothWays(f, from, to)
}

func millis(f workload.Fault) time.Duration {
	return time.Duration(f.Ms * float64(time.Millisecond))
}
