package test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

var record = flag.Bool("record", false, "record this release's data and wire in testdata/releases")

// recordedValue begins the values by which a replay knows the answers that must not change.
const recordedValue = "recorded value"

// TestRecord is run once for each release: go test ./test -run TestRecord -record
func TestRecord(t *testing.T) {
	if !*record {
		t.Skip("it needs -record")
	}
	dir := t.TempDir()
	c := adopt(t, localtest.New(t, local.Config{Nodes: 3, Groups: 2, Zones: []string{"east", "west", "north"}, Dir: dir}))
	for _, n := range c.Nodes {
		n.Command = append(n.Command, "--sync-rollback-counter") // so that the rollback counters hold on another machine
	}
	var peers, clients tap
	for _, n := range c.Nodes[:2] {
		behind, err := local.Reserve(1)
		c.check(err)
		defer behind.Release()
		n.Command = append(n.Command, "--peer-listen", behind.Addr())
		peers.listen(c, n.PeerAddr, behind.Addr())
	}
	verdict := func(args ...string) []byte {
		out, err := exec.Command(localtest.Binary(t), append(args, "--cluster-id", c.ID(), "--endpoints", c.Nodes[1].Addr)...).Output()
		c.check(err)
		return out
	}
	var r recording
	decide := func(prefix string) {
		for i := range 8 {
			d := decision{Slot: fmt.Sprint(prefix, i), Key: fmt.Sprint("key-", len(r.Decisions)), Value: fmt.Appendf(nil, "%s \x00\xff %s%d", recordedValue, prefix, i)}
			if i == 7 {
				d.Value = nil
			}
			c.expect(1, &workload.Request{Kind: workload.First, Slot: d.Slot, Key: d.Key, Value: d.Value}, http.StatusCreated, string(d.Value))
			r.Decisions = append(r.Decisions, d)
		}
	}

	// The restart leaves these in tables, and the map has changed.
	c.startAll()
	decide("first/")
	verdict("home", "set", "east/=east")
	decide("east/")
	c.do("stop", 0, 1, 2)
	c.startAll()
	c.do("kill", 2)
	decide("without a third/")
	c.ask(0, read("undecided"))
	verdict("export")
	verdict("inspect", "first/0")

	listener := clients.listen(c, "127.0.0.1:0", c.Nodes[0].Addr)
	stream, err := client.New(c.Endpoints()[:1], client.WithCluster(c.ID()), client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != c.Nodes[0].Addr {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, listener)
	}))
	c.check(err)
	for _, d := range r.Decisions[:4] {
		_, err := stream.Propose(t.Context(), d.Slot, []byte("a rival"))
		c.check(err)
	}
	stream.Close()

	// Node 1 is to know every decision, so that it can answer a replay alone. Node 2 ends in a crash.
	decide("east/last/")
	for _, d := range r.Decisions {
		c.expect(0, read(d.Slot), http.StatusOK, string(d.Value))
	}
	c.do("kill", 1)
	c.do("stop", 0)

	r.Clients = clients.finish()
	for _, talk := range peers.finish() {
		if len(talk.Said) > helloFrom && talk.Said[helloFrom] == 1 {
			talk.Said, talk.Heard = talk.Heard, talk.Said
		}
		if readHello(bytes.NewReader(talk.Heard)) != nil && len(recordedMessages(talk.Said)) > 0 && talk.Said[helloFrom] == 2 && talk.Heard[helloFrom] == 1 {
			r.Peers = append(r.Peers, talk)
		}
	}
	for _, sample := range sampleMessages() {
		r.Samples = append(r.Samples, sample.Append(nil))
	}
	text, err := json.Marshal(r)
	c.check(cmp.Or(err, os.WriteFile(dir+"/recording.json", text, 0o600)))

	for _, n := range c.Nodes {
		c.check(os.Remove(n.Log))
	}
	version, err := exec.Command(localtest.Binary(t), "--version").Output()
	c.check(err)
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	c.check(cmp.Or(w.AddFS(os.DirFS(dir)), w.Close()))
	c.check(os.WriteFile(filepath.Join("testdata/releases", string(regexp.MustCompile(`\d+\.\d+\.\d+`).Find(version))+".zip"), packed.Bytes(), 0o644))
}

// tap passes connections on, and keeps what crosses them.
type tap struct {
	listeners []net.Listener
	running   sync.WaitGroup
	mu        sync.Mutex
	talks     []conversation
}

func (p *tap) listen(c *cluster, address, to string) string {
	listener, err := net.Listen("tcp", address)
	c.check(err)
	p.listeners = append(p.listeners, listener)
	p.running.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			p.running.Go(func() { p.pass(near, to) })
		}
	})
	return listener.Addr().String()
}

func (p *tap) pass(near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	var said, heard bytes.Buffer
	var both sync.WaitGroup
	both.Go(func() { io.Copy(io.MultiWriter(&said, far), near); far.Close() })
	both.Go(func() { io.Copy(io.MultiWriter(&heard, near), far); near.Close() })
	both.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.talks = append(p.talks, conversation{said.Bytes(), heard.Bytes()})
}

func (p *tap) finish() []conversation {
	for _, listener := range p.listeners {
		listener.Close()
	}
	p.running.Wait()
	return p.talks
}
