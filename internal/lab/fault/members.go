package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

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

// newcomers returns the nodes that a fault brings in.
func newcomers(f workload.Fault) []int {
	switch f.Do {
	case "add":
		return f.Nodes.Numbers
	case "replace":
		return f.To
	}
	return nil
}

func leave(n *Node, _ workload.Fault) { n.Role = Leaving }

func settled(n *Node, _ workload.Fault) {
	switch n.Role {
	case Joining:
		n.Role = Member
	case Leaving:
		n.Role = Outside
	}
}

// beginChange also starts the newcomers, each with a cluster file of its own.
func (r *Rig) beginChange(ctx context.Context, f workload.Fault) error {
	change := []string{"node", f.Do}
	if f.Do != "add" {
		for _, i := range f.Nodes.Numbers {
			change = append(change, r.cluster.Nodes[i].Name)
		}
	}
	for _, i := range newcomers(f) {
		change = append(change, r.cluster.Nodes[i].Name+"="+r.cluster.Nodes[i].Addr)
	}
	r.changes = append(r.changes, change)
	if _, err := r.operate(ctx, append(slices.Clone(change), "--detach")); err != nil {
		return err
	}
	for _, i := range newcomers(f) {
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
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("verdict %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}
