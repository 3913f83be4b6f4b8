package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestOneEndpointLeadsToEveryHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	c.settle(t, c.connect(t, c.endpoints()[:1]), c.nodes...)
}

func TestTheClientFindsANodeThatJoinsLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl := c.connect(t, c.endpoints())
	c.settle(t, cl, c.nodes...)
	if err := c.replace(c.nodes[2]); err != nil {
		t.Fatal(err)
	}
	c.settle(t, cl, c.nodes[3])
}

func TestOldHoldersServeAClientThatListsNoneOfThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl := c.connect(t, c.endpoints()[:1])
	mustWin(t, cl, freshSlot())
	if err := eventually(func() error {
		if !cl.HasMap() {
			return errors.New("the client has no map")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	// By a later map every seat has been granted to a node that has yet to come.
	granted := c.layout.Raised()
	for id := uint32(4); id <= 6; id++ {
		granted.Nodes = append(granted.Nodes, topology.Node{ID: id, Name: fmt.Sprint("new", id), Address: c.address(int(5 + id))})
	}
	for group, seats := range c.layout.Groups {
		granted.Groups[group] = nil
		for _, seat := range seats {
			granted.Groups[group] = append(granted.Groups[group], topology.Seat{Node: seat.Node + 3, Term: 1, From: seat.Node})
		}
	}
	cl.Adopt(granted)
	c.nodes[0].close()
	for range 20 {
		mustWin(t, cl, freshSlot())
	}
}

func TestEndpointsServeWhenTheMapsAddressesAreOutOfReach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[0].close()
	c.nodes[1].close()
	c.nodes[2].hold(toNode)
	cl := c.connect(t, []string{c.nodes[0].backdoor})
	for range 50 {
		mustWin(t, cl, freshSlot())
	}
}

func TestAnotherClusterAtAnAddressInTheMapIsNeverAsked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, m := range c.nodes[1:] {
		m.leadTo(endpoints[0])
	}
	cl, stranger := c.connect(t, c.endpoints()[:1]), connect(t, endpoints)
	c.settle(t, cl, c.nodes[0])
	for range 30 {
		slot := freshSlot()
		mustWin(t, cl, slot)
		_, err := stranger.Read(within(t, patience), slot)
		expectError(t, err, client.ErrUndecided)
	}
}

func TestEverySlotIsInReachOfFewConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	cl := c.connect(t, c.endpoints(), client.WithMaxConnections(1))
	for range 100 {
		mustWin(t, cl, freshSlot())
	}
	open := 0
	for _, m := range c.nodes {
		open += m.connections()
	}
	if open > 3 {
		t.Errorf("the client holds %d connections, and may hold one and two endpoints", open)
	}
}

func TestCallsPassThroughAProxyThatEndsTLS(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: endpoints[0]}))
	t.Cleanup(proxy.Close)
	trust := proxy.Client().Transport.(*http.Transport).TLSClientConfig
	c := connect(t, []string{proxy.Listener.Addr().String()}, client.WithTLS(trust))
	for range 10 {
		mustWin(t, c, freshSlot())
	}
}

// throughProxy returns a client that can reach only an HTTP proxy, which drops Upgrade
// and cleans paths as a stock nginx does. The function chooses each request's node.
func throughProxy(t *testing.T, node func() string) *client.Client {
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL = &url.URL{Scheme: "http", Host: node(), Path: path.Clean(r.In.URL.Path)}
		r.Out.Host = ""
		r.Out.Header.Del("Upgrade")
	}})
	proxy.EnableHTTP2 = true
	proxy.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	trust := proxy.Client().Transport.(*http.Transport).TLSClientConfig
	return connect(t, []string{"example.com:443"}, client.WithTLS(trust), client.WithDialer(func(_ context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, proxy.Listener.Addr().String())
	}))
}

func TestCallsPassUnchangedThroughAProxyThatDropsUpgradeAndCleansPaths(t *testing.T) {
	t.Parallel()
	c, direct, slot := throughProxy(t, func() string { return endpoints[0] }), connect(t, endpoints), freshSlot()
	for _, name := range []string{slot + "/a/b", slot + "/a//b", slot + "/a/../a/b", slot + "/a%2Fb"} {
		mustWin(t, c, name, client.WithKey(" \n"))
		mustWin(t, direct, name, client.WithKey(" \n"))
	}
	time.AfterFunc(50*time.Millisecond, func() { _, _ = direct.Propose(t.Context(), slot, []byte("late")) })
	if value, err := c.Wait(within(t, patience), slot); err != nil || string(value) != "late" {
		t.Errorf("the waiter was told %q, error %v", value, err)
	}
}

func TestAProxyThatTurnsToAnotherClusterGetsNothingDecidedThere(t *testing.T) {
	t.Parallel()
	other, slot := startCluster(t, 3), freshSlot()
	var node atomic.Value
	node.Store(endpoints[0])
	c := throughProxy(t, func() string { return node.Load().(string) })
	mustWin(t, c, freshSlot())

	node.Store(other.endpoints()[0])
	if _, err := c.Propose(within(t, time.Second), slot, nil); err == nil {
		t.Error("the other cluster's answer was passed on")
	}
	_, err := other.connect(t, other.endpoints()).Read(within(t, patience), slot)
	expectError(t, err, client.ErrUndecided)
}

func TestAListingNeverComesFromAnotherCluster(t *testing.T) {
	t.Parallel()
	other, slot := startCluster(t, 3), freshSlot()
	mustWin(t, connect(t, endpoints), slot)
	query := client.ListQuery{Prefix: slot}
	for name, bind := range map[string]func(*client.Client) error{
		"a read": func(c *client.Client) error { _, err := c.Read(within(t, patience), slot); return err },
		"a page": func(c *client.Client) error { _, err := c.ListPage(within(t, patience), query); return err },
	} {
		var node atomic.Value
		node.Store(endpoints[0])
		c := throughProxy(t, func() string { return node.Load().(string) })
		if err := bind(c); err != nil {
			t.Fatal(err)
		}
		node.Store(other.endpoints()[0])
		if err := eventually(func() error {
			page, err := c.ListPage(within(t, 200*time.Millisecond), query)
			if err == nil {
				t.Fatalf("after %s of its own cluster, the client passed on the other's page: %v", name, page)
			} else if strings.Contains(err.Error(), "belongs to cluster") { // as Unavailable or, once it has tried again, as Invalid
				return nil
			}
			return err
		}); err != nil {
			t.Errorf("after %s, the error is: %v", name, err)
		}
	}
}

// reaching keeps a client from the addresses in the map.
func reaching(addresses []string) client.Option {
	return client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slices.Contains(addresses, address) {
			return nil, errors.New("no route to host")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
}

// The proxy gives a listing less time than one node has for a page.
func TestAListingAsksOtherNodesWhileTwoAreSilent(t *testing.T) {
	t.Parallel()
	slot := freshSlot()
	mustWin(t, connect(t, endpoints), slot)
	var asked, silent, mostSilent atomic.Int64
	var fronts []string
	for _, node := range endpoints[:3] {
		relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/decisions" && asked.Add(1) <= 2 {
				silent.Add(1)
				defer silent.Add(-1)
				<-r.Context().Done()
				return
			}
			if r.URL.Path == "/v1/decisions" {
				mostSilent.Store(max(mostSilent.Load(), silent.Load()))
			}
			relay.ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		fronts = append(fronts, front.Listener.Addr().String())
	}
	if _, err := connect(t, fronts, reaching(fronts)).ListPage(within(t, patience), client.ListQuery{Prefix: slot}); err != nil {
		t.Fatal(err)
	}
	if mostSilent.Load() != 2 {
		t.Error("the third node was asked only after the others' time had run out")
	}
}

// A client begins at any endpoint, and also comes to this one whenever the one before is slow.
func TestAListingPassesOverAServerThatIsNoNode(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		for range 20 {
			c := connect(t, []string{server.Listener.Addr().String(), endpoints[0], endpoints[1]})
			if _, err := c.ListPage(within(t, patience), client.ListQuery{Prefix: freshSlot()}); err != nil {
				t.Fatal(err)
			}
			c.Close()
		}
	}
}

func TestAListingAsksASilentNodeOnlyOnceAtATime(t *testing.T) {
	t.Parallel()
	var silent atomic.Value
	var asked, refusals atomic.Int64
	began := time.Now()
	var fronts []string
	for _, node := range endpoints[:2] {
		relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/v1/decisions":
				relay.ServeHTTP(w, r)
			case silent.CompareAndSwap(nil, node) || silent.Load() == node:
				if asked.Add(1) > 1 && time.Since(began) < 3*time.Second { // the time that a node has for a page
					t.Error("the silent node was asked again, which leaves no attempt for the other")
				}
				<-r.Context().Done()
			case refusals.Add(1) == 1:
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				relay.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(front.Close)
		fronts = append(fronts, front.Listener.Addr().String())
	}
	if _, err := connect(t, fronts).ListPage(within(t, patience), client.ListQuery{Prefix: freshSlot()}); err != nil {
		t.Fatal(err)
	}
}

func TestOneEndpointThatAnswersIsEnough(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints[:3], client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		switch address {
		case endpoints[1]:
			return nil, errors.New("the tunnel is down")
		case endpoints[2]:
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	mustWin(t, c, freshSlot())
}

func TestAServerThatIsNoNodeIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	c := connect(t, []string{server.Listener.Addr().String()})
	err := eventually(func() error {
		if _, err := c.Read(within(t, 100*time.Millisecond), "a"); !strings.Contains(err.Error(), "is this a Verdict node") {
			return err
		}
		return nil
	})
	if err != nil {
		t.Errorf("the error is: %v", err)
	}
}
