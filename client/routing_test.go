package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/verdict-project/verdict/client"
)

func TestOneEndpointLeadsToEveryHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	c.settle(t, connect(t, c.endpoints()[:1]), c.nodes...)
}

func TestTheClientFindsANodeThatJoinsLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl := connect(t, c.endpoints())
	c.settle(t, cl, c.nodes...)
	if err := c.replace(c.nodes[2]); err != nil {
		t.Fatal(err)
	}
	c.settle(t, cl, c.nodes[3])
}

func TestEndpointsServeWhenTheMapsAddressesAreOutOfReach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[0].close()
	c.nodes[1].close()
	c.nodes[2].hold(toNode)
	cl := connect(t, []string{c.nodes[0].backdoor})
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
	cl, stranger := connect(t, c.endpoints()[:1]), connect(t, endpoints)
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
	cl := connect(t, c.endpoints(), client.WithMaxConnections(1))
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
