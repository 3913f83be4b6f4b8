package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/store"
)

func (c *cluster) newClient() *client.Client {
	caller, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	c.check(err)
	c.t.Cleanup(func() { caller.Close() })
	return caller
}

// recoverWithLoss recovers a stopped cluster that has lost most of its disks, and starts it.
func (c *cluster) recoverWithLoss(flags ...string) {
	c.recoverAll(0, "MAY HAVE LOST DECISIONS", flags...)
}

// recoverAll runs "verdict recover" on a stopped cluster, and starts that unless the command is to fail.
func (c *cluster) recoverAll(code int, says string, flags ...string) {
	out := c.t.TempDir()
	args := append([]string{"recover", "--cluster", c.File, "--yes", "--out", out}, flags...)
	for _, n := range c.Nodes {
		c.check(os.MkdirAll(n.Data, 0o700))
		args = append(args, n.Name+"="+n.Data)
	}
	if c.exits(code, says, args...); code != 0 {
		return
	}
	c.check(os.Rename(filepath.Join(out, "cluster.yaml"), c.File))
	c.startAll()
}

// A name has eight released runs and then a result, in 18 slots. A recovery keeps only the last few.
func TestOnceDoesNotRunAgainAfterARecoveryHasLostSixteenSlotsInARow(t *testing.T) {
	t.Parallel()
	const slots, lastFence = 18, 9
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	caller, request := c.newClient(), []byte("pay 10")
	for range lastFence - 1 {
		_, err := caller.Once(ctx, "whole", request, func(context.Context, int) ([]byte, error) {
			return nil, client.NothingHappened(errors.New("the bank is closed"))
		})
		if _, released := errors.AsType[*client.ReleasedError](err); !released {
			t.Fatal(err)
		}
	}
	_, err := caller.Once(ctx, "whole", request, func(context.Context, int) ([]byte, error) { return []byte("paid"), nil })
	c.check(err)

	// The slots are copied to other names, last ones first, so that node 2 holds only those.
	name := func(gap int) string { return fmt.Sprint("gap-", gap) }
	copySlots := func(gap, from, to int) {
		for n := from; n < to; n++ {
			record, err := caller.Read(ctx, fmt.Sprint("whole/once/", n))
			c.check(err)
			_, err = caller.Propose(ctx, fmt.Sprint(name(gap), "/once/", n), record)
			c.check(err)
		}
	}
	c.do("kill", 0)
	copySlots(15, 15, slots)
	copySlots(16, 16, slots)
	c.startAll()
	c.do("stop", 2)
	copySlots(15, 0, 15)
	copySlots(16, 0, 16)
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()

	caller = c.newClient()
	again := func(gap int) error {
		got, err := caller.Once(ctx, name(gap), request, func(context.Context, int) ([]byte, error) { return []byte("paid twice"), nil })
		if c.check(err); got.Ran || string(got.Value) != "paid" {
			return fmt.Errorf("the result of run %d was kept, and a caller gets %q from run %d", lastFence, got.Value, got.Fence)
		}
		return nil
	}
	c.check(again(15))
	_, err = caller.Read(ctx, fmt.Sprint(name(16), "/once/", slots-1))
	c.check(err)
	c.check(again(16))
}

func (c *cluster) output(args ...string) string {
	c.t.Helper()
	out, err := c.verdict(args...)
	c.check(err)
	return string(out)
}

func (c *cluster) exportToFile() string {
	file := filepath.Join(c.t.TempDir(), "export")
	c.output("export", "--output", file)
	return file
}

func TestARecoveredClusterAnswersOnlyCallersThatNameItUntilItIsOpened(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("stop", 2)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	export := c.exportToFile()
	c.do("kill", 0, 1)
	for range 2 { // a further recovery closes it again
		c.do("wipe", 0, 1)
		c.recoverWithLoss()
		for node := range c.Nodes {
			c.awaitRefusal(node, "verdict open")
		}
		_, err := c.newClient().Propose(t.Context(), "new", []byte("v"))
		c.check(err)
		if status, _ := c.verdict("status"); !strings.Contains(string(status), "until 'verdict open'") {
			t.Errorf("the status hides that callers are refused:\n%s", status)
		}
		c.output("import", export)
		c.output("open")
		c.output("open")
		for node := range c.Nodes {
			c.expect(node, proposal("payment", "refund"), http.StatusOK, "capture")
		}
		c.do("kill", 0, 1, 2)
	}
}

func TestAProxyAnswersOnlyCallersThatNameARecoveredClusterUntilItIsOpened(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("kill", 0, 1, 2)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()
	sidecar, err := c.StartProxy(t.Context(), localtest.Binary(t))
	c.check(err)
	expect := func(want string, named bool, r [3]string) {
		t.Helper()
		for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			status, body := c.send(sidecar.Addr, r[0], r[1], r[2], named)
			if got := fmt.Sprint(status, " ", body); strings.Contains(got, want) {
				return
			} else if !strings.Contains(got, "problem:unavailable") || time.Now().After(end) {
				t.Fatalf("%v got %s, want %q", r, got, want)
			}
		}
	}
	for _, r := range [][3]string{
		{"PUT", "/v1/slots/payment", "refund"}, {"GET", "/v1/slots/payment"}, {"GET", "/v1/slots/payment?wait=1s"},
		{"GET", "/v1/decisions"}, {"GET", "/v1/watch?wait=0s"},
		{"POST", "/v2/batch", `{"calls": [{"propose": {"slot": "payment", "value": "refund"}}]}`},
	} {
		expect("verdict open", false, r)
	}
	expect("201 v", true, [3]string{"PUT", "/v1/slots/new", "v"})
	expect(`"slot":"new"`, true, [3]string{"GET", "/v1/decisions"})
	expect(`"cursor"`, true, [3]string{"GET", "/v1/watch?wait=0s"})
	c.output("open")
	expect("201 capture", false, [3]string{"PUT", "/v1/slots/payment", "capture"})
}

func TestARecoveryBridgesOnlyTheGapsThatAnImportHasLeft(t *testing.T) {
	t.Parallel()
	const claim, result = "once/2 claim 0 1\n", "once/2 result 0 1\npaid"
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("kill", 0)
	for _, name := range []string{"exported", "sealed", "opened"} {
		c.expect(2, proposal(name+"/once/17", result), http.StatusCreated, result)
	}
	c.startAll()
	c.do("stop", 2)
	c.expect(0, proposal("exported/once/1", claim), http.StatusCreated, claim)
	export := filepath.Join(t.TempDir(), "export")
	c.output("export", "--prefix", "exported/", "--output", export)
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()

	c.output("import", export)
	c.output("seal", "--yes", "sealed/")
	c.output("open")
	for name, want := range map[string]string{"exported": claim, "sealed": result, "opened": result} {
		c.expect(0, read(name+"/once/1"), http.StatusOK, want)
	}
}

// send makes one request in plain HTTP, which names the cluster if told to.
func (c *cluster) send(address, method, path, body string, named bool) (status int, answer string) {
	c.t.Helper()
	request, err := http.NewRequest(method, "http://"+address+path, strings.NewReader(body))
	c.check(err)
	if method == http.MethodPut {
		request.Header.Set("Idempotency-Key", body)
	}
	if named {
		request.Header.Set("Verdict-Cluster", c.ID())
	}
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	c.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.check(err)
	return response.StatusCode, string(text)
}

func TestTheReadsOfABatchDoNotWaitForEachOthersBridges(t *testing.T) {
	t.Parallel()
	const logs, claim = 200, "once/2 claim 0 1\n" // in turn they would outlast the request
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	var reads []string
	for i := range logs {
		c.expect(0, proposal(fmt.Sprint(i, "/once/17"), claim), http.StatusCreated, claim)
		reads = append(reads, fmt.Sprintf(`{"read": {"slot": "%d/once/1"}}`, i))
	}
	c.do("kill", 0, 1, 2)
	c.recoverAll(0, "lost nothing")
	for status, end := 0, time.Now().Add(time.Minute); status != http.StatusNotFound; time.Sleep(10 * time.Millisecond) {
		if status, _ = c.send(c.Nodes[0].Addr, "GET", "/v1/slots/other/once/0", "", true); time.Now().After(end) {
			t.Fatalf("the node has not learnt which logs have gaps: %d", status)
		}
	}
	c.do("kill", 1, 2)
	_, answer := c.send(c.Nodes[0].Addr, "POST", "/v2/batch", `{"calls": [`+strings.Join(reads, ",")+"]}", true)
	if n := strings.Count(answer, "still being bridged"); n != logs {
		t.Errorf("%d of %d reads were refused for their bridges: %.300s", n, logs, answer)
	}
}

// carriesSeal reports whether an export has a seal. A backup takes its seals from the same notes.
func (c *cluster) carriesSeal() bool { return strings.Contains(c.output("export"), `{"sealed":`) }

func TestARecoveredClusterExportsTheSealsWhoseReceiptsAreLost(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	layout, err := topology.Load(c.File)
	c.check(err)
	var coordinators []int
	for _, seat := range layout.Groups[topology.ControlGroup] {
		coordinators = append(coordinators, int(seat.Node)-1)
	}
	c.do("kill", coordinators[0]) // so that the seal needs the fourth node
	c.output("seal", "--yes", "day/")
	c.do("kill", slices.Delete([]int{0, 1, 2, 3}, coordinators[0], coordinators[0]+1)...)
	c.do("wipe", coordinators...)
	if c.recoverWithLoss(); !c.carriesSeal() {
		t.Error("every group has the seal, and a cluster that is restored from this one would not")
	}
}

func TestARecoveredClusterExportsNoSealThatWaitsForAnImport(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("kill", 0)
	c.output("seal", "--yes", "day/")
	export := c.exportToFile()
	c.do("kill", 1, 2)
	c.do("wipe", 0, 1)
	if c.recoverWithLoss("--seal-later"); c.carriesSeal() {
		t.Error("a restore would seal the slots that have yet to be imported")
	}
	if c.output("import", export); !c.carriesSeal() {
		t.Error("the imported seal is missing")
	}
}

func TestASecondRecoveryLeavesOutTheSealsThatStillWaitForAnImport(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	kept, slot := c.coordinatorAndSlotApart()
	c.expect(0, proposal(slot, "capture"), http.StatusCreated, "capture")
	c.output("seal", "--yes", "pay")
	export := c.exportToFile()
	c.loseAllDisksBut(kept)
	c.recoverWithLoss("--seal-later")
	for range 2 {
		c.do("kill", 0, 1, 2, 3)
		if c.recoverAll(0, "SEALED SLOTS CAN BE WON", "--seal-later"); c.carriesSeal() {
			t.Error("a restore would seal the slots that have yet to be imported")
		}
	}
	c.do("kill", 0, 1, 2, 3)
	if c.recoverAll(1, "Add --seal-later again"); t.Failed() {
		return
	}
	c.startAll()
	c.output("import", export)
	c.do("kill", 0, 1, 2, 3)
	if c.recoverAll(0, "lost nothing"); !c.carriesSeal() {
		t.Error("the imported seal is missing")
	}
	c.output("open")
	c.expect(0, read(slot), http.StatusOK, "capture")
}

func TestSealLaterTakesBackTheSealsThatAnEarlierRecoveryImposed(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	kept, slot := c.coordinatorAndSlotApart()
	layout, err := topology.Load(c.File)
	c.check(err)
	nameIn := func(group uint32, name string) string {
		for layout.GroupOf(name) != group {
			name += "y"
		}
		return name
	}
	c.expect(0, proposal(slot, "capture"), http.StatusCreated, "capture")
	c.output("seal", "--yes", "pay")
	export := c.exportToFile()
	c.loseAllDisksBut(kept)
	c.recoverWithLoss()
	c.output("seal", "--yes", "pay")
	put := func(slot string, want int) {
		t.Helper()
		if status, answer := c.insist(http.MethodPut, "/v1/slots/"+slot, "v"); status != want {
			t.Fatalf("%s gets %d %s, want %d", slot, status, answer, want)
		}
	}
	put(nameIn(layout.GroupOf(slot), "other"), http.StatusCreated)
	c.do("kill", 0, 1, 2, 3)
	c.recoverAll(0, "lost nothing")
	c.do("kill", 0, 1, 2, 3)
	if c.recoverAll(0, "SEALED SLOTS CAN BE WON", "--seal-later"); c.carriesSeal() {
		t.Error("a restore would seal the slots that have yet to be imported")
	}
	c.do("kill", 0, 1, 2, 3)
	c.startAll()
	put(nameIn(topology.ControlGroup, "pay"), http.StatusGone) // this group's seal is the first cluster's own
	c.output("import", export)
	c.output("open")
	c.expect(0, read(slot), http.StatusOK, "capture")
	put(nameIn(layout.GroupOf(slot), "payout"), http.StatusGone)
}

func TestSealLaterTakesBackWhatCallersWereToldUnderAnImposedSeal(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const claim, result = "once/2 claim 0 1\n", "once/2 result 0 1\npaid"
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.do("kill", 0)
	c.expect(2, proposal("pay/once/17", result), http.StatusCreated, result)
	c.startAll()
	c.do("stop", 2)
	c.expect(0, proposal("pay/once/1", claim), http.StatusCreated, claim)
	c.expect(0, proposal("pay/1", "capture"), http.StatusCreated, "capture")
	c.output("seal", "--yes", "pay/")
	export := c.exportToFile()
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.beginSeal(2, "pay/")
	c.recoverWithLoss()
	if status, answer := c.insist(http.MethodPut, "/v1/slots/pay/1", "capture"); status != http.StatusGone {
		t.Fatalf("under the plan's seal the winner gets %d %s", status, answer)
	}
	c.do("kill", 0, 1, 2)
	c.recoverAll(0, "SEALED SLOTS CAN BE WON", "--seal-later")
	c.output("import", export)
	c.output("open")
	c.expect(0, read("pay/1"), http.StatusOK, "capture")
	c.expect(0, read("pay/once/1"), http.StatusOK, claim)
}

// beginSeal leaves a stopped node as the first message of a seal does.
func (c *cluster) beginSeal(node int, prefix string) { c.beginSealOf(node, seal.Prefix(prefix)) }

func (c *cluster) beginSealOf(node int, span seal.Span) {
	layout, err := topology.Load(c.File)
	c.check(err)
	n := c.Nodes[node]
	s, err := store.Open(store.Options{
		Dir: n.Data, CounterDir: n.CounterDir, Cluster: layout.Cluster, Node: layout.Nodes[node].ID, NodeName: n.Name, Logger: slog.New(slog.DiscardHandler),
	})
	c.check(err)
	closed := s.Group(0).Markers().With(seal.Marker{Span: span, Stage: seal.Closed})
	c.check(errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Markers: closed}}}), s.Close()))
}

func TestARecoveredClusterFinishesAHalfDoneSeal(t *testing.T) {
	t.Parallel()
	const result = "once/2 result 0 1\npaid"
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.expect(0, proposal("logs/j/once/17", result), http.StatusCreated, result)
	c.do("stop", 0, 1, 2)
	c.beginSeal(0, "pay/")
	c.beginSeal(0, "logs/")
	c.recoverAll(0, "lost nothing")
	awaitSealed := func(slot string) {
		t.Helper()
		for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if held, _ := c.verdict("inspect", slot); strings.Count(string(held), "a marker: sealed") >= 2 { // it exits 3 without a decision
				return
			} else if time.Now().After(end) {
				t.Fatalf("the seal of %s is still half done", slot)
			}
		}
	}
	for _, slot := range []string{"pay/1", "logs/1"} {
		if status, answer := c.insist(http.MethodGet, "/v1/slots/"+slot, ""); status != http.StatusGone {
			t.Errorf("%s reads as %d %s", slot, status, answer)
		}
	}
	awaitSealed("pay/unread")
	c.output("open")
	awaitSealed("logs/unread")
	c.expect(0, read("logs/j/once/1"), http.StatusOK, result)
}

// coordinatorAndSlotApart returns a node of the control group, and a slot that it does not hold.
func (c *cluster) coordinatorAndSlotApart() (node int, slot string) {
	layout, err := topology.Load(c.File)
	c.check(err)
	coordinator := layout.Groups[topology.ControlGroup][0].Node
	for slot = "payment"; slices.Contains(layout.GroupsOf(coordinator), layout.GroupOf(slot)); {
		slot += "x"
	}
	return int(coordinator) - 1, slot
}

// loseAllDisksBut stops a cluster of four.
func (c *cluster) loseAllDisksBut(kept int) {
	c.do("kill", kept)
	c.do("wipe", kept) // once it has caught up, it is sure to have every receipt
	c.startAll()
	c.do("kill", 0, 1, 2, 3)
	c.do("wipe", slices.Delete([]int{0, 1, 2, 3}, kept, kept+1)...)
}

func TestARecoveryKeepsASlotRetiredOfWhichOnlyTheReceiptIsLeft(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	kept, slot := c.coordinatorAndSlotApart()
	c.output("retire", "--yes", "--slot", slot)
	c.loseAllDisksBut(kept)
	c.recoverWithLoss()
	if _, err := c.newClient().Propose(t.Context(), slot, []byte("rival")); !errors.Is(err, client.ErrRetired) {
		t.Errorf("a rival gets the error %v", err)
	}
}
