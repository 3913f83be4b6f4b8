package server_test

import "testing"

// BenchmarkReadOfADecidedSlot is nearly all serving, since the node answers it
// alone and from memory. The test's own client is in the figures too.
func BenchmarkReadOfADecidedSlot(b *testing.B) {
	a, _, _ := startCluster(b)
	a.propose("owner", "alice").is(201, "alice")
	c, read := a.dial(), head("GET", "/v1/slots/owner", "User-Agent: benchmark", "Accept-Encoding: gzip")
	b.ReportAllocs()
	for b.Loop() {
		c.send(read).receive().is(200, "alice")
	}
}
