package server_test

import "testing"

// BenchmarkReadOfADecidedSlot is nearly all serving, since the node answers it
// alone and from memory. The test's own client is in the figures too.
func BenchmarkReadOfADecidedSlot(b *testing.B) {
	a, _, _ := startCluster(b)
	a.propose("owner", "alice").is(201, "alice")
	read := head("GET", "/v1/slots/owner", "User-Agent: benchmark", "Accept-Encoding: gzip")
	for path, first := range map[string]string{"plain": read, "nethttp": head("GET", "/readyz")} {
		b.Run(path, func(b *testing.B) {
			c := a.dial()
			c.send(first).receive() // decides who serves the connection
			b.ReportAllocs()
			for b.Loop() {
				c.send(read).receive().is(200, "alice")
			}
		})
	}
}
