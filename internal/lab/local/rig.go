package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// ServeCommand is "serve" on a bad disk. Only a binary built with the tag BuildTag has it.
// It finds the disk's control file in the environment variable DiskVariable.
const (
	BuildTag     = "baddisk"
	ServeCommand = "serve-on-bad-disk"
	DiskVariable = "VERDICT_BAD_DISK"
)

// Rig is a local cluster equipped for faults. It does one at a time.
type Rig struct {
	cluster *Cluster
	state   State
	network *Network   // nil if no fault needs it
	ports   *Ports     // where the nodes listen behind their proxies
	changes [][]string // the commands of the changes of members under way
}

// NewRig equips a cluster that has not started yet. It adds only what the given
// faults need, so a run without any measures the nodes as they are shipped.
func NewRig(cluster *Cluster, faults []workload.Fault) (*Rig, error) {
	r := &Rig{cluster: cluster, state: Healthy(len(cluster.Nodes), faults)}
	var needs equipment
	for i, f := range faults {
		if err := errors.Join(layOut(cluster, joiners(f)), Validate(f, len(cluster.Nodes))); err != nil {
			return nil, fmt.Errorf("fault %d: %w", i+1, err)
		}
		needs |= verbs[f.Do].needs
	}
	var errs []error
	if needs&ownCores != 0 && len(cluster.cfg.Cores) == 0 {
		return nil, errors.New("only a node with cores of its own can be made to share them; add --pin or --deployed")
	}
	if needs&badDisks != 0 {
		errs = append(errs, r.fitBadDisks())
	}
	if needs&proxies != 0 {
		errs = append(errs, r.fitProxies())
	}
	if err := errors.Join(errs...); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// layOut adds nodes to the cluster. They get their numbers in order.
func layOut(cluster *Cluster, joiners []int) error {
	for _, number := range joiners {
		if number != len(cluster.Nodes) {
			return fmt.Errorf("the next new node is number %d, not %d", len(cluster.Nodes), number)
		}
		if _, err := cluster.Add(); err != nil {
			return err
		}
	}
	return nil
}

// Start applies the faults that hold from the beginning, starts the first
// members, and waits until they are ready.
func (r *Rig) Start(ctx context.Context, lasting ...workload.Fault) error {
	for _, f := range lasting {
		if err := r.Apply(ctx, f); err != nil {
			return err
		}
	}
	founders := *r.cluster
	founders.Nodes = founders.Nodes[:len(r.state.Members())]
	return founders.Start(ctx)
}

func (r *Rig) fitBadDisks() error {
	first := r.cluster.Nodes[0]
	if len(first.Command) < 2 || first.Command[1] != "serve" {
		return errors.New("only Verdict's nodes can be given a bad disk")
	}
	binary, err := withBadDisk(first.Command[0], filepath.Dir(first.Data))
	if err != nil {
		return err
	}
	for i, n := range r.cluster.Nodes {
		n.Command[0], n.Command[1] = binary, ServeCommand
		n.Env = append(n.Env, DiskVariable+"="+diskControl(n))
		if err := r.setDisk(i, DiskCondition{}); err != nil {
			return err
		}
	}
	return nil
}

// withBadDisk returns a binary that has ServeCommand: the given one if it has. If that is
// this very program, it builds one into dir, from the source in the working directory.
// A cluster without a binary is left as it is, for its owner to give it one.
func withBadDisk(binary, dir string) (string, error) {
	if binary == "" || exec.Command(binary, ServeCommand, "--help").Run() == nil {
		return binary, nil
	}
	missing := fmt.Errorf("%s cannot fail its own disk, as this workload needs: run the command inside Verdict's source, "+
		"or use a binary from 'go build -tags %s ./cmd/verdict'", binary, BuildTag)
	if self, _ := os.Executable(); binary != self {
		return "", missing
	}
	built, err := filepath.Abs(filepath.Join(dir, "verdict-"+BuildTag))
	if err != nil {
		return "", err
	}
	const main = "github.com/verdict-project/verdict/cmd/verdict"
	if exec.Command("go", "list", main).Run() != nil {
		return "", missing
	}
	fmt.Fprintln(os.Stderr, "The workload fails disks, so the nodes are built from the source in this directory.")
	if output, err := exec.Command("go", "build", "-tags", BuildTag, "-ldflags=-s -w", "-o", built, main).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return built, nil
}

func (r *Rig) fitProxies() (err error) {
	if r.ports, err = Reserve(len(r.cluster.Nodes)); err != nil {
		return err
	}
	r.network = NewNetwork(dialler)
	for i, n := range r.cluster.Nodes {
		private := fmt.Sprintf("127.0.0.1:%d", r.ports.First+i)
		n.Command = append(n.Command, "--peer-listen", private)
		if err := r.network.Attach(i, n.PeerAddr, private); err != nil {
			return err
		}
	}
	return nil
}

// dialler reads which node opened a connection. It relies on nodes getting their ids in the order of their
// numbers, from 1.
func dialler(conn io.Reader) (int, []byte, error) {
	id, greeting, err := peer.ReadDialler(conn)
	return int(id) - 1, greeting, err
}

// Dialler returns a way to reach the nodes from the machine of one of them, over the
// same links as that node. The rig must have been equipped for a fault of the network.
func (r *Rig) Dialler(from int) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return r.network.Dial(ctx, from, slices.Index(r.cluster.Endpoints(), address), address)
	}
}

// State returns the faults in force.
func (r *Rig) State() State { return r.state }

// Apply does a fault of a kind that NewRig was given. Its nodes must be numbers.
func (r *Rig) Apply(ctx context.Context, f workload.Fault) error {
	if err := Validate(f, len(r.state)); err != nil {
		return err
	}
	was := r.state
	r.state = was.After(f)
	for i, n := range r.state {
		if n.Disk != was[i].Disk {
			if err := r.setDisk(i, n.Disk); err != nil {
				return err
			}
		}
		for to, link := range n.Links {
			if link != was[i].Links[to] {
				r.network.Set(i, to, link)
			}
		}
	}
	if act := verbs[f.Do].act; act != nil {
		return act(r, ctx, f)
	}
	return nil
}

func (r *Rig) setDisk(node int, c DiskCondition) error {
	return SetDisk(diskControl(r.cluster.Nodes[node]), c)
}

func diskControl(n *Node) string { return n.Data + ".disk" }

// Close takes the proxies down. The cluster is its owner's to close.
func (r *Rig) Close() {
	if r.network != nil {
		r.network.Close()
	}
	r.ports.Release()
}

// Changes of members are made as an operator makes them, with "verdict node".
// Each is only begun, so that other faults can strike while it is under way.

// Role is a node's part in the cluster.
type Role uint8

// The roles. A node that is Joining or Leaving may or may not hold its seats.
const (
	Member Role = iota
	Joining
	Leaving
	Outside // not added yet, or removed
)

// new nodes returns the nodes that a fault brings in.
func joiners(f workload.Fault) []int {
	switch f.Do {
	case "add":
		return f.Nodes.Numbers
	case "replace":
		return f.To
	}
	return nil
}

func leave(n *NodeState, _ workload.Fault) { n.Role = Leaving }

func settled(n *NodeState, _ workload.Fault) {
	switch n.Role {
	case Joining:
		n.Role = Member
	case Leaving:
		n.Role = Outside
	case Member, Outside:
	}
}

// beginChange also starts the new nodes, each with a cluster file of its own.
func (r *Rig) beginChange(ctx context.Context, f workload.Fault) error {
	change := []string{"node", f.Do}
	if f.Do != "add" {
		for _, i := range f.Nodes.Numbers {
			change = append(change, r.cluster.Nodes[i].Name)
		}
	}
	for _, i := range joiners(f) {
		change = append(change, r.cluster.Nodes[i].Name+"="+r.cluster.Nodes[i].Addr)
	}
	r.changes = append(r.changes, change)
	if _, err := r.operate(ctx, append(slices.Clone(change), "--detach")); err != nil {
		return err
	}
	for _, i := range joiners(f) {
		n := r.cluster.Nodes[i]
		file, err := r.operate(ctx, []string{"node", "map"})
		if err != nil {
			return err
		}
		n.Command[slices.Index(n.Command, r.cluster.File)] = n.Data + ".yaml"
		if err := errors.Join(os.WriteFile(n.Data+".yaml", file, 0o644), n.Start()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) setHome(ctx context.Context, f workload.Fault) error {
	_, err := r.operate(ctx, []string{"home", "set", f.Rule, "--detach"})
	return err
}

// settle repeats the commands of the changes begun, which now wait for their end.
func (r *Rig) settle(ctx context.Context, _ workload.Fault) error {
	var errs []error
	for _, change := range r.changes {
		_, err := r.operate(ctx, change)
		errs = append(errs, err)
	}
	r.changes = nil
	return errors.Join(errs...)
}

func (r *Rig) operate(ctx context.Context, args []string) ([]byte, error) {
	var endpoints []string
	for i, n := range r.state {
		if n.Role == Member && n.Process == Running {
			endpoints = append(endpoints, r.cluster.Nodes[i].Addr)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, RecoveryTime)
	defer cancel()
	flags := []string{"--endpoints", strings.Join(endpoints, ","), "--timeout", RecoveryTime.String()}
	cmd := exec.CommandContext(ctx, r.cluster.Nodes[0].Command[0], slices.Concat(args, flags, r.cluster.Flags)...)
	cmd.Env = append(cmd.Environ(), "VERDICT_CLUSTER="+r.cluster.ID())
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("verdict %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}
