package node_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// cluster is real nodes in this process: real sockets, and the store on a file
// system in memory that can lose what was not synced.
type cluster struct {
	t       testing.TB
	layout  *topology.Map
	members []*member
	certs   string // the directory of the certificates, if the nodes use TLS
	// unstamped is set if no node exchanges stamps, so that a rollback stays unnoticed however long the test takes.
	unstamped bool
}

type member struct {
	*node.Node // nil while stopped
	disk       *pebblefs.Mem
	fs         vfs.FS // disk, or a wrapper of it
	counterDir string
	stateDirs  []string
	trustDisk  bool
	unstamped  bool
	metrics    *prometheus.Registry
	file       *topology.Map // its cluster file, if it is no founder
	dial       func(address string) (net.Conn, error)
	listener   net.Listener
	firstDisk  replica.DiskID // as the record of the founding would have it
}

// newCluster describes a cluster, and starts none of its nodes.
func newCluster(t testing.TB, size, groups int) *cluster {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	return newLoneCluster(t, size, groups)
}

// newLoneCluster is newCluster for a test that no other may run beside.
func newLoneCluster(t testing.TB, size, groups int) *cluster {
	c := &cluster{t: t}
	ports, err := local.Reserve(2 * size)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	var nodes []topology.Node
	for i := range size {
		nodes = append(nodes, topology.Node{Name: "n" + strconv.Itoa(i), Address: fmt.Sprintf("127.0.0.1:%d", ports.First+2*i)})
		c.members = append(c.members, &member{counterDir: t.TempDir()})
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
	if c.layout, _, err = topology.New(nodes, groups); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.stop(c.all()...) })
	return c
}

func startCluster(t testing.TB, size, groups int) *cluster {
	c := newCluster(t, size, groups)
	c.start(c.all()...)
	c.ready(c.all()...)
	return c
}

func startUnstamped(t testing.TB, size, groups int) *cluster {
	c := newCluster(t, size, groups)
	c.unstamped = true
	c.start(c.all()...)
	c.ready(c.all()...)
	return c
}

func (c *cluster) all() (all []int) {
	for i := range c.members {
		all = append(all, i)
	}
	return all
}

func (c *cluster) setDisk(i int, disk *pebblefs.Mem) {
	c.members[i].disk, c.members[i].fs = disk, roomy{disk}
}

// roomy answers the one question that the memory file system cannot.
type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func (c *cluster) start(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		m := c.members[i]
		file := cmp.Or(m.file, c.layout)
		self, _ := file.NodeNamed("n" + strconv.Itoa(i))
		listener, err := net.Listen("tcp", self.PeerAddress())
		if m.metrics, m.listener = prometheus.NewRegistry(), listener; err == nil {
			m.Node, err = node.Start(node.Config{
				Map: file, Name: self.Name, Dir: "/data", PeerListener: listener, FS: m.fs, CounterDir: m.counterDir, TrustDisk: m.trustDisk,
				Unstamped: m.unstamped || c.unstamped, Metrics: m.metrics, Dial: m.dial, Guard: c.guard(self.Name), StateDirs: m.stateDirs,
			})
		}
		if err != nil {
			c.t.Fatal(err)
		}
	}
	for _, i := range nodes {
		c.members[i].permit()
	}
}

// permit stands for a "verdict bootstrap" that never ends: at every start the node gets the permit for its first disk.
func (m *member) permit() {
	for end := time.Now().Add(time.Minute); m.firstDisk == 0 && m.file == nil && time.Now().Before(end); time.Sleep(time.Millisecond) {
		m.firstDisk = m.Replicas().Founding().Disk
	}
	m.Replicas().Permit(m.firstDisk)
}

// guard returns nil for plain text.
func (c *cluster) guard(name string) (guard *access.Guard) {
	if c.certs == "" {
		return nil
	}
	authority, err := access.OpenAuthority(c.certs, c.layout.Cluster)
	if err == nil && !authority.HasNode(name) {
		_, err = authority.IssueNode(name, []string{"127.0.0.1"}, time.Now().Add(time.Hour))
	}
	if err == nil {
		_, err = authority.IssueClient("app", access.Rights{}, time.Now().Add(time.Hour)) // which makes access.yaml
	}
	if err == nil {
		guard, err = access.NewGuard(c.certs, c.layout.Cluster, name)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return guard
}

func (c *cluster) stop(nodes ...int) {
	for _, i := range nodes {
		if m := c.members[i]; m.Node != nil {
			_ = m.Close()
			m.Node = nil
		}
	}
}

// snapshot returns what a node's disk would hold if it lost power now.
func (c *cluster) snapshot(i int) *pebblefs.Mem {
	return c.members[i].disk.CrashClone(pebblefs.Crash{})
}

// reboot loses the rollback counters of stopped nodes, as a reboot does.
func (c *cluster) reboot(nodes ...int) {
	for _, i := range nodes {
		c.members[i].counterDir = c.t.TempDir()
	}
}

// eventually waits far longer than any machine should need.
func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(end) {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) ready(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(c.members[i].Replicas().Ready)
	}
}

func (c *cluster) do(at int, req node.Request) node.Result {
	return c.members[at].Do(context.Background(), req)
}

// insist asks until it gets an answer, as a client would.
func (c *cluster) insist(at int, req node.Request) node.Result {
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if result := c.do(at, req); result.Outcome < node.Unavailable || result.Outcome == node.Sealed || result.Outcome == node.Retired || time.Now().After(end) {
			return result
		}
	}
}

func (c *cluster) expect(at int, req node.Request, outcome node.Outcome, value string) {
	c.t.Helper()
	if got := c.insist(at, req); got.Outcome != outcome || got.Value != value {
		c.t.Errorf("%+v at node %d: got %+v, want %v %q", req, at, got, outcome, value)
	}
}

func propose(slot, key, value string) node.Request {
	return node.Request{Slot: slot, Propose: true, Proposal: paxos.Proposal{Key: key, Value: value}}
}

func read(slot string) node.Request { return node.Request{Slot: slot} }

// each calls f for count slots, several at a time.
func each(prefix string, count int, f func(slot string)) {
	const workers = 32
	var all sync.WaitGroup
	for worker := range workers {
		all.Go(func() {
			for i := worker; i < count; i += workers {
				f(prefix + strconv.Itoa(i))
			}
		})
	}
	all.Wait()
}

// decide has each slot decide its own name.
func (c *cluster) decide(at int, prefix string, count int) {
	each(prefix, count, func(slot string) { c.expect(at, propose(slot, "first", slot), node.Won, slot) })
}

// challenge checks that a rival loses each slot that decide has decided.
func (c *cluster) challenge(at int, prefix string, count int) {
	each(prefix, count, func(slot string) { c.expect(at, propose(slot, "rival", "other"), node.Lost, slot) })
}
