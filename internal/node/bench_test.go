package node_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/node"
)

// BenchmarkDecision is all the work of five nodes for one new slot, but for the client's
// socket and a real disk. Its allocations are steady even where its time is not.
func BenchmarkDecision(b *testing.B) {
	c := startCluster(b, 5, 20)
	b.ReportAllocs()
	b.ResetTimer()
	c.decide(0, "slot/", b.N)
}

// BenchmarkBursts is the same for requests that come to their homes many at a time, as a busy client's do.
// With -cpu 1, its time is the processor time of all five nodes.
func BenchmarkBursts(b *testing.B) {
	for _, groups := range []int{200, 5} {
		for name, want := range map[string]node.Outcome{"propose": node.Won, "read": node.Undecided} {
			b.Run(fmt.Sprintf("%s/groups=%d", name, groups), func(b *testing.B) {
				c := startCluster(b, 5, groups)
				slots := make([][]string, len(c.members))
				for range b.N {
					slot := "batches/" + strconv.FormatUint(rand.Uint64(), 16)
					route := c.layout.Locate(slot)
					home := c.layout.Groups[route.Group][route.Order[0]].Node - 1
					slots[home] = append(slots[home], slot)
				}
				b.ReportAllocs()
				b.ResetTimer()
				var all sync.WaitGroup
				for home, m := range c.members {
					all.Go(func() { m.askInBursts(b, slots[home], want) })
				}
				all.Wait()
				b.ReportMetric(c.urgentBytes()/float64(b.N), "peer-B/op")
			})
		}
	}
}

func (m *member) askInBursts(b *testing.B, slots []string, want node.Outcome) {
	const size = 200
	answered := &expecting{b: b, want: want}
	for ; len(slots) > 0; slots = slots[min(size, len(slots)):] {
		burst := m.Burst()
		for _, slot := range slots[:min(size, len(slots))] {
			req := read(slot)
			if want == node.Won {
				req = propose(slot, "key-of-twenty-two-byte", "worker-1234.example.net")
			}
			answered.Add(1)
			burst.Submit(&req, answered)
		}
		burst.End()
		answered.Wait()
	}
}

// expecting is the caller of many requests.
type expecting struct {
	sync.WaitGroup
	b    *testing.B
	want node.Outcome
}

func (*expecting) Warm()      {}
func (*expecting) Gone() bool { return false }

func (e *expecting) Done(r node.Result) {
	if r.Outcome != e.want {
		e.b.Errorf("got %+v, want %v", r, e.want)
	}
	e.WaitGroup.Done()
}

// urgentBytes returns what the nodes have sent each other, but for copying.
func (c *cluster) urgentBytes() (sent float64) {
	for _, m := range c.members {
		families, err := m.metrics.Gather()
		if err != nil {
			c.t.Fatal(err)
		}
		for _, family := range families {
			for _, series := range family.Metric {
				if family.GetName() == "verdict_peer_sent_bytes_total" && series.Label[0].GetValue() == "urgent" {
					sent += series.GetCounter().GetValue()
				}
			}
		}
	}
	return sent
}
