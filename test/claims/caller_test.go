//go:build long

package claims

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// caller is one identity, with connections of its own that stay open.
type caller struct {
	*cluster
	config *tls.Config
	http   *http.Client
	token  string
}

// as returns a caller with the credential in that file of certs/, or with none.
func (c *cluster) as(file string) *caller {
	who := &caller{cluster: c, config: &tls.Config{RootCAs: x509.NewCertPool()}}
	who.config.RootCAs.AppendCertsFromPEM([]byte(c.read("certs/ca.pem")))
	if path := c.path("certs/" + file); strings.HasSuffix(file, ".pem") {
		who.config.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(path, path))}
	} else if file != "" {
		who.token = strings.TrimSpace(c.read("certs/" + file))
	}
	who.http = &http.Client{Transport: &http.Transport{TLSClientConfig: who.config.Clone()}, Timeout: time.Minute}
	return who
}

// send returns status 0 if there is no answer. It fails the test on an error that is not an uncached problem.
func (who *caller) send(node rune, method, path, key, body string) (int, string) {
	request := must(http.NewRequest(method, "https://"+who.addresses[node]+path, strings.NewReader(body)))
	if name, ok := strings.CutPrefix(request.URL.Path, slots); ok && topology.MayBeCleaned(name) {
		request.Header.Set("Verdict-Slot", base64.RawURLEncoding.EncodeToString([]byte(name)))
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if who.token != "" {
		request.Header.Set("Authorization", "Bearer "+who.token)
	}
	response, err := who.http.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	if h := response.Header; response.StatusCode >= 400 && (h.Get("Content-Type") != "application/problem+json" || h.Get("Cache-Control") != "no-store") {
		who.Errorf("%s %.40s: %s has the headers %v", method, path, response.Status, h)
	}
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// ask sends the request to some node, and wants that status.
func (who *caller) ask(want int, method, path, key, body string) string {
	who.Helper()
	status, answer := who.send(rune('a'+rand.IntN(5)), method, path, key, body)
	if status != want {
		who.Errorf("%s %.60s with key %.20q: %d %.200s, want %d", method, path, key, status, answer, want)
	}
	return answer
}

// awaitStatus sends the request until it gets that status, and returns the body.
func (who *caller) awaitStatus(want int, node rune, method, path, key, body string) (answer string) {
	who.Helper()
	who.eventually(string(node)+" says "+strconv.Itoa(want)+" to "+method+" "+path, func() bool {
		var status int
		status, answer = who.send(node, method, path, key, body)
		return status == want
	})
	return answer
}

// metric adds up a node's series of that name.
func (who *caller) metric(node rune, name string) (sum float64) {
	text := who.awaitStatus(200, node, "GET", "/metrics", "", "")
	for _, series := range regexp.MustCompile(`(?m)^`+name+`(?:{.*})? (.*)$`).FindAllStringSubmatch(text, -1) {
		sum += must(strconv.ParseFloat(series[1], 64))
	}
	return sum
}
