package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/diskfault"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/netfault"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// verb is one kind of fault. Any of its parts may be missing.
type verb struct {
	// node says what lasts of it on each node named. link says what lasts on
	// each link that route picks.
	node  func(*Node, workload.Fault)
	link  func(*netfault.Link, workload.Fault)
	route func(f workload.Fault, from, to int) bool
	// act does what the network and the disks do not do by following the State.
	act func(*Rig, context.Context, workload.Fault) error

	needs equipment
	orAll bool // naming no nodes means all of them
}

// equipment is what a cluster must be started with for a fault to be possible.
type equipment uint8

const (
	proxies equipment = 1 << iota
	badDisks
)

// verbs is described for users in workloads/README.md.
var verbs = map[string]verb{
	"start":  {node: change(Down, Running), act: plain},
	"stop":   {node: down, act: plain},
	"kill":   {node: down, act: plain},
	"pause":  {node: change(Running, Paused), act: plain},
	"resume": {node: change(Paused, Running), act: plain},
	"await":  {act: (*Rig).await},

	"wipe":       {act: plain},
	"snapshot":   {act: plain},
	"restore":    {act: plain},
	"corrupt":    {act: plain},
	"truncate":   {act: each(truncate)},
	"rot":        {act: each(rot)},
	"reboot":     {node: down, act: reboot},
	"power-loss": {node: down, act: (*Rig).losePower, needs: badDisks},

	"slow-disk":   {node: func(n *Node, f workload.Fault) { n.Disk.Flush = millis(f) }, needs: badDisks},
	"stall-disk":  {node: func(n *Node, _ workload.Fault) { n.Disk.Stalled = true }, needs: badDisks},
	"slow-reads":  {node: func(n *Node, f workload.Fault) { n.Disk.Read = millis(f) }, needs: badDisks},
	"stall-reads": {node: func(n *Node, _ workload.Fault) { n.Disk.ReadsStalled = true }, needs: badDisks},
	"fill-disk":   {node: func(n *Node, _ workload.Fault) { n.Disk.Full = true }, needs: badDisks},
	"mend-disk":   {node: func(n *Node, _ workload.Fault) { n.Disk = diskfault.Condition{} }},

	"isolate": {link: cut, route: bothWays, needs: proxies},
	"mute":    {link: cut, route: outward, needs: proxies},
	"heal":    {link: func(l *netfault.Link, _ workload.Fault) { l.Cut = false }, route: touching, needs: proxies, orAll: true},
	"delay":   {link: func(l *netfault.Link, f workload.Fault) { l.Delay = millis(f) }, route: touching, needs: proxies, orAll: true},
	"loss":    {link: func(l *netfault.Link, f workload.Fault) { l.Loss = f.Share }, route: touching, needs: proxies, orAll: true},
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

func change(from, to Process) func(*Node, workload.Fault) {
	return func(n *Node, _ workload.Fault) {
		if n.Process == from {
			n.Process = to
		}
	}
}

func down(n *Node, _ workload.Fault) { n.Process = Down }

func cut(l *netfault.Link, _ workload.Fault) { l.Cut = true }

// plain is a fault that a local cluster knows by the same name.
func plain(r *Rig, _ context.Context, f workload.Fault) error {
	return r.cluster.Apply(f.Do, f.Nodes.Numbers...)
}

func each(do func(*local.Node, workload.Fault) error) func(*Rig, context.Context, workload.Fault) error {
	return func(r *Rig, _ context.Context, f workload.Fault) error {
		var errs []error
		for _, i := range f.Nodes.Numbers {
			errs = append(errs, do(r.cluster.Nodes[i], f))
		}
		return errors.Join(errs...)
	}
}

// reboot kills the nodes and takes their marks, which last only for one boot.
func reboot(r *Rig, ctx context.Context, f workload.Fault) error {
	unmark := each(func(n *local.Node, _ workload.Fault) error { return os.RemoveAll(n.MarkDir) })
	return errors.Join(r.cluster.Apply("kill", f.Nodes.Numbers...), unmark(r, ctx, f))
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
	time.Sleep(diskfault.Lag + 5*lastFlush/2)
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
