package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
)

// What "verdict recover" does, after a step from which the cluster cannot come back by itself. The record of requests
// belongs to the old cluster, whose nodes it sees as killed for good. So the new cluster is judged here.

// recoverRealDisks reports whether the data directories that seemed lost turn up again, as they do in half of the seeds:
// a volume was not mounted, or a path was mistyped. If so it recovers the cluster from them, which must lose nothing.
func (a action) recoverRealDisks(real map[*machine]*disk.Inode) bool {
	if hook.Random("real disks").IntN(2) == 0 {
		return false
	}
	a.say(a.members(), "real-disks-return")
	a.killAll(a.members())
	for _, m := range a.members() {
		m.data.Root = cmp.Or(real[m], m.data.Root)
	}
	a.recoverCluster(nil, true)
	return true
}

// recoverCluster recovers every member's disk, except those of the machines that are away. Those join empty.
// If whole is set, every record is still on some disk, perhaps in damaged files, and every decision must come back.
func (a action) recoverCluster(away []*machine, whole bool) {
	surveyed := a.allBut(away)
	a.say(surveyed, "recover")
	a.killAll(a.members())
	a.endCalls()
	a.await(100*time.Millisecond, func() bool { return a.busy == 0 })
	for _, s := range a.slots {
		s.told = s.told && (whole || slices.ContainsFunc(surveyed, func(m *machine) bool {
			held := m.replicas[s.group]
			return held != nil && held.root == m.data.Root && (held.records[s.name].Decided || held.retired(s.name))
		}))
	}
	rebooted := map[*machine]bool{}
	layout, err := a.applyPlan(surveyed, rebooted, true)
	if err != nil && len(rebooted) > 0 && strings.Contains(err.Error(), "make a new plan") {
		layout, err = a.applyPlan(surveyed, rebooted, false) // the survey had seen writes that were not durable
	}
	if !a.judge(history.Recovers, err == nil, "", "the recovery fails: %v", err) {
		return
	}
	a.layout = layout
	for _, m := range away {
		m.data.Root = disk.NewDirectory()
	}
	for _, m := range a.some(len(a.members())) {
		m.file, m.harm = layout, harm{}
		clear(m.replicas)
		a.start(m, layout)
		time.Sleep(pick(a.r, 0, 20*time.Millisecond, 2*time.Second))
		if a.r.IntN(4) == 0 {
			a.world.kill(m)
			a.start(m, layout)
		}
		a.checkKept(m, false)
	}
	trouble := ""
	ready := a.await(100*time.Millisecond, func() bool {
		trouble = ""
		for _, m := range a.members() {
			if trouble += a.notReady(m); rebooted[m] {
				a.vouchFor(m)
			}
		}
		return trouble == ""
	})
	if a.judge(history.Recovers, ready, "", "after the recovery: %s", trouble) {
		a.checkKept(pick(a.r, a.members()...), true)
	}
}

// applyPlan surveys the machines, and applies one plan to all. If shaky, it may cut each attempt short and repeat it.
func (a action) applyPlan(machines []*machine, rebooted map[*machine]bool, shaky bool) (*topology.Map, error) {
	ctx := context.Background()
	options := func(m *machine) store.Options {
		return store.Options{Dir: dataDir, CounterDir: counterDir, SyncCounter: a.setup.Counter == syncedCounter, StateDirs: a.stateDirs(), Logger: a.log.With("node", m.name)}
	}
	surveys := make([]*recovery.Survey, len(machines))
	for i, m := range machines {
		survey := func() (err error) { surveys[i], err = recovery.Take(ctx, m.name, options(m)); return err }
		if err := a.runPastOutage(m, "survey", survey); err != nil {
			return nil, err
		}
	}
	plan, _, err := recovery.NewPlan(a.layout, surveys, recovery.Choices{})
	if err != nil {
		return nil, err
	}
	for _, m := range machines {
		apply := func() error { _, err := plan.Apply(ctx, m.name, options(m)); return err }
		for shaky && a.r.IntN(2) == 0 {
			a.command(m, apply)
			if a.catchCall(m, a.r.IntN(250)); a.r.IntN(3) == 0 {
				a.world.reboot(m, true)
				rebooted[m] = true
			}
			a.world.kill(m)
		}
		if err := a.runPastOutage(m, "apply", apply); err != nil {
			return nil, fmt.Errorf("node %s: %w", m.name, err)
		}
	}
	return topology.Parse([]byte(plan.Map))
}

// runPastOutage runs a step of the recovery. In a third of the seeds, the files that were set aside cannot be read at
// first. The step may then fail, and is repeated. If it succeeds, it must not have taken those files for empty.
func (w *world) runPastOutage(m *machine, step string, f func() error) error {
	if hook.Random("outage in "+step).IntN(3) == 0 {
		const outage = 10 * time.Second
		m.data.FailReads(outage, func(f *disk.File) bool { return strings.Contains(f.Name, "damaged-") })
		err := <-w.command(m, f)
		if w.kill(m); err == nil {
			m.data.FailReads(0, nil)
			return nil
		}
		time.Sleep(outage)
	}
	for {
		err := <-w.command(m, f)
		if w.kill(m); err == nil || !m.mendSectorNamedIn(err) {
			return err
		}
	}
}

// mendSectorNamedIn does as a recovery asks when it cannot read a file that an earlier round has had set aside. It
// reports whether the error is that one, and names a file that does have a bad sector.
func (m *machine) mendSectorNamedIn(err error) bool {
	_, rest, asks := strings.Cut(err.Error(), ": read ")
	path, _, _ := strings.Cut(rest, ": input/output error; check the disk")
	if !asks || !strings.Contains(path, "/damaged-") {
		return false
	}
	n := m.data.Find(path)
	if n == nil || n.BadSector == (disk.Extent{}) {
		return false
	}
	n.BadSector = disk.Extent{}
	return true
}

// command runs f as the machine's process, which the caller must kill.
func (w *world) command(m *machine, f func() error) <-chan error {
	ended := make(chan error, 1)
	m.process, m.off = w.newProcess(m), false
	m.process.spawn(func() { ended <- f() })
	return ended
}

// checkKept has rivals try the slots that must have survived, and then a new slot. Unless the node is ready, it
// tries only one, for which it may get no answer.
func (a action) checkKept(m *machine, ready bool) {
	slots := slices.DeleteFunc(slices.Clone(a.slots), func(s *slot) bool { return !s.told || strings.Contains(s.name, "//") })
	a.r.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	const rival = "after the recovery"
	for _, s := range append(slots, &slot{name: "recovered", value: rival}) {
		value, err := a.putInNewCluster(m, s.name, rival)
		if err != nil && ready {
			a.await(100*time.Millisecond, func() bool { value, err = a.putInNewCluster(m, s.name, rival); return err == nil })
		}
		retired := value == saidRetired && a.books.ordered.Stage(s.name) == seal.Retired
		right := err == nil && (value == s.value || retired) || err != nil && !ready
		if !a.judge(history.Durable, right, s.name, "after the recovery, node %s says %.40q, with the error %v", m.name, value, err) || !ready {
			return
		}
	}
}

const saidRetired = "urn:verdict:problem:retired"

func (w *world) putInNewCluster(m *machine, slot, value string) (decided string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	answer, err := access.Client{Cluster: w.layout.Cluster.String()}.Do(ctx, http.MethodPut, m.address(), "/v1/slots/"+url.PathEscape(slot), strings.NewReader(value))
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if answer.StatusCode == http.StatusGone && strings.Contains(string(body), saidRetired) {
		return saidRetired, err
	} else if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusCreated {
		return "", fmt.Errorf("%s: %s", answer.Status, body)
	}
	return string(body), err
}
