package test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/codec"
)

var (
	largeRecords = flag.Int("large.records", 10_000_000, "how many records each node of BenchmarkLarge begins with")
	largeTiny    = flag.Bool("large.tiny", false, "makes those records 15 bytes each, and not 95")
	largeCores   = flag.Int("large.cores", 0, "gives each node so many cores of its own")
	largeRate    = flag.Int("large.rate", 10_000, "new slots a second")
	largeLimit   = flag.Duration("large.limit", 10*time.Minute, "how long a node may take to become a full copy")
)

// BenchmarkLarge times the return of one of three large nodes, under load and with TLS. Each has 20 groups, as in a fleet of
// fifty. The records are written straight into tables, so no change log names those that the node has missed.
//
//	go test ./test -run - -bench Large -benchtime 1x -timeout 1h -large.records 100000000 -large.cores 4
func BenchmarkLarge(b *testing.B) {
	cores, err := local.SetAsideCores(3 * *largeCores)
	if err != nil {
		b.Fatal(err)
	}
	c := largeCluster{localtest.Start(b, local.Config{Nodes: 3, Groups: 20, TLS: true, Cores: cores, CoresEach: *largeCores})}
	all, sources, absent := c.Nodes, c.Nodes[:2], c.Nodes[2]
	c.fill(b, all, *largeRecords, func(name []byte, i int) []byte { return appendPlace(name, i) })

	for scene, missed := range []int{100, *largeRecords / 1000, *largeRecords / 25} {
		b.Run(fmt.Sprint("scattered-", missed), func(b *testing.B) {
			gap := *largeRecords / missed
			c.fill(b, sources, missed, func(name []byte, i int) []byte {
				return append(appendPlace(name, i*gap+int(scramble(i)%uint64(gap))), 's', digits[scene])
			})
			c.timeReturn(b, absent)
		})
		b.Run(fmt.Sprint("adjacent-", missed), func(b *testing.B) {
			c.fill(b, sources, missed, func(name []byte, i int) []byte {
				return appendPlace(append(appendPlace(name, *largeRecords/4*(scene+1)), 'a'), i)
			})
			c.timeReturn(b, absent)
		})
	}
	b.Run("rebooted", func(b *testing.B) { // so it may vote only once it has copied both others
		c.fill(b, sources, *largeRecords/100, func(name []byte, i int) []byte { return append(appendPlace(name, i*100+int(scramble(i)%100)), 'r') })
		if err := os.RemoveAll(absent.CounterDir); err != nil {
			b.Fatal(err)
		}
		c.timeReturn(b, absent)
	})
	b.Run("wiped", func(b *testing.B) {
		if err := errors.Join(absent.Kill(), absent.Wipe()); err != nil {
			b.Fatal(err)
		}
		c.timeReturn(b, absent)
	})
}

type largeCluster struct{ *local.Cluster }

const digits = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

// appendPlace appends six bytes that sort as i does.
func appendPlace(name []byte, i int) []byte {
	return append(name, digits[i>>30&63], digits[i>>24&63], digits[i>>18&63], digits[i>>12&63], digits[i>>6&63], digits[i&63])
}

func scramble(i int) uint64 {
	var random rand.PCG
	random.Seed(uint64(i), uint64(i))
	return random.Uint64()
}

// fill stops the cluster, and adds count records to some of its nodes. Their names must be new, and rise with i.
func (c largeCluster) fill(b *testing.B, nodes []*local.Node, count int, appendName func(name []byte, i int) []byte) {
	layout, err := topology.Load(c.File)
	if err = errors.Join(err, c.Stop()); err != nil {
		b.Fatal(err)
	}
	stores := map[uint32][]*store.Store{} // by group
	for _, n := range nodes {
		member, _ := layout.NodeNamed(n.Name)
		s, err := store.Open(store.Options{
			Dir: n.Data, Cluster: layout.Cluster, Node: member.ID, NodeName: n.Name, Logger: slog.New(slog.DiscardHandler),
			CounterDir: n.CounterDir, StateDirs: []string{filepath.Join(n.CounterDir, "state", "verdict")},
		})
		if err != nil {
			b.Fatal(err)
		}
		defer func() {
			if err := s.Close(); err != nil {
				b.Error(err)
			}
		}()
		for _, group := range layout.GroupsOf(member.ID) {
			stores[group] = append(stores[group], s)
		}
	}
	var groups errgroup.Group
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for group := range uint32(len(layout.Groups)) {
		groups.Go(func() (err error) {
			const batch = 3_000_000 // a twentieth of these make a table
			for from := 0; from < count && err == nil; from += batch {
				err = ingest(stores[group], group, func(add func(name, record []byte)) {
					var name, record []byte
					for i := from; i < min(from+batch, count); i++ {
						name = largeName(appendName(append(name[:0], "p/"...), i))
						if layout.GroupOf(codec.TextOf(name)) == group {
							record = largeRecord(name).Append(record[:0])
							add(name, record)
						}
					}
				})
			}
			return err
		})
	}
	if err := groups.Wait(); err != nil {
		b.Fatal(err)
	}
}

func largeName(start []byte) []byte {
	if *largeTiny {
		return start
	}
	return append(start, "/0123456789abcdef0123456789abcdef"...)
}

func largeRecord(name []byte) paxos.Record {
	if *largeTiny {
		return paxos.Decision(paxos.Proposal{At: 1})
	}
	hash := xxhash.Sum64(name) // so that a backup cannot compress it away
	return paxos.Decision(paxos.Proposal{Key: fmt.Sprintf("%016x", scramble(int(^hash))), Value: fmt.Sprintf("%016x%016x--", hash, scramble(int(hash))), At: 1_700_000_000_000 + hash%1e9})
}

// ingest gives each store the same table.
func ingest(stores []*store.Store, group uint32, write func(add func(name, record []byte))) (err error) {
	var tables []*store.Table
	for _, s := range stores {
		table := s.Group(group).NewTable(0, "", func() {})
		defer table.Close()
		tables = append(tables, table)
	}
	write(func(name, record []byte) {
		for i := 0; i < len(tables) && err == nil; i++ {
			err = tables[i].Append(name, record)
		}
	})
	for _, table := range tables {
		if err == nil && table.Records > 0 {
			err = errors.Join(table.Sync(), table.Ingest())
		}
	}
	return err
}

// timeReturn starts a node beside the others, under a load that begins some seconds before, and goes on for some after it is a full copy.
func (c largeCluster) timeReturn(b *testing.B, absent *local.Node) {
	others := c.Nodes[:2]
	if err := errors.Join(others[0].Start(), others[1].Start(), others[0].WaitReady(b.Context()), others[1].WaitReady(b.Context())); err != nil {
		b.Fatal(err)
	}
	caller, err := client.New(c.Endpoints(), client.WithCluster(c.ID()), client.WithTLS(c.Client.TLS), client.WithToken(c.Client.Token))
	if err != nil {
		b.Fatal(err)
	}
	defer caller.Close()
	after := func(d time.Duration) func() bool {
		end := time.Now().Add(d)
		return func() bool { return time.Now().After(end) }
	}
	b.ReportMetric(offer(b, caller, after(2*time.Second)), "p99-absent-ms")
	sentBefore, began, late := c.bulkBytes(b, others), time.Now(), after(*largeLimit)
	if err := absent.Start(); err != nil {
		b.Fatal(err)
	}
	during := offer(b, caller, func() bool {
		return late() || absent.Ready(b.Context()) == nil &&
			!slices.ContainsFunc(c.statusOf(b, absent).Replicas, func(r diagnosis.ReplicaStatus) bool { return r.Repairing })
	})
	took, copied := time.Since(began).Seconds(), float64(c.statusOf(b, absent).Copied)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took, "s")
	b.ReportMetric(copied, "copied")
	b.ReportMetric(copied/took, "copied/s")
	b.ReportMetric((c.bulkBytes(b, c.Nodes)-sentBefore)/1e6, "MB")
	b.ReportMetric(during, "p99-ms")
	b.ReportMetric(offer(b, caller, after(4*time.Second)), "p99-after-ms")
	sameRecords := func(a, b diagnosis.ReplicaStatus) bool { return a.Records == b.Records }
	for late := after(10 * time.Second); !slices.EqualFunc(c.statusOf(b, absent).Replicas, c.statusOf(b, others[0]).Replicas, sameRecords); {
		if time.Sleep(100 * time.Millisecond); late() {
			b.Fatalf("after %.0f s and %.0f records the node differs from the others; the p99 was %.1f ms", took, copied, during)
		}
	}
}

// offer proposes slots that fall among the stored ones until done says so, and returns their p99 in milliseconds.
func offer(b *testing.B, caller *client.Client, done func() bool) float64 {
	ctx, stop := context.WithCancel(b.Context())
	var calls sync.WaitGroup
	var mu sync.Mutex
	var waits []time.Duration
	propose := func() {
		slot, asked := string(appendPlace([]byte("p/"), rand.N(*largeRecords)))+fmt.Sprintf("~%032x", rand.Uint64()), time.Now()
		if d, err := caller.Propose(b.Context(), slot, []byte(slot)); err != nil || !d.Won {
			b.Errorf("a new slot was not won: %v", err)
		}
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, time.Since(asked))
	}
	calls.Go(func() {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(*largeRate)) {
			time.Sleep(time.Until(due))
			calls.Go(propose)
		}
	})
	for time.Sleep(100 * time.Millisecond); !done(); {
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	calls.Wait()
	slices.Sort(waits)
	return waits[len(waits)*99/100].Seconds() * 1000
}

func (c largeCluster) get(b *testing.B, n *local.Node, path string) []byte {
	response, err := c.Client.Do(b.Context(), http.MethodGet, n.Addr, path, nil)
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		b.Fatal(err)
	}
	return body
}

func (c largeCluster) statusOf(b *testing.B, n *local.Node) (status diagnosis.Status) {
	if err := json.Unmarshal(c.get(b, n, "/v1/status"), &status); err != nil {
		b.Fatal(err)
	}
	return status
}

// bulkBytes returns what some nodes have sent for copying, in either direction.
func (c largeCluster) bulkBytes(b *testing.B, nodes []*local.Node) (total float64) {
	for _, n := range nodes {
		sent, err := strconv.ParseFloat(string(regexp.MustCompile(`sent_bytes_total\{lane="bulk"\} (.+)`).FindSubmatch(c.get(b, n, "/metrics"))[1]), 64)
		if total += sent; err != nil {
			b.Fatal(err)
		}
	}
	return total
}
