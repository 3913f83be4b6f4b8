package proxy_test

import (
	"bufio"
	"strings"
	"testing"
)

func TestAFeedThroughTheProxyOutlivesEachNode(t *testing.T) {
	cluster, _, c := start(t)
	c.expect(400, "damaged", "GET", "/v1/watch?cursor=abc", "")
	c.expect(403, "administrator", "GET", "/v1/watch?whole=true", "")
	response, err := c.web.Get(c.url + "/v1/watch?prefix=a/")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for _, n := range cluster.Nodes {
		if err := n.Kill(); err != nil {
			t.Fatal(err)
		}
		c.expect(201, "v", "PUT", "/v1/slots/a/"+n.Name, "v", key, "k")
		for !strings.HasPrefix(lines.Text(), `{"slot":"a/`+n.Name+`","value":"v"`) {
			if !lines.Scan() {
				t.Fatalf("the feed has ended: %v", lines.Err())
			}
		}
		if err := n.Start(); err != nil {
			t.Fatal(err)
		}
	}
	c.expect(200, `"cursor":"`, "GET", "/v1/watch?prefix=a/&wait=30s", "")
}
