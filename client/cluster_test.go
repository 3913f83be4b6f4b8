package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server"
)

// patience is far longer than any machine should need.
const patience = time.Minute

// TestMain runs a cluster for the examples.
func TestMain(m *testing.M) {
	if name := os.Getenv(ownerVariable); name != "" {
		beAnOwner(name)
		return
	}
	c, err := newCluster(3)
	if err != nil {
		log.Fatal(err)
	}
	defer c.close()
	endpoints, clusterID = c.endpoints(), c.layout.Cluster.String()
	m.Run()
}

// cluster is real nodes in this process, each behind a gate.
type cluster struct {
	layout *topology.Map
	nodes  []*member
	dir    string
	ports  *local.Ports
}

type member struct {
	*gate           // at the address in the map
	backdoor string // where the node really listens
	config   server.Config
	stop     func()
}

func startCluster(t *testing.T, size int) *cluster {
	t.Helper()
	c, err := newCluster(size)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.close)
	return c
}

func newCluster(size int) (c *cluster, err error) {
	c = &cluster{}
	if c.dir, err = os.MkdirTemp("", "verdict-client-"); err != nil {
		return nil, err
	}
	if c.ports, err = local.Reserve(3 * (size + 1)); err != nil { // with room for a new node
		return nil, err
	}
	var nodes []topology.Node
	for i := range size {
		nodes = append(nodes, topology.Node{Name: "n" + strconv.Itoa(i), Address: c.address(3 * i)})
	}
	if c.layout, _, err = topology.New(nodes, 4); err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if err := c.add(n); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if _, err := (bootstrap.Bootstrap{Map: c.layout, Record: bootstrap.RecordFile(filepath.Join(c.dir, "founders.json"))}).Run(ctx); err != nil {
		return nil, err
	}
	return c, eventually(c.ready)
}

// address returns one of the cluster's ports. Each node has three.
func (c *cluster) address(port int) string { return "127.0.0.1:" + strconv.Itoa(c.ports.First+port) }

// add starts the next node of the map.
func (c *cluster) add(n topology.Node) (err error) {
	m := &member{backdoor: c.address(3*len(c.nodes) + 2)}
	m.config = server.Config{Listen: m.backdoor, Node: node.Config{
		Map: c.layout, Name: n.Name, Logger: slog.New(slog.DiscardHandler),
		Dir: filepath.Join(c.dir, n.Name), CounterDir: filepath.Join(c.dir, "counters"),
	}}
	if m.gate, err = newGate(n.Address, m.backdoor); err != nil {
		return err
	}
	m.start()
	c.nodes = append(c.nodes, m)
	return nil
}

// replace has the cluster give a node's seats to a new node, starts that, and waits until it has them.
func (c *cluster) replace(old *member) error {
	newNode := topology.Node{Name: "added", Address: c.address(3 * len(c.nodes))}
	change := fmt.Sprintf(`{"add": %q, "remove": %q}`, newNode, old.config.Node.Name)
	fetch := func() (err error) {
		if _, err = c.nodes[0].call("POST", "/v1/members", change); err != nil {
			return err
		}
		file, err := c.nodes[0].call("GET", "/v1/cluster", "")
		if err != nil {
			return err
		}
		if c.layout, err = topology.Parse(file); err == nil && c.layout.Version == 0 {
			err = errors.New("the map has not changed")
		}
		return err
	}
	if err := eventually(fetch); err != nil {
		return err
	}
	if err := c.add(newNode); err != nil {
		return err
	}
	return eventually(func() error {
		if err := fetch(); err != nil || !c.layout.Moving() {
			return err
		}
		return errors.New("seats are moving")
	})
}

// call makes an HTTP request that no gate sees.
func (m *member) call(method, path, body string, ticket ...string) ([]byte, error) {
	request, err := http.NewRequest(method, "http://"+m.backdoor+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header["Verdict-Ticket"] = ticket
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if given := response.Header.Get("Verdict-Ticket"); given != "" && ticket == nil {
		return m.call(method, path, body, given)
	}
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s at %s: %s", path, m.config.Node.Name, answer)
	}
	return answer, err
}

func (m *member) start() {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := server.Run(ctx, m.config); err != nil {
			panic(err)
		}
	}()
	m.stop = func() { cancel(); <-ended }
}

func (c *cluster) ready() error {
	for _, m := range c.nodes {
		if _, err := m.call("GET", "/readyz", ""); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) close() {
	for _, m := range c.nodes {
		m.close()
		m.stop()
	}
	c.ports.Release()
	os.RemoveAll(c.dir)
}

func (c *cluster) endpoints() (addresses []string) {
	for _, n := range c.layout.Nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// connect returns a client of the cluster.
func (c *cluster) connect(t *testing.T, endpoints []string, opts ...client.Option) *client.Client {
	t.Helper()
	return connect(t, endpoints, append(opts, client.WithCluster(c.layout.Cluster.String()))...)
}

// home returns the first replica in the slot's order.
func (c *cluster) home(slot string) *member {
	route := c.layout.Locate(slot)
	return c.nodes[c.layout.Groups[route.Group][route.Order[0]].Node-1]
}

// slotAt returns a fresh slot whose home is m.
func (c *cluster) slotAt(m *member) string {
	for {
		if slot := freshSlot(); c.home(slot) == m {
			return slot
		}
	}
}

// settle waits until the client sends a proposal to its home alone, for each
// of the given homes.
func (c *cluster) settle(t *testing.T, cl *client.Client, homes ...*member) {
	t.Helper()
	for _, home := range homes {
		err := eventually(func() error {
			slot := c.slotAt(home)
			mustWin(t, cl, slot)
			for _, m := range c.nodes {
				if m.saw(slot) != (m == home) {
					return errors.New("the client does not go straight to " + home.config.Node.Name)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func eventually(check func() error) error {
	for end := time.Now().Add(patience); ; time.Sleep(5 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(end) {
			return err
		}
	}
}
