package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// site is a cluster, as its operator and its callers reach it.
type site struct {
	*local.Cluster
	t       testing.TB
	verdict *client.Client
}

func startSite(t testing.TB, shape local.Config) site {
	shape.TLS, shape.Mutual = true, true
	c := localtest.Start(t, shape)
	return site{c, t, feedClient(t, c)}
}

func (s site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s site) command(args ...string) *exec.Cmd {
	return exec.CommandContext(s.t.Context(), localtest.Binary(s.t), slices.Concat(args, s.Flags, []string{"--endpoints", strings.Join(s.Endpoints(), ",")})...)
}

func (s site) run(code int, args ...string) string {
	s.t.Helper()
	cmd := s.command(args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		s.t.Fatalf("verdict %v: %v, want exit %d:\n%s", args, cmd.ProcessState, code, out)
	}
	return string(out)
}

func (s site) begin(args ...string) (kill func()) {
	cmd := s.command(args...)
	cmd.Stderr = s.t.Output()
	s.check(cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); cmd.ProcessState.Exited() && s.t.Context().Err() == nil {
			s.t.Errorf("verdict %v had ended by itself: %v", args, cmd.ProcessState)
		}
	})
	s.t.Cleanup(kill)
	return kill
}

func (s site) await(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("gave up waiting until ", what)
		}
	}
}

func (s site) awaitBackup(dir string) {
	s.t.Helper()
	now := time.Now()
	s.await("the backup has caught up", func() bool {
		report, _ := backup.At(dir).Status(s.t.Context()) // there may be no folder yet
		return report.Complete.After(now) && report.Books.After(now)
	})
}

// expectClosed asks every node about a slot that was never decided, in each way that could pass for "undecided".
func (s site) expectClosed() {
	s.t.Helper()
	for _, n := range s.Nodes {
		for _, request := range []string{"PUT /v1/slots/pay/rival", "GET /v1/slots/pay/rival", "GET /v1/slots/pay/rival?wait=1ms", "GET /v1/decisions?prefix=pay/", "GET /v1/watch?prefix=pay/&wait=0s"} {
			method, path, _ := strings.Cut(request, " ")
			answer, err := s.Client.Do(s.t.Context(), method, n.Addr, path, nil)
			s.check(err)
			body, _ := io.ReadAll(answer.Body)
			if answer.Body.Close(); answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), "verdict open") {
				s.t.Fatalf("node %s, %s: %s %s", n.Name, request, answer.Status, body)
			}
		}
	}
}

// win is what a caller was told.
type win struct {
	slot, key, value string
	told             time.Time
}

// keepDeciding has rivals propose for each slot, until the function that it returns is called.
func (s site) keepDeciding(slots int, rivals int, pause time.Duration) (stop func() []win) {
	ctx, cancel := context.WithCancel(s.t.Context())
	wins := make([][]win, slots*rivals)
	var callers sync.WaitGroup
	for lane := range slots {
		prefix := "pay/" + rand.Text()
		for caller := lane * rivals; caller < (lane+1)*rivals; caller++ {
			callers.Go(func() {
				for i := 0; ctx.Err() == nil; i++ {
					w := win{slot: fmt.Sprint(prefix, "/", i), key: rand.Text(), value: rand.Text() + strings.Repeat("\xff", i%2)}
					if got, err := s.verdict.Propose(ctx, w.slot, []byte(w.value), client.WithKey(w.key)); err == nil && got.Won {
						w.told = time.Now()
						wins[caller] = append(wins[caller], w)
					}
					time.Sleep(pause)
				}
			})
		}
	}
	return func() []win {
		cancel()
		callers.Wait()
		return slices.Concat(wins...)
	}
}

func TestASiteThatIsDestroyedUnderLoadIsRestoredWithNothingMissingFromBeforeTheStatedTime(t *testing.T) {
	heavy.Skip(t)
	old, dir := startSite(t, local.Config{Groups: 12}), filepath.Join(t.TempDir(), "backup")
	for _, slot := range []string{"card/1", "day/1"} {
		old.run(0, "propose", "--key", "first", slot, "kept")
	}
	stopLoad := old.keepDeciding(8, 2, 5*time.Millisecond)
	killBackup := old.begin("backup", dir)
	old.awaitBackup(dir)
	if said := old.run(1, "backup", dir); !strings.Contains(said, "another 'verdict backup'") {
		t.Error("a second backup said: ", said)
	}
	old.run(0, "retire", "--yes", "card/")
	old.run(0, "seal", "--yes", "day/")
	old.run(0, "retention", "set", "--yes", "batch/", "365d")

	for round, fault := range []string{"kill", "pause", "kill"} {
		localtest.Apply(t, old.Cluster, fault, round, round+1)
		old.awaitBackup(dir)
		if killBackup(); fault == "pause" {
			localtest.Apply(t, old.Cluster, "resume", round, round+1)
		} else {
			localtest.Apply(t, old.Cluster, "wipe", round)
		}
		localtest.StartAll(t, old.Cluster)
		killBackup = old.begin("backup", dir)
	}
	survived := time.Now().Truncate(time.Millisecond)
	old.awaitBackup(dir)
	far := filepath.Join(t.TempDir(), "copy")
	old.check(os.Mkdir(far, 0o700))
	segments, _ := filepath.Glob(filepath.Join(dir, "[^.]*"))
	old.check(exec.Command("cp", append(segments, far)...).Run())
	localtest.Apply(t, old.Cluster, "kill", 0, 1, 2, 3, 4)
	localtest.Apply(t, old.Cluster, "wipe", 0, 1, 2, 3, 4)
	killBackup()
	wins := stopLoad()

	// With two of its four nodes frozen, some groups stop and the control group does not. So the first restore cannot end.
	site := startSite(t, local.Config{Nodes: 4, Groups: 7, ForRestore: true})
	site.expectClosed()
	site.run(1, "open")
	layout, err := topology.Load(site.File)
	site.check(err)
	seated := int(layout.Groups[topology.ControlGroup][0].Node) - 1
	outside := slices.IndexFunc(layout.Nodes, func(n topology.Node) bool { return !slices.Contains(layout.GroupsOf(n.ID), topology.ControlGroup) })
	localtest.Apply(t, site.Cluster, "pause", seated, outside)
	killRestore := site.begin("restore", "--timeout", "5m", far)
	operator := admin.Client{Addresses: site.Endpoints(), Access: site.Client, Timeout: time.Minute}
	site.await("the restore has begun", func() bool {
		books, _ := operator.Books(t.Context())
		return len(books.UnderWay) > 0
	})
	killRestore()
	localtest.Apply(t, site.Cluster, "kill", 0, 1, 2, 3)
	localtest.Apply(t, site.Cluster, "wipe", outside)
	localtest.StartAll(t, site.Cluster)
	site.expectClosed()
	site.run(1, "open")

	said := site.run(0, "restore", far)
	stated, err := time.Parse(time.RFC3339, regexp.MustCompile(`after (\S+) may be missing`).FindStringSubmatch(said)[1])
	if site.check(err); stated.Before(survived) {
		t.Errorf("the copy had all up to %v, and the restore said:\n%s", survived, said)
	}
	site.expectClosed()
	site.run(0, "open")
	site.run(1, "restore", far)
	if said := site.run(1, "backup", dir); !strings.Contains(said, "holds a backup of cluster "+old.ID()) {
		t.Error("a backup into the old cluster's folder said: ", said)
	}
	localtest.Apply(t, site.Cluster, "kill", 0, 1, 2, 3)
	localtest.Apply(t, site.Cluster, "wipe", seated)
	localtest.StartAll(t, site.Cluster)

	owed := slices.DeleteFunc(slices.Clone(wins), func(w win) bool { return !w.told.Before(stated) })
	if t.Logf("%d wins, of which %d before %v", len(wins), len(owed), stated); len(owed) == 0 {
		t.Fatal("there was no load")
	}
	site.expectKept(append(owed, win{slot: "day/1", key: "first", value: "kept"}))
	for slot, want := range map[string]error{"card/1": client.ErrRetired, "day/2": client.ErrSealed, "pay/rival": nil} {
		if got, err := site.propose(slot, "late", "late"); !errors.Is(err, want) || got.Won != (want == nil) {
			t.Errorf("a late proposal for %s: %+v, %v; want %v", slot, got, err, want)
		}
	}
	var books admin.Books
	if site.check(json.Unmarshal([]byte(site.run(0, "books", "--json", "--timeout", "1m")), &books)); len(books.Rules) != 1 || !books.Rules[0].Paused {
		t.Errorf("the rules are %+v, want one that is paused", books.Rules)
	}
}

func (s site) propose(slot, key, value string) (client.Decision, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	return s.verdict.Propose(ctx, slot, []byte(value), client.WithKey(key))
}

// expectKept checks that a rival loses each slot, and that its winner's retry wins.
func (s site) expectKept(wins []win) {
	var checks errgroup.Group
	checks.SetLimit(64)
	for _, w := range wins {
		checks.Go(func() error {
			for _, key := range []string{"rival", w.key} {
				if got, err := s.propose(w.slot, key, w.value); err != nil || got.Won != (key == w.key) || string(got.Value) != w.value {
					return fmt.Errorf("%s was won at %v, and the key %s now gets %+v, %v", w.slot, w.told, key, got, err)
				}
			}
			return nil
		})
	}
	s.check(checks.Wait())
}

// A backup follows as many decisions as the nodes can make, and is then restored. Run it with -benchtime 1x.
func BenchmarkBackupAndRestore(b *testing.B) {
	const lasts = 10 * time.Second
	old, dir := startSite(b, local.Config{Cores: nodeCores()}), b.TempDir()
	killBackup := old.begin("backup", dir)
	old.awaitBackup(dir)
	stopLoad, lag := old.keepDeciding(2048, 1, 0), time.Duration(0)
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(100 * time.Millisecond) {
		report, err := backup.At(dir).Status(b.Context())
		old.check(err)
		lag = max(lag, time.Since(report.Complete))
	}
	wins := stopLoad()
	old.awaitBackup(dir)
	killBackup()
	old.Close()
	report, err := backup.At(dir).Verify(b.Context())
	old.check(err)
	b.ReportMetric(float64(len(wins))/lasts.Seconds(), "decisions/s")
	b.ReportMetric(lag.Seconds(), "s-behind-at-most")
	b.ReportMetric(float64(report.Bytes)/float64(len(wins)), "bytes/slot")
	b.ReportMetric(float64(report.Decisions-len(wins)), "repeats")

	site := startSite(b, local.Config{Cores: nodeCores(), ForRestore: true})
	began := time.Now()
	site.run(0, "restore", dir)
	b.ReportMetric(float64(len(wins))/time.Since(began).Minutes(), "restored/min")
	site.run(0, "open")
	var sample []win
	for some := range slices.Chunk(wins, 50) {
		sample = append(sample, some[0])
	}
	site.expectKept(sample)
}
