// Package local runs a cluster of real node processes on loopback, and injects faults into it.
//
//   - cluster.go, node.go, ports.go: starting, stopping and freezing processes
//   - bootstrap.go: founding a new cluster
//   - faults.go: each kind of fault in a workload, and the state that it leaves
//   - rig.go: equipping a cluster for some faults, and applying them
//   - files.go: emptying, rolling back and damaging a stopped node's data
//   - baddisk.go, network.go: the disk and the network that can be made to fail
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// In a cluster of more than crowd nodes, each runs with GOMAXPROCS=1.
const crowd = 32

// Config describes a local cluster.
type Config struct {
	// Binary is the verdict binary that the nodes run. Without one the caller
	// sets each node's Command, and so runs another system by the same code.
	Binary string

	Dir    string // holds the cluster file, and each node's data and log
	Nodes  int    // default 5
	Groups int    // default: that of `verdict init`

	Zones []string // of the first nodes, if they have any
	Homes []string // the home rules, each as PREFIX=ZONE

	ForRestore bool // as the flag of `verdict init`

	// FirstPort puts node i on FirstPort+2i, as a cluster that outlives this
	// process needs. By default the nodes get free ports.
	FirstPort int

	TLS bool // makes the nodes require TLS and credentials
	// Mutual makes the credential of Cluster.Client a certificate, and not a token.
	Mutual bool

	// Cores confines node i to the core Cores[i], going round if there are too few.
	Cores []int
	// CoresEach, if above 1, gives each node so many of Cores in turn. It must divide their number.
	CoresEach int
}

// Cluster is a set of nodes on this machine.
type Cluster struct {
	Nodes []*Node
	File  string // the cluster file

	// Client reaches the nodes with every right, and so does a command given Flags.
	Client access.Client
	Flags  []string

	cfg       Config
	proxies   []*Node
	authority *access.Authority // nil without TLS
}

// New lays a cluster out in cfg.Dir and starts nothing. It keeps a cluster file
// and data that it finds there.
func New(cfg Config) (*Cluster, error) {
	c := &Cluster{File: filepath.Join(cfg.Dir, "cluster.yaml"), cfg: cfg}
	err := c.grow(cmp.Or(cfg.Nodes, 5))
	if err == nil && cfg.Binary != "" {
		err = c.writeFile()
	}
	if err == nil && cfg.TLS {
		err = c.secure()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) grow(size int) error {
	for len(c.Nodes) < size {
		if _, err := c.Add(); err != nil {
			return err
		}
	}
	return os.MkdirAll(c.cfg.Dir, 0o755)
}

// Add lays out one more node. It does not make it a member of the cluster, and
// must not run at the same time as any other method.
func (c *Cluster) Add() (*Node, error) {
	name := "n" + strconv.Itoa(len(c.Nodes))
	path := filepath.Join(c.cfg.Dir, name)
	// The directory keeps its old suffix, so that a cluster kept by an earlier build finds its counters.
	n := &Node{Name: name, Data: path, CounterDir: path + ".mark", Log: path + ".log"}
	n.Command = []string{c.cfg.Binary, "serve", "--cluster", c.File, "--node", name, "--data", n.Data, "--rollback-counter-dir", n.CounterDir}
	if c.cfg.Nodes > crowd {
		// With a thread for every core, a thousand nodes could use up the machine's
		// process ids. Even a second one costs a fifth more, in waking and spinning.
		n.Env = []string{"GOMAXPROCS=1"}
	}
	if cores := c.cfg.Cores; len(cores) > 0 {
		each := max(1, c.cfg.CoresEach)
		n.cores = cores[len(c.Nodes)*each%len(cores):][:each]
	}
	port := c.cfg.FirstPort + 2*len(c.Nodes)
	if c.cfg.FirstPort == 0 {
		var err error
		if n.ports, err = Reserve(2); err != nil {
			return nil, err
		}
		port = n.ports.First
	}
	n.Addr, n.PeerAddr = loopback(port), loopback(port+1)
	c.Nodes = append(c.Nodes, n)
	return n, c.certify(n)
}

// writeFile asks the binary for the cluster file, since another version of
// Verdict may write another file than this one would.
func (c *Cluster) writeFile() error {
	if _, err := os.Stat(c.File); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	cfg := c.cfg
	args := []string{"init"}
	if cfg.Groups > 0 {
		args = append(args, "--groups", strconv.Itoa(cfg.Groups))
	}
	if cfg.ForRestore {
		args = append(args, "--for-restore")
	}
	for _, rule := range cfg.Homes {
		args = append(args, "--home", rule)
	}
	for i, n := range c.Nodes {
		if args = append(args, n.Name+"="+n.Addr); i < len(cfg.Zones) {
			args[len(args)-1] += "@" + cfg.Zones[i]
		}
	}
	var stderr bytes.Buffer
	cmd := exec.Command(cfg.Binary, args...)
	cmd.Stderr = &stderr
	file, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%s init: %w: %s", cfg.Binary, err, bytes.TrimSpace(stderr.Bytes()))
	}
	if err := os.WriteFile(c.newMark(), nil, 0o644); err != nil {
		return err
	}
	return os.WriteFile(c.File, file, 0o644)
}

// Endpoints returns the addresses at which clients reach the nodes.
func (c *Cluster) Endpoints() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

// Start starts every node that is not running, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

// StartProxy runs the given binary's "verdict proxy" for the cluster, until Close, and waits until it is ready.
func (c *Cluster) StartProxy(ctx context.Context, binary string) (*Node, error) {
	ports, err := Reserve(1)
	if err != nil {
		return nil, err
	}
	n := &Node{Name: "proxy", Addr: ports.Addr(), Log: filepath.Join(c.cfg.Dir, "proxy.log"), ports: ports}
	n.Command = append([]string{binary, "proxy", "--listen", n.Addr, "--cluster-id", c.ID(), "--endpoints", strings.Join(c.Endpoints(), ",")}, c.Flags...)
	c.proxies = append(c.proxies, n)
	if err := n.Start(); err != nil {
		return nil, err
	}
	return n, n.WaitReady(ctx)
}

// WaitReady founds the cluster if it is new, and waits until every node is ready. It fails as soon as one has
// exited, since the others may then wait for ever.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var first sync.Once
	var failure error
	var wg sync.WaitGroup
	await := func(step func(context.Context) error) {
		wg.Go(func() {
			if err := step(ctx); err != nil {
				first.Do(func() { failure = err })
				cancel(err)
			}
		})
	}
	await(c.Bootstrap)
	for _, n := range c.Nodes {
		await(n.WaitReady)
	}
	wg.Wait()
	return failure
}

// Stop asks every node to stop, and waits until all have.
func (c *Cluster) Stop() error {
	return each(c.Nodes, (*Node).Stop)
}

// Close kills what still runs and frees the ports. The files stay.
func (c *Cluster) Close() {
	all := slices.Concat(c.Nodes, c.proxies)
	_ = each(all, (*Node).Kill) // Kill fails only for a process that is not ours
	for _, n := range all {
		n.ports.Release()
	}
}

// faults are what Apply can do to a node, by their names in a workload file.
var faults = map[string]func(*Node) error{
	"start":    (*Node).Start,
	"stop":     (*Node).Stop,
	"kill":     (*Node).Kill,
	"pause":    (*Node).Pause,
	"resume":   (*Node).Resume,
	"wipe":     (*Node).Wipe,
	"snapshot": (*Node).Snapshot,
	"restore":  (*Node).Restore,
	"corrupt":  (*Node).Corrupt,
}

// Apply does the named fault to the numbered nodes, all at once.
func (c *Cluster) Apply(fault string, nodes ...int) error {
	do, ok := faults[fault]
	if !ok {
		return fmt.Errorf("a local cluster cannot %q its nodes", fault)
	}
	chosen := make([]*Node, len(nodes))
	for i, number := range nodes {
		if number < 0 || number >= len(c.Nodes) {
			return fmt.Errorf("cannot %s node %d: the nodes are 0 to %d", fault, number, len(c.Nodes)-1)
		}
		chosen[i] = c.Nodes[number]
	}
	return each(chosen, do)
}

func each(nodes []*Node, do func(*Node) error) error {
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = do(n) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

const credentialLife = 365 * 24 * time.Hour

// secure makes the cluster's authority, and a credential that may do anything.
func (c *Cluster) secure() error {
	m, err := new(topology.Map), error(nil)
	if c.cfg.Binary != "" { // another system has no cluster file
		if m, err = topology.Load(c.File); err != nil {
			return err
		}
	}
	if c.authority, err = access.OpenAuthority(c.certs(), m.Cluster); err != nil {
		return err
	}
	issue := c.authority.IssueToken
	if c.cfg.Mutual {
		issue = c.authority.IssueClient
	}
	credential, err := issue("lab", access.Rights{Admin: true, Propose: []string{""}}, time.Now().Add(credentialLife))
	if err != nil {
		return err
	}
	ca := filepath.Join(c.certs(), access.CAFile)
	c.Flags = []string{"--ca", ca, "--credential", credential.Path}
	if c.Client, err = access.LoadClient(ca, credential.Path); err != nil {
		return err
	}
	return each(c.Nodes, c.certify)
}

// certify gives a node a certificate and the flag --tls, if the cluster has TLS.
func (c *Cluster) certify(n *Node) error {
	if c.authority == nil {
		return nil
	}
	n.Command, n.client = append(n.Command, "--tls", c.certs()), c.Client
	_, err := c.authority.IssueNode(n.Name, []string{"127.0.0.1"}, time.Now().Add(credentialLife))
	return err
}

func (c *Cluster) certs() string { return filepath.Join(c.cfg.Dir, "certs") }
