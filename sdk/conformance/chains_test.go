package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// The first argument of the operation "chain" is the chain's name, and the others are one of these:
//
//	append VALUE KEY AFTER    gives "number"; AFTER may be empty
//	head                      gives "entries", with each one's number and value
//	read FROM LIMIT           likewise
//	follow FROM COUNT         likewise
//	trim BEFORE               gives "number"
func (d *driver) chain(args ...string) result { return d.begin("chain", patience, args...).result() }

func (g *goCall) chain(ctx context.Context, args []string) []result {
	chain, words := g.client.Chain(args[0]), []string{"entries"}
	arg := func(i int) uint64 { n, _ := strconv.ParseUint(args[i], 10, 64); return n }
	entries, number := make([]client.Entry, 1), uint64(0)
	var err error
	switch op := args[1]; {
	case op == "append" && args[4] == "":
		number, err = chain.Append(ctx, []byte(args[2]), client.WithKey(args[3]))
	case op == "append":
		number, err = chain.AppendAfter(ctx, arg(4), []byte(args[2]), client.WithKey(args[3]))
	case op == "trim":
		number, err = chain.Trim(ctx, arg(2))
	case op == "head":
		entries[0], err = chain.Head(ctx)
	case op == "read":
		entries, err = chain.Read(ctx, arg(2), int(arg(3)), 0)
	default:
		entries = nil
		for e, failure := range chain.Follow(ctx, arg(2)) {
			if entries, err = append(entries, e), failure; len(entries) == int(arg(3)) {
				break
			}
		}
	}
	for _, e := range entries {
		words = append(words, fmt.Sprint(e.Number), string(e.Value))
	}
	switch _, unknown := errors.AsType[*client.UnknownOutcomeError](err); {
	case number > 0:
		words = []string{"number", fmt.Sprint(number)}
	case !unknown && errors.Is(err, client.ErrBeyondHead):
		return []result{{"BeyondHead"}}
	case !unknown && errors.Is(err, client.ErrNotHead):
		return []result{{"NotHead"}}
	}
	return describe(err, words...)
}

const operator = "client-operator.pem"

func withOperator(t testing.TB) func(*cluster) {
	return func(c *cluster) {
		_, err := c.authority.IssueClient("operator", access.Rights{Admin: true}, time.Now().Add(24*time.Hour))
		must(t, err)
	}
}

func TestAChainIsAppendedToReadFollowedAndTrimmed(t *testing.T) {
	c := startCluster(t, local.Config{}, withOperator(t))
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d, chain, binary := c.driver(t, name), name+"//../a b?%2F#é", strings.Repeat("\xff\x00", 32<<10)
		d.chain(chain, "head").is(t, "Undecided")
		following := d.begin("chain", patience, chain, "follow", "2", "2")
		d.chain(chain, "append", "a", "first", "0").is(t, "number", "1")
		d.chain(chain, "append", "", "", "").is(t, "number", "2")
		d.chain(chain, "append", "late", "", "1").is(t, "NotHead")
		d.chain(chain, "append", "early", "", "3").is(t, "BeyondHead")
		d.chain(chain, "append", binary, "", "2").is(t, "number", "3")
		d.chain(chain, "append", "a", "first", "0").is(t, "number", "1")
		d.chain(chain, "append", "other", "first", "").is(t, "Invalid")
		following.result().is(t, "entries", "2", "", "3", binary)
		d.chain(chain, "head").is(t, "entries", "3", binary)
		if got := d.chain(chain, "read", "0", "2"); !slices.Equal(got, result{"entries", "1", "a", "2", ""}) {
			t.Errorf("the first two entries are %.200q", got)
		} else if got := d.chain(chain, "read", "4", "2"); !slices.Equal(got, result{"entries"}) {
			t.Errorf("beyond the head there is %.200q", got)
		}

		c.driver(t, name, c.credential(confined)).chain(chain, "append", "v", "", "").is(t, "Denied")
		d.chain(chain, "trim", "3").is(t, "Denied")
		admin := c.driver(t, name, c.credential(operator))
		if name == "proxy" { // it lends nobody an administrator's rights
			admin.chain(chain, "trim", "3").is(t, "Denied")
			admin = c.driver(t, "go", c.credential(operator))
		}
		admin.chain(chain, "trim", "4").is(t, "BeyondHead")
		admin.chain(chain, "trim", "3").is(t, "number", "3")
		eventually(t, "the node has heard of the trim", func() bool { return d.chain(chain, "read", "2", "1").kind() == "Retired" })
		d.chain(chain, "append", "d", "", "").is(t, "number", "4")
	})
}

func TestAnAppendWhoseReplyIsLostGetsOneNumber(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		loseReply := func(number uint64, timeout time.Duration) *call {
			appended := func() bool {
				head, _ := c.direct.Chain(name).Head(t.Context())
				return head.Number >= number
			}
			d.chain(name, "head")
			network.dropping[replies].Store(&appended)
			call := d.begin("chain", timeout, name, "append", "v", "", "")
			eventually(t, "it is appended", appended)
			return call
		}
		call := loseReply(1, patience)
		network.reset()
		call.result().is(t, "number", "1")

		key := loseReply(2, 2*brief).result().is(t, "OutcomeUnknown")[1]
		network.reset()
		d.chain(name, "append", "v", "", "").is(t, "number", "3")
		d.chain(name, "append", "v", key, "").is(t, "number", "2")
	})
}

func TestAppendsGoOnPastAFrozenAndAKilledNode(t *testing.T) {
	c := startCluster(t, local.Config{})
	drivers, last := map[string]*driver{}, 0
	for _, name := range clientsAndProxy {
		drivers[name] = c.driver(t, name)
	}
	for node, fault := range []string{"", "pause", "kill"} {
		if last++; fault != "" {
			localtest.Apply(t, c.Cluster, fault, node)
		}
		forEach(t, clientsAndProxy, func(t *testing.T, name string) {
			for i := range 10 { // so many that each node is the first of some
				drivers[name].chain(fmt.Sprint(name, i), "append", "v", "", "").is(t, "number", fmt.Sprint(last))
			}
		})
	}
}

// BenchmarkChainCall times each call through each client, one at a time. That includes a line each way to its driver.
func BenchmarkChainCall(b *testing.B) {
	c := startCluster(b, local.Config{})
	for _, name := range clientsAndProxy {
		d := c.driver(b, name)
		for _, call := range [][]string{{"append", "v", "", ""}, {"head"}, {"read", "7", "1"}} {
			b.Run(name+"/"+call[0], func(b *testing.B) {
				var took []time.Duration
				for i := -1000; i < b.N; i++ { // a new JVM is slow
					began := time.Now()
					if got := d.chain(append([]string{name}, call...)...); got.kind() != "number" && got.kind() != "entries" {
						b.Fatal(got)
					} else if i >= 0 {
						took = append(took, time.Since(began))
					}
				}
				slices.Sort(took)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
