package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// claim gives "won" or "lost", with the name that is held and its owner. The operation "holder" takes a name, and gives "value".
func (d *driver) claim(owner, key string, names ...string) result {
	return d.begin("claim", patience, append([]string{owner, key}, names...)...).result()
}

func (d *driver) holder(name string) result { return d.begin("holder", patience, name).result() }

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func TestAClaimTakesAllItsNamesOrNone(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d, odd, owner := c.driver(t, name), name+`//../a b?%2F#é"\😀`, `pay "7" \ é`
		d.holder(odd).is(t, "Undecided")
		d.claim(owner, "k", odd, name+"/1").is(t, "won", "", owner)
		d.claim(owner, "k", name+"/1", odd, odd).is(t, "won", "", owner)
		d.claim(owner, "", name+"/2", odd).is(t, "lost", odd, owner)
		d.holder(odd).is(t, "value", owner)
		d.holder(name+"/2").is(t, "Undecided")

		most := numbered(name+strings.Repeat("/long", 95), 1000)
		d.claim("big", "", slices.Concat(most, []string{name + "/2"})...).is(t, "Invalid")
		d.claim("", "", name+"/2").is(t, "Invalid")
		d.claim("a\nb", "", name+"/2").is(t, "Invalid")
		d.claim("none", "").is(t, "Invalid")
		d.claim("big", "", append(most[1:], name+"/2")...).is(t, "won", "", "big")
		d.holder(most[999]).is(t, "value", "big")
		c.driver(t, name, c.credential(confined)).claim("other", "", most[0]).is(t, "Denied")
	})
}

func TestAClaimWhoseReplyIsLostWinsAgainWithItsKey(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		held := func() bool { _, err := c.direct.Holder(t.Context(), name); return err == nil }
		d.holder(name).is(t, "Undecided")
		network.dropping[replies].Store(&held)
		call := d.begin("claim", 2*brief, "me", "", name, name+"/2")
		eventually(t, "it has won", held)
		key := call.result().is(t, "OutcomeUnknown")[1]
		network.reset()
		d.claim("me", "", name, name+"/2").is(t, "lost", name, "me")
		d.claim("me", key, name, name+"/2").is(t, "won", "", "me")
	})
}

// BenchmarkClaim times claims of new names through each client, one at a time. That includes a line each way to its driver.
func BenchmarkClaim(b *testing.B) {
	c, claims := startCluster(b, local.Config{}), 0
	for _, name := range clientsAndProxy {
		d := c.driver(b, name)
		for _, size := range []int{2, 40, 1000} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				var took []time.Duration
				for i := -1000 / size; i < b.N; i++ { // a new JVM is slow
					claims++
					names, began := numbered(fmt.Sprint("invoice/", claims, "/"), size), time.Now()
					if got := d.claim("payout", "", names...); got.kind() != "won" {
						b.Fatal(got)
					} else if i >= 0 {
						took = append(took, time.Since(began))
					}
				}
				slices.Sort(took)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(took[b.N-1].Seconds()*1000, "max-ms")
			})
		}
	}
}
