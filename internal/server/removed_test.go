package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// replaceFirst starts the cluster, and has a new node, d, take the place of a. The command is run at a itself, to its end.
func (l *locked) replaceFirst() (d *member) { return l.replaceFirstAfter(func() {}) }

func (l *locked) replaceFirstAfter(started func()) (d *member) {
	t, a := l.t, l.members[0]
	ports, err := local.Reserve(2)
	must(t, err)
	t.Cleanup(ports.Release)
	command := &admin.Client{Addresses: []string{a.addr}, Access: l.certificate("admin", almighty, tomorrow), Timeout: patience}
	l.start()
	started()
	change := topology.ChangeRequest{Remove: "a", Add: "d=" + ports.Addr()}
	_, err = command.ChangeMembers(t.Context(), change)
	must(t, err)
	_, err = l.authority.IssueNode("d", []string{"127.0.0.1"}, tomorrow)
	must(t, err)

	d = &member{t: t, addr: ports.Addr(), cfg: a.cfg, client: a.client}
	d.cfg.Node.Name, d.cfg.Node.Dir, d.cfg.Node.CounterDir = "d", t.TempDir(), t.TempDir()
	d.cfg.Node.Map, err = command.CurrentMap(t.Context())
	must(t, err)
	d.start()
	eventually(t, "a is replaced", func() bool {
		progress, err := command.ChangeMembers(t.Context(), change)
		must(t, err)
		return progress.Done
	})
	return d
}

func TestWithTLSARemovedNodeOnAnEmptyDiskLearnsThatItWasRemoved(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, app := l.members[0], l.certificate("app", almighty, tomorrow)
	d := l.replaceFirst()
	a.stop()
	a.cfg.Node.Dir, a.cfg.Node.CounterDir = t.TempDir(), t.TempDir()
	a.start()
	eventually(t, "a knows", func() bool { return a.get("/readyz").says("has been removed") })
	refused := a.as(app).propose("slot", "value")
	refused.isProblem(http.StatusServiceUnavailable, "unavailable")
	refused.has("has been removed")

	// It remembers that with nobody to tell it, and so cannot found the cluster with others that have lost their disks.
	for _, m := range append(l.members, d) {
		m.stop()
	}
	a.start()
	eventually(t, "a remembers", func() bool { return a.get("/readyz").says("has been removed") })
}

func TestWithTLSTheOpenLinksOfARemovedNodeAreClosed(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	app := l.certificate("app", almighty, tomorrow)
	l.replaceFirst()
	// An idle link would close by itself, after half a minute. A refusal shows that these did not wait for that.
	eventually(t, "a has been refused", func() bool { return l.logged("node a has been removed from the cluster") })
	eventually(t, "a has no link", func() bool {
		return l.members[0].as(app).get("/metrics").says("verdict_peer_connections 0\n")
	})
}

func TestAMapThatMayBeStaleIsNotGivenAsCurrent(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	file := string(a.cfg.Node.Map.Marshal())
	eventually(t, "a gives the current map", func() bool { return a.get("/v1/cluster?current=true").body == file })
	b.stop()
	c.stop()
	a.get("/v1/cluster?current=true").isProblem(http.StatusServiceUnavailable, "unavailable")
	a.get("/v1/cluster").is(http.StatusOK, file)
}

// A wait outlasts an outage, but this node will never hear of a decision again.
func TestWithTLSARemovedNodeKeepsNoReadWaiting(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, wait := l.members[0].as(l.certificate("app", almighty, tomorrow)), head("GET", "/v1/slots/never?wait=1h")
	var early *conn
	l.replaceFirstAfter(func() { early = a.dial().send(wait) })
	early.SetDeadline(time.Now().Add(patience))
	for _, c := range []*conn{early, a.dial().send(wait)} {
		refused := c.receive()
		refused.isProblem(http.StatusServiceUnavailable, "unavailable")
		refused.has("has been removed")
	}
}
