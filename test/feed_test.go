package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func feedClient(t testing.TB, c *local.Cluster) *client.Client {
	verdict, err := client.New(c.Endpoints(), client.WithCluster(c.ID()), client.WithTLS(c.Client.TLS))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { verdict.Close() })
	return verdict
}

func TestWatchSkipsNothingHoweverOftenItAndItsNodesAreKilled(t *testing.T) {
	heavy.Skip(t)
	c, dir := startClusterOf(t, local.Config{Nodes: 3, Groups: 8}), t.TempDir()
	verdict, output, missing := feedClient(t, c.Cluster), filepath.Join(dir, "out"), map[string]bool{}
	start := func(flags ...string) *exec.Cmd {
		out, err := os.OpenFile(output, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		c.check(err)
		defer out.Close()
		args := []string{"watch", "--endpoints", strings.Join(c.Endpoints(), ","), "--cluster-id", c.ID(), "--cursor-file", filepath.Join(dir, "cursor"), "pay/"}
		watch := exec.CommandContext(t.Context(), localtest.Binary(t), append(args, flags...)...)
		watch.Stdout = out
		c.check(watch.Start())
		return watch
	}
	for round := range 9 {
		watch := start()
		for i := range 1 << round {
			if i == 1 && round%2 == 0 {
				c.do("kill", round%3)
			}
			slot := fmt.Sprint("pay/", round, "/", i)
			_, err := verdict.Propose(t.Context(), slot, []byte(slot))
			c.check(err)
			missing[slot] = true
		}
		c.startAll()
		c.check(watch.Process.Kill())
		_ = watch.Wait() // it was killed
	}
	c.check(start("--until-complete").Wait())
	printed, err := os.ReadFile(output)
	c.check(err)
	for line := range strings.Lines(string(printed)) {
		var d struct{ Slot, Value string }
		if json.Unmarshal([]byte(line), &d) == nil && d.Value == d.Slot { // a kill may tear a line
			delete(missing, d.Slot)
		}
	}
	if len(missing) > 0 {
		t.Errorf("it has skipped %v", missing)
	}
}

var nodeCores = sync.OnceValue(func() (cores []int) {
	if runtime.NumCPU() >= 8 {
		cores, _ = local.SetAsideCores(6) // without them, the nodes share all
	}
	return cores
})

// follow shows a feed's later decisions to given, until the benchmark ends. It returns once the feed has caught up.
func follow(b *testing.B, verdict *client.Client, q client.WatchQuery, given func(client.Event)) (cursor string) {
	caughtUp := make(chan string, 1)
	go func() {
		defer close(caughtUp)
		for e, err := range verdict.Watch(b.Context(), q) {
			if err != nil {
				return // if that is early, the benchmark misses decisions
			} else if e.Kind == client.DecisionEvent {
				given(e)
			} else if !e.Complete.IsZero() && len(caughtUp) == 0 {
				caughtUp <- e.Cursor
			}
		}
	}()
	return <-caughtUp
}

// delays holds the times from sending a proposal to being given its decision.
type delays struct {
	mu  sync.Mutex
	all []time.Duration
}

func stamped() []byte { return fmt.Appendf(nil, "%032d", time.Now().UnixNano()) }

func (d *delays) add(e client.Event) {
	sent, _ := strconv.ParseInt(string(e.Value), 10, 64)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, time.Since(time.Unix(0, sent)))
}

func (d *delays) report(b *testing.B, owed int) {
	time.Sleep(2 * time.Second)
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Sort(d.all); len(d.all) < owed {
		b.Fatalf("%d of %d were given within 2 s of the last", len(d.all), owed)
	}
	b.ReportMetric(d.all[len(d.all)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(d.all[len(d.all)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(len(d.all)-owed), "repeats")
}

// busy returns the processor time of the nodes so far, on Linux.
func busy(c *local.Cluster) (sum time.Duration) {
	for _, n := range c.Nodes {
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID())); err == nil {
			for _, field := range strings.Fields(string(stat))[13:15] {
				ticks, _ := strconv.Atoi(field)
				sum += time.Duration(ticks) * 10 * time.Millisecond
			}
		}
	}
	return sum
}

// A hundred of 1,000 shards change their leaders each second. Run it with -benchtime 1x.
func BenchmarkFeedDelay(b *testing.B) {
	const changes, gap = 500, 10 * time.Millisecond
	for _, watchers := range []int{0, 1, 200} {
		b.Run(fmt.Sprint(watchers, "-watchers"), func(b *testing.B) {
			c := localtest.Start(b, local.Config{TLS: true, Mutual: true, Cores: nodeCores()})
			verdict, d := feedClient(b, c), new(delays)
			lead := func(shard, term int) {
				if _, err := verdict.Propose(b.Context(), fmt.Sprintf("shard/%d/leader/%d", shard, term), stamped()); err != nil {
					b.Error(err)
				}
			}
			for shard := range 1000 {
				lead(shard, 1)
			}
			for range watchers {
				follow(b, feedClient(b, c), client.WatchQuery{Prefix: "shard/"}, func(e client.Event) {
					if strings.HasSuffix(e.Slot, "/2") {
						d.add(e)
					}
				})
			}
			before, tick := busy(c), time.Tick(gap)
			for shard := range changes {
				<-tick
				go lead(shard, 2)
			}
			b.ReportMetric(float64(busy(c)-before)/float64(changes*gap), "cores")
			if watchers > 0 {
				d.report(b, changes*watchers)
			} else {
				time.Sleep(time.Second)
			}
		})
	}
}

// One consumer follows as many decisions as three nodes of two cores can make. Others then catch up on them, from a cursor and
// from the beginning. Run it with -benchtime 1x.
func BenchmarkFeedRate(b *testing.B) {
	for _, watched := range []bool{false, true} {
		b.Run(fmt.Sprint("watched-", watched), func(b *testing.B) {
			c := localtest.Start(b, local.Config{Nodes: 3, TLS: true, Mutual: true, Cores: nodeCores(), CoresEach: 2})
			verdict, d := feedClient(b, c), new(delays)
			decide := func(lasts time.Duration) int {
				var count atomic.Int64
				var callers sync.WaitGroup
				end := time.Now().Add(lasts)
				ctx, cancel := context.WithDeadline(b.Context(), end.Add(time.Minute))
				defer cancel()
				for range 2048 {
					callers.Go(func() {
						for ; time.Now().Before(end); count.Add(1) {
							if _, err := verdict.Propose(ctx, "pay/"+rand.Text(), stamped()); err != nil {
								b.Error(err)
							}
						}
					})
				}
				callers.Wait()
				return int(count.Load())
			}
			cursor := ""
			if watched {
				cursor = follow(b, feedClient(b, c), client.WatchQuery{}, d.add)
			}
			const lasts = 6 * time.Second
			before, decided := busy(c), decide(lasts)
			b.ReportMetric(float64(decided)/lasts.Seconds(), "decisions/s")
			b.ReportMetric(float64((busy(c)-before).Microseconds())/float64(decided), "µs/decision")
			if !watched {
				return
			}
			d.report(b, decided)
			for unit, from := range map[string]string{"resumed/s": cursor, "scanned/s": ""} {
				var given atomic.Int64
				began := time.Now()
				if follow(b, verdict, client.WatchQuery{Cursor: from}, func(client.Event) { given.Add(1) }); int(given.Load()) < decided {
					b.Errorf("%d of %d were given", given.Load(), decided)
				}
				b.ReportMetric(float64(decided)/time.Since(began).Seconds(), unit)
			}
		})
	}
}
