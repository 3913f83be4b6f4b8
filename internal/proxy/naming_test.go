package proxy_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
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
