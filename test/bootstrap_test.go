package test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

const waitsForBootstrap = "run once: verdict bootstrap"

// startUnfounded starts five nodes on empty disks.
func startUnfounded(t *testing.T) *cluster {
	t.Parallel()
	c := adopt(t, localtest.New(t, local.Config{Groups: 5}))
	c.do("start", everyNode...)
	return c
}

// exits runs the verdict command, and checks its exit code and what it says.
func (c *cluster) exits(code int, says string, args ...string) {
	c.t.Helper()
	cmd := exec.Command(localtest.Binary(c.t), args...)
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+c.OperatorState())
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), says) {
		c.t.Errorf("verdict %q: %v with %q, want exit %d with %q", args, cmd.ProcessState, out, code, says)
	}
}

func (c *cluster) bootstrap(code int, says string, flags ...string) {
	c.t.Helper()
	c.exits(code, says, append([]string{"bootstrap", "--cluster", c.File}, flags...)...)
}

func (c *cluster) foundersRecord() (*topology.Map, bootstrap.RecordFile) {
	layout, err := topology.Load(c.File)
	c.check(err)
	return layout, bootstrap.RecordBeside(c.File, layout.Cluster)
}

// loseRecord leaves the operator a new machine, with a fresh checkout of the cluster file.
func (c *cluster) loseRecord() {
	c.checkOutAfresh()
	c.check(os.RemoveAll(c.OperatorState()))
}

// checkOutAfresh removes the record, and the cluster file's mark.
func (c *cluster) checkOutAfresh() {
	layout, record := c.foundersRecord()
	fresh := c.File + ".new" // a node that is starting must not find the file empty
	c.check(errors.Join(os.Remove(record.String()), os.WriteFile(fresh, layout.Marshal(), 0o600), os.Rename(fresh, c.File)))
}

// replaceMachines leaves nothing by which the nodes could tell that they have run.
func (c *cluster) replaceMachines(nodes ...int) {
	c.do("kill", nodes...)
	for _, i := range nodes {
		n := c.Nodes[i]
		_, state, _ := strings.Cut(n.StateVariable(), "=")
		c.check(errors.Join(os.RemoveAll(n.Data), os.RemoveAll(n.CounterDir), os.RemoveAll(state)))
	}
	c.do("start", nodes...)
}

func (c *cluster) expectAllToWait() {
	c.t.Helper()
	for _, node := range everyNode {
		c.awaitRefusal(node, waitsForBootstrap)
	}
}

func TestEmptyDisksWaitForBootstrapWhichFoundsTheClusterOnce(t *testing.T) {
	c := startUnfounded(t)
	c.expectAllToWait()
	c.exits(3, waitsForBootstrap, "status", "--cluster-id", c.ID(), "--endpoints", c.Nodes[0].Addr)
	var runs sync.WaitGroup
	for range 3 {
		runs.Go(func() { c.bootstrap(0, "all 5 groups have formed") })
	}
	runs.Wait()
	c.do("kill", 3, 4)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.bootstrap(0, "is unchanged")

	c.replaceMachines(everyNode...)
	c.bootstrap(1, "has been founded before")
	c.expectAllToWait()
	if log := c.Nodes[0].LogTail(); !strings.Contains(log, waitsForBootstrap) {
		t.Errorf("the log does not name the command%s", log)
	}
	_, record := c.foundersRecord()
	c.check(os.Truncate(record.String(), 0))
	c.bootstrap(1, "cannot read the record")
	c.check(os.Remove(record.String()))
	c.bootstrap(1, "the cluster is known to have run, by the mark in "+c.File)
	c.expectAllToWait()
}

func TestAFreshCheckoutOfTheClusterFileDoesNotFoundTheClusterAgain(t *testing.T) {
	c := startUnfounded(t)
	c.bootstrap(0, "Founded")
	c.replaceMachines(everyNode...)
	c.checkOutAfresh()
	c.bootstrap(1, "by the mark in "+c.OperatorState())
	c.expectAllToWait()
}

func TestTheCredentialsDirectoryKeepsANewOperatorFromFoundingTheClusterAgain(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := adopt(t, localtest.New(t, local.Config{Groups: 5, TLS: true}))
	c.do("start", everyNode...)
	c.bootstrap(0, "Founded", c.Flags...)
	c.replaceMachines(everyNode...)
	c.loseRecord()
	c.bootstrap(1, "the cluster is known to have run", c.Flags...)

	link := filepath.Join(t.TempDir(), "admin.pem")
	c.check(os.Symlink(c.Flags[len(c.Flags)-1], link))
	c.bootstrap(1, "the cluster is known to have run", append(c.Flags, "--credential", link)...)
}

// killedAfterCreate is the record of a run that ends as soon as it has recorded the disks.
type killedAfterCreate struct{ bootstrap.RecordFile }

var errKilled = errors.New("killed")

func (k killedAfterCreate) Create(ctx context.Context, record []byte) error {
	return errors.Join(k.RecordFile.Create(ctx, record), errKilled)
}

// killedBeforeReplace is the record of a run that ends once the groups have formed, and before it has recorded that.
type killedBeforeReplace struct{ bootstrap.RecordFile }

func (killedBeforeReplace) Replace(context.Context, []byte) error { return errKilled }

func (c *cluster) bootstrapUntilKilled(layout *topology.Map, record bootstrap.RecordPlace) {
	if _, err := (bootstrap.Bootstrap{Map: layout, Record: record}).Run(c.t.Context()); !errors.Is(err, errKilled) {
		c.t.Fatal(err)
	}
}

func TestAnInterruptedBootstrapIsFinishedOnTheSameDisksEvenAfterAReboot(t *testing.T) {
	c := startUnfounded(t)
	layout, record := c.foundersRecord()
	c.bootstrapUntilKilled(layout, killedAfterCreate{record})
	c.do("kill", everyNode...)
	for _, n := range c.Nodes[:3] {
		counters, _ := filepath.Glob(filepath.Join(n.CounterDir, "*.mark"))
		c.check(os.Remove(counters[0]))
	}
	c.do("start", everyNode...)
	c.bootstrap(0, "Founded")
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
}

func TestAnInterruptedBootstrapIsNotFinishedWithAnotherDisk(t *testing.T) {
	heavy.Skip(t)
	c := startUnfounded(t)
	layout, record := c.foundersRecord()
	c.bootstrapUntilKilled(layout, killedAfterCreate{record})
	c.replaceMachines(2)
	c.bootstrap(1, "node n2 no longer has the disk")
	c.awaitRefusal(0, "0 of 5 replicas vote")
}

func TestABootstrapThatMissedItsOwnEndFoundsNothingOnNewMachines(t *testing.T) {
	heavy.Skip(t)
	c := startUnfounded(t)
	layout, record := c.foundersRecord()
	c.bootstrapUntilKilled(layout, killedBeforeReplace{record})
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.replaceMachines(everyNode...)
	c.bootstrap(1, "no longer has the disk")
	c.expectAllToWait()
}

func TestWithoutItsRecordBootstrapRecordsARunningClusterAndRefusesAUsedOne(t *testing.T) {
	heavy.Skip(t)
	c := startUnfounded(t)
	c.bootstrap(0, "Founded")
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	_, record := c.foundersRecord()
	for range 2 { // the second removal shows that the record was written again
		c.loseRecord()
		c.bootstrap(0, "is unchanged")
	}
	c.expect(1, proposal("payment", "void"), http.StatusOK, "capture")

	c.loseRecord()
	c.do("kill", everyNode...)
	c.do("wipe", 4) // its counters are the only sign that is left
	c.replaceMachines(0, 1, 2, 3)
	c.bootstrap(1, "have yet to answer", "--timeout=1s")
	c.do("start", 4)
	c.bootstrap(1, "node n4 shows that the cluster has been used")
	c.awaitRefusal(0, "0 of 5 replicas vote")
	if _, err := os.Stat(record.String()); err == nil {
		t.Error("a run that was refused has recorded disks")
	}
}

func TestWithTLSBootstrapTakesAnAdministrator(t *testing.T) {
	t.Parallel()
	c := adopt(t, localtest.New(t, local.Config{Nodes: 3, Groups: 2, TLS: true}))
	ca := c.Flags[1]
	c.exits(0, "", "certs", "--cluster", c.File, "--dir", filepath.Dir(ca), "--client", "viewer", "--observe", "--propose", "")
	c.do("start", 0, 1, 2)
	c.bootstrap(1, "--ca")
	c.bootstrap(1, "401", "--ca", ca)
	c.bootstrap(1, "403", "--ca", ca, "--credential", filepath.Join(filepath.Dir(ca), "client-viewer.pem"))
	c.bootstrap(0, "Founded", c.Flags...)
	for _, n := range c.Nodes {
		c.check(n.Ready(t.Context()))
	}
}

func TestAClusterFileWithATimeInItsIDAndAFoundingLineIsStillRead(t *testing.T) {
	t.Parallel()
	c := adopt(t, localtest.New(t, local.Config{Nodes: 3, Groups: 2}))
	file, err := os.ReadFile(c.File)
	c.check(err)
	file = regexp.MustCompile(`(cluster: "\w{16})\w{16}`).ReplaceAll(file, []byte("${1}da7ed1d000000001"))
	file = regexp.MustCompile(`(?s)format: \d+(.*)checksum: "\w+"\n`).ReplaceAll(file, []byte("format: 3${1}")) // such files have no checksum
	c.check(os.WriteFile(c.File, append(file, "# This cluster has run: empty disks must not found it again.\n"...), 0o600))
	c.do("start", 0, 1, 2)
	c.awaitRefusal(0, waitsForBootstrap)
}

// Such a cluster has run, and has no record. Its volumes are not mounted, and it never had lasting counters.
func TestBootstrapDoesNotFoundAClusterOfTheFirstReleaseAgain(t *testing.T) {
	t.Parallel()
	c := adopt(t, localtest.New(t, local.Config{Nodes: 3, Groups: 2}))
	file, err := os.ReadFile(c.File)
	c.check(err)
	c.check(os.WriteFile(c.File, regexp.MustCompile(`format: \d+`).ReplaceAll(file, []byte("format: 1")), 0o600))
	c.do("start", 0, 1, 2)
	c.bootstrap(1, "founded it by themselves. Check each node's --data")
	c.awaitRefusal(0, waitsForBootstrap)
}
