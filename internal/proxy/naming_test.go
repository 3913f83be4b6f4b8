package proxy_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestTheProxyNamesItsClusterAndRefusesARequestForAnother(t *testing.T) {
	cluster, _, c := start(t)
	m, err := topology.Load(cluster.File)
	if err != nil {
		t.Fatal(err)
	}
	c.expect(421, "problem:misdirected", "PUT", "/v1/slots/s", "wrong", "Verdict-Cluster", "another")
	c.expect(201, "right", "PUT", "/v1/slots/s", "right", key, "k", "Verdict-Cluster", m.Cluster.String())
	for _, r := range [][3]string{
		{"PUT", "/v1/slots/s", "v"}, {"GET", "/v1/slots/s"}, {"GET", "/v1/slots/none"}, {"GET", "/v1/decisions"},
		{"POST", "/v2/batch", `{"calls": []}`}, {"GET", "/readyz"},
	} {
		request, _ := http.NewRequest(r[0], c.url+r[1], strings.NewReader(r[2]))
		response, err := c.web.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.Header.Get("Verdict-Cluster") != m.Cluster.String() {
			t.Errorf("the answer to %v has the headers %v", r, response.Header)
		}
	}
}

func TestTheProxyRefusesARequestThatMeansAnotherIdentity(t *testing.T) {
	o := startTenant(t)
	file, _ := o.issue("rival")
	c := o.startProxy(file)
	for _, r := range [][3]string{
		{"PUT", "/v1/slots/s", "wrong"}, {"GET", "/v1/slots/s"}, {"GET", "/v1/decisions"}, {"GET", "/v1/watch?wait=0s"},
		{"POST", "/v2/batch", `{"calls": [{"propose": {"slot": "s", "value": "wrong"}}]}`},
	} {
		c.expect(401, "that of rival", r[0], r[1], r[2], "Verdict-Identity", "billing")
	}
	c.expect(201, "right", "PUT", "/v1/slots/s", "right", key, "k", "Verdict-Identity", "rival")
}

func TestEvenARequestThatReachesNoRouteIsToldTheCluster(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	sidecar, _ := startProxy(t, cluster)
	for _, address := range []string{sidecar.Addr, cluster.Nodes[0].Addr} {
		for _, inHTTP2 := range []bool{false, true} {
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(inHTTP2)
			defer transport.CloseIdleConnections()
			for _, r := range []struct{ path, host, site string }{{path: "/v1/slots/5%"}, {path: "/5%"}, {"/v1/slots/s", "web.example", ""}, {"/v1/slots/s", "", "cross-site"}} {
				response, err := transport.RoundTrip(&http.Request{
					Method: "PUT", URL: &url.URL{Scheme: "http", Host: address, Opaque: r.path}, Host: r.host, Header: http.Header{"Sec-Fetch-Site": {r.site}},
				})
				if err != nil {
					t.Fatal(r, err)
				}
				if response.Body.Close(); response.StatusCode/100 != 4 || response.Header.Get("Verdict-Cluster") != cluster.ID() {
					t.Errorf("%v got %d in %s, with the headers %v", r, response.StatusCode, response.Proto, response.Header)
				}
			}
		}
	}
}
