package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// through returns a chain as a client of one node has it.
func (s site) through(node int, name string) client.Chain { return s.clientOf(node).Chain(name) }

func (s site) clientOf(node int) *client.Client {
	c, err := client.New(s.Endpoints()[node:node+1], client.WithTLS(s.Client.TLS), client.WithCluster(s.ID()))
	s.check(err)
	s.t.Cleanup(func() { c.Close() })
	return c
}

// appends requires that an append, whose value is its key, gets a number or an error.
func (s site) appends(name, key string, number uint64, failure error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if got, err := s.verdict.Chain(name).Append(ctx, []byte(key), client.WithKey(key)); got != number || !errors.Is(err, failure) {
		s.t.Fatalf("%s in %s gets %d and %v, want %d and %v", key, name, got, err, number, failure)
	}
}

func TestAChainAndOnceKeepTheirPromisesThroughKillsPausesAndTrims(t *testing.T) {
	heavy.Skip(t)
	s, record := startSite(t, local.Config{Groups: 5}), chaos.NewChainRecord()
	runs := chaos.NewOnceRecord(20 * time.Millisecond)
	var chains []client.Chain
	var clients []*client.Client
	for node := range s.Nodes {
		chains, clients = append(chains, s.through(node, "invoices")), append(clients, s.clientOf(node))
	}
	running, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for caller := range 30 {
		callers.Go(func() {
			for random := rand.New(rand.NewPCG(rand.Uint64(), 0)); running.Err() == nil; {
				ctx, cancel := context.WithTimeout(running, []time.Duration{3 * time.Millisecond, 200 * time.Millisecond, time.Second}[random.IntN(3)])
				if node := random.IntN(len(chains)); caller < 20 {
					record.Call(ctx, chains[node], random)
				} else {
					runs.Call(ctx, clients[node], random)
				}
				cancel()
			}
		})
	}
	grow := func() {
		goal, names := record.Head()+50, runs.Names()+5
		s.await("the chain has grown", func() bool { return record.Head() >= goal && runs.Names() >= names })
	}
	for node := range s.Nodes { // so each fault hits the chain's first node once
		other := (node + 1) % len(s.Nodes)
		for _, fault := range []func(){
			func() { localtest.Apply(t, s.Cluster, "pause", node) },
			func() { localtest.Apply(t, s.Cluster, "kill", other) },
			func() { localtest.Apply(t, s.Cluster, "resume", node) },
			func() {
				s.await("a trim has ended", func() bool { return record.Trim(t.Context(), chains[node]) })
				localtest.StartAll(t, s.Cluster)
			},
		} {
			grow()
			fault()
		}
	}
	localtest.Apply(t, s.Cluster, "kill", 0, 1, 2, 3, 4)
	localtest.StartAll(t, s.Cluster)
	grow()
	stop()
	callers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	found := record.Judge(ctx, s.verdict.Chain("invoices"))
	found.Add(runs.Judge(ctx, s.verdict))
	for _, promise := range found.Broken() {
		t.Errorf("%s: %+v", promise, found[promise])
	}
	t.Log(record.Head(), "entries, and", runs.Names(), "names")
}

func TestAChainSurvivesABackupAndAnExportWithGaps(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	old, dir := startSite(t, local.Config{Nodes: 3, Groups: 3}), t.TempDir()
	old.begin("backup", filepath.Join(dir, "backup"))
	large, long := strings.Repeat("\x00", 64<<10), strings.Repeat("n", 512)
	_, err := old.verdict.Chain(long).Append(t.Context(), []byte(large))
	old.check(err)
	for number := range uint64(8) {
		old.appends("c", fmt.Sprint("k", number+1), number+1, nil)
	}
	old.run(0, "chain", "trim", "--before", "2", "c")
	old.awaitBackup(filepath.Join(dir, "backup"))
	old.run(0, "export", "--output", filepath.Join(dir, "export"))

	restored := startSite(t, local.Config{Nodes: 3, Groups: 7, ForRestore: true})
	restored.run(0, "restore", filepath.Join(dir, "backup"))
	if said := restored.run(4, "chain", "head", "--timeout", "1s", "c"); !strings.Contains(said, "verdict open") {
		t.Errorf("a closed cluster says %s", said)
	}
	restored.run(0, "open")
	restored.appends("c", "k1", 0, client.ErrRetired)
	restored.appends("c", "k2", 2, nil)
	restored.appends("c", "new", 9, nil)
	if head, err := restored.verdict.Chain(long).Head(t.Context()); string(head.Value) != large {
		t.Errorf("the largest entry has %d bytes: %v", len(head.Value), err)
	}

	// The batches 3, 4 and 8 are lost, and their keys' records are not. A search by halves would end at 2.
	export, err := os.ReadFile(filepath.Join(dir, "export"))
	old.check(err)
	lines := slices.DeleteFunc(strings.SplitAfter(string(export), "\n"), func(line string) bool {
		return strings.Contains(line, "verdict_export") || slices.ContainsFunc([]string{"3", "4", "8"}, func(index string) bool {
			return strings.Contains(line, `"slot":"c\u001fb000000000000000`+index)
		})
	})
	old.check(os.WriteFile(filepath.Join(dir, "gaps"), []byte(strings.Join(lines, "")), 0o600))
	gapped := startSite(t, local.Config{Nodes: 3, Groups: 2})
	gapped.run(0, "import", "--wider-retirements=apply", filepath.Join(dir, "gaps"))
	gapped.appends("c", "new", 8, nil)
	gapped.appends("c", "k8", 0, client.ErrRetired)
	gapped.appends("c", "k3", 0, client.ErrRetired)
	gapped.appends("c", "k5", 5, nil)
	if said := gapped.run(5, "chain", "read", "c"); !strings.Contains(said, `{"number":2,`) || !strings.Contains(said, "the next one that is kept is 5") {
		t.Errorf("a read up to the gap says %s", said)
	}

	old.run(0, "seal", "--yes", "c")
	old.run(0, "export", "--prefix", "c", "--output", filepath.Join(dir, "sealed"))
	moved := startSite(t, local.Config{Nodes: 3, Groups: 2})
	moved.run(0, "import", filepath.Join(dir, "sealed"))
	moved.appends("c", "k1", 0, client.ErrRetired)
	moved.appends("c", "k8", 8, nil)
	moved.appends("c", "new", 0, client.ErrSealed)
}

func TestAnImportExtendsAChainOnlyIfItIsTheSameOne(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	source, export := startSite(t, local.Config{Nodes: 3, Groups: 1}), filepath.Join(t.TempDir(), "export")
	target := startSite(t, local.Config{Nodes: 3, Groups: 2})
	for number := range uint64(3) {
		source.appends("c", fmt.Sprint("k", number+1), number+1, nil)
		source.run(0, "export", "--output", export)
		target.run(0, "import", export)
		target.run(0, "import", export)
	}
	target.appends("c", "k2", 2, nil)
	target.appends("c", "rival", 4, nil)
	source.appends("c", "k4", 4, nil)
	source.appends("c", "rival", 5, nil)
	source.run(0, "export", "--output", export)
	if said := target.run(1, "import", export); !strings.Contains(said, `the chain "c" has other entries`) {
		t.Errorf("the import says %s", said)
	}
	target.appends("c", "rival", 4, nil)
	target.appends("c", "k4", 5, nil)
}

func TestARequestForAChainIsRefusedUnlessItsMeaningIsClear(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Nodes: 3, Groups: 1})
	proxy, err := c.StartProxy(t.Context(), localtest.Binary(t))
	if err != nil {
		t.Fatal(err)
	}
	var http2 http.Protocols
	http2.SetUnencryptedHTTP2(true)
	for i, address := range []string{c.Nodes[0].Addr, proxy.Addr, c.Nodes[1].Addr, proxy.Addr} {
		web := &http.Client{Transport: &http.Transport{Protocols: []*http.Protocols{nil, &http2}[i/2]}}
		defer web.CloseIdleConnections()
		trimBeyondHead := `409 .beyond-head`
		if address == proxy.Addr { // which passes no trim on
			trimBeyondHead = `403 .forbidden`
		}
		for _, step := range []struct{ request, header, body, want string }{
			{"GET chains/C", "", "", `404 .undecided`},
			{"GET chains/C?from=1&wait=10ms", "", "", `200 {"entries":[]}`},
			{"DELETE chains/C?before=1", "", "", trimBeyondHead},
			{"POST chains/C?after=0", "Idempotency-Key: k", "a", `201 {"number":1}`},
			{"POST chains/C?after=0", "Idempotency-Key: k", "a", `201 {"number":1}`},
			{"POST chains/C", "Idempotency-Key: k", "b", `422 .key-reused`},
			{"POST chains/C?after=0", "", "a", `409 .not-head`},
			{"POST chains/C?after=2", "", "a", `409 .beyond-head`},
			{"POST chains/C?after=", "", "a", `400 .bad-request`},
			{"POST chains/C?after=-1", "", "a", `400 .bad-request`},
			{"POST chains/C?after=1&after=1", "", "a", `400 .bad-request`},
			{"POST chains/C?afer=1", "", "a", `400 .bad-request`},
			{"POST chains/C?", "", "a", `400 .bad-request`},
			{"POST chains/C", "X-Idempotency-Key: k", "a", `400 .bad-key`},
			{"POST chains/C", "If-Match: 1", "a", `400 .bad-request`},
			{"POST chains/C", "Content-Encoding: gzip", "a", `400 .bad-request`},
			{"POST chains/C", "Content-Type: application/json", `"a"`, `400 .bad-request`},
			{"POST chains/C", "Idempotency-Key: " + strings.Repeat("k", 129), "a", `400 .bad-key`},
			{"POST chains/C", "", strings.Repeat("a", 64<<10+1), `413 .value-too-large`},
			{"POST chains/C//d", "", "a", `400 .bad-name`},
			{"POST chains/", "", "a", `400 .bad-name`},
			{"PUT chains/C", "", "a", `405 .wrong-method`},
			{"DELETE chains/C", "", "", `400 .bad-request`},
			{"GET chains/C?wait=1s", "", "", `400 .bad-request`},
			{"GET chains/C?from=1&wait=25h", "", "", `400 .bad-wait`},
			// No proposal reaches the chain's slots.
			{"PUT slots/C%1Fb0000000000000002", "", "forged", `400 .bad-name`},
			{"POST chains/C%1Fb0000000000000002", "", "forged", `400 .bad-name`},
			{"PUT slots/C", "", "plain", `201 plain`},
			{"POST chains/C", "", "\xff", `201 {"number":2}`},
			{"GET chains/C", "", "", `200 {"number":2,"value_base64":"/w=="}`},
			{"GET chains/C?from=0&limit=1", "", "", `200 {"entries":[{"number":1,"value":"a"}]}`},
		} {
			method, path, _ := strings.Cut(strings.Replace(step.request, "/C", fmt.Sprint("/c", i), 1), " ")
			request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address+"/v1/"+path, strings.NewReader(step.body))
			if name, value, given := strings.Cut(step.header, ": "); given {
				request.Header.Set(name, value)
			}
			response, err := web.Do(request)
			if err != nil {
				t.Fatal(step.request, err)
			}
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if got := fmt.Sprint(response.StatusCode, " ", strings.Replace(string(body), `{"type":"urn:verdict:problem:`, ".", 1)); !strings.HasPrefix(got, step.want) {
				t.Errorf("%s at %s in %s: %s, want %s", step.request, address, response.Proto, got, step.want)
			}
		}
	}
}

// BenchmarkChain has forty callers append to one chain through five nodes with mutual TLS, and checks every number.
func BenchmarkChain(b *testing.B) {
	const callers, lasting = 40, 10 * time.Second
	s := startSite(b, local.Config{})
	var chains []client.Chain
	for node := range s.Nodes {
		chains = append(chains, s.through(node, "invoices"))
	}
	var mu sync.Mutex
	var running sync.WaitGroup
	var took []time.Duration
	valueOf, counts, began := map[uint64]string{}, make([]int, callers), time.Now()
	for caller := range callers {
		running.Go(func() {
			for ; time.Since(began) < lasting; counts[caller]++ {
				value, sent := fmt.Sprintf("%02d %097d", caller, counts[caller]), time.Now()
				number, err := chains[caller%len(chains)].Append(b.Context(), []byte(value))
				if err != nil {
					b.Error(err)
					return
				}
				mu.Lock()
				took, valueOf[number] = append(took, time.Since(sent)), value
				mu.Unlock()
			}
		})
	}
	running.Wait()
	b.ReportMetric(float64(len(took))/time.Since(began).Seconds(), "appends/s")
	for next := uint64(1); next <= uint64(len(took)); {
		entries, err := chains[0].Read(b.Context(), next, 0, 0)
		if len(entries) == 0 {
			b.Fatalf("entry %d of %d is missing: %v", next, len(took), err)
		}
		for _, e := range entries {
			if next++; string(e.Value) != valueOf[e.Number] {
				b.Fatalf("entry %d is not what its caller was told", e.Number)
			}
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(slices.Min(counts))/float64(slices.Max(counts)), "least/most")

	s.check(s.Nodes[0].Stop())
	localtest.StartAll(b, s.Cluster)
	for _, unit := range []string{"cold-head-ms", "head-ms"} {
		sent := time.Now()
		_, err := chains[0].Head(b.Context())
		s.check(err)
		b.ReportMetric(time.Since(sent).Seconds()*1000, unit)
	}
}
