package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// stub is a node that obeys any request, whichever cluster that is meant for.
type stub struct {
	layout *topology.Map // nil for a server that is no node, and says 200 to everything
	alone  bool          // it has no majority
	posts  atomic.Int32
}

func newMap(t *testing.T) *topology.Map {
	m, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (s *stub) start(t *testing.T) (address string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			s.posts.Add(1)
		}
		if s.layout != nil {
			w.Header().Set(access.ClusterHeader, s.layout.Cluster.String())
		}
		switch {
		case s.alone && r.URL.Path == "/readyz":
			w.WriteHeader(http.StatusServiceUnavailable)
		case s.layout != nil && r.URL.Path == "/v1/cluster":
			w.Write(s.layout.Marshal())
		default:
			io.WriteString(w, `{"status": "ok"}`)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// Each command returns nil only if it was told that all is done, or well.
var commands = map[string]func(context.Context, *Client) error{
	"import": func(ctx context.Context, c *Client) error { return errorOf(c.Import(ctx, []byte("[]"), Keys{})) },
	"export": func(ctx context.Context, c *Client) error { return errorOf(c.Map(ctx)) },
	"remove": func(ctx context.Context, c *Client) error {
		return errorOf(c.ChangeMembers(ctx, topology.ChangeRequest{Remove: "a"}))
	},
	"vouch": func(ctx context.Context, c *Client) error { return errorOf(c.StatusOf(ctx, c.Addresses[0])) },
}

func errorOf[T any](_ T, err error) error { return err }

func TestNoCommandBelievesAServerThatIsNoNode(t *testing.T) {
	address := new(stub).start(t)
	for name, command := range commands {
		if command(t.Context(), &Client{Addresses: []string{address}, Timeout: 200 * time.Millisecond}) == nil {
			t.Errorf("%s succeeds", name)
		}
	}
}

func TestCommandsKeepToTheirCluster(t *testing.T) {
	for _, alone := range []bool{false, true} {
		stranger, ours := &stub{layout: newMap(t), alone: alone}, &stub{layout: newMap(t)}
		wrong, right, pin := stranger.start(t), ours.start(t), ours.layout.Cluster.String()
		for name, command := range commands {
			if err := command(t.Context(), &Client{Addresses: []string{wrong, wrong}, Cluster: pin, Timeout: time.Minute}); !errors.Is(err, access.ErrWrongCluster) {
				t.Errorf("at the stranger, %s gets %v", name, err)
			}
			if err := command(t.Context(), &Client{Addresses: []string{right, wrong}, Cluster: pin, Timeout: time.Minute}); err != nil {
				t.Errorf("at both, %s gets %v", name, err)
			}
		}
		if posts := stranger.posts.Load(); posts > 0 {
			t.Errorf("the stranger was sent %d changes", posts)
		}
	}
}

func TestAClientThatWasToldNoClusterKeepsToTheFirstThatAnswers(t *testing.T) {
	first, second := &stub{layout: newMap(t)}, &stub{layout: newMap(t)}
	c := &Client{Addresses: []string{first.start(t)}, Timeout: time.Minute}
	if _, err := c.Map(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.Addresses[0] = second.start(t)
	c.ChooseAgain()
	if _, err := c.Map(t.Context()); !errors.Is(err, access.ErrWrongCluster) {
		t.Errorf("the error is %v", err)
	}
}
