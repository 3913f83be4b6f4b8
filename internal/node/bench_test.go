package node_test

import "testing"

// BenchmarkDecision is all the work of five nodes for one new slot, but for the client's
// socket and a real disk. Its allocations are steady even where its time is not.
func BenchmarkDecision(b *testing.B) {
	c := startCluster(b, 5, 20)
	b.ReportAllocs()
	b.ResetTimer()
	c.decide(0, "slot/", b.N)
}
