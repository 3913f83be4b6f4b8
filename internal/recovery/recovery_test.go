package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/stopped"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// These tests follow one directory through a recovery. Those of whole clusters are in internal/node.

var ctx = context.Background()

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want an error that says %q", err, why)
	}
}

// machine is node a of a cluster of three with one group.
type machine struct {
	t        *testing.T
	layout   *topology.Map
	disk     vfs.FS
	counters string
}

const slots = 20

// newMachine returns a machine that has stored some decisions.
func newMachine(t *testing.T, disk vfs.FS, valueBytes int) *machine {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
	must(t, err)
	m := &machine{t, layout, disk, t.TempDir()}
	s, err := m.open(layout)
	must(t, err)
	batch := replica.Batch{Header: &replica.Header{Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}}
	for i := range slots {
		batch.Writes = append(batch.Writes, replica.Write{Slot: fmt.Sprint("slot/", i), Now: paxos.Decision(paxos.Proposal{Key: "k", Value: strings.Repeat("v", valueBytes)})})
	}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: batch}}), s.Close()))
	return m
}

func (m *machine) options() store.Options {
	return store.Options{Dir: "/data", FS: m.disk, CounterDir: m.counters, Logger: slog.New(slog.DiscardHandler)}
}

// open does what a node does at its start.
func (m *machine) open(layout *topology.Map) (*store.Store, error) {
	opts := m.options()
	opts.Cluster, opts.Node, opts.NodeName = layout.Cluster, 1, "a"
	return store.Open(opts)
}

func (m *machine) restart() {
	s, err := m.open(m.layout)
	must(m.t, err)
	must(m.t, s.Close())
}

func (m *machine) survey(name string) *recovery.Survey {
	s, err := recovery.Take(ctx, name, m.options())
	must(m.t, err)
	return s
}

func (m *machine) emptySurvey(name string) *recovery.Survey {
	return (&machine{t: m.t, disk: pebblefs.NewMem()}).survey(name)
}

func (m *machine) plan() (*recovery.Plan, *topology.Map) {
	plan, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), m.emptySurvey("b")}, recovery.Choices{})
	must(m.t, err)
	next, err := topology.Parse([]byte(plan.Map))
	must(m.t, err)
	return plan, next
}

func (m *machine) apply(plan *recovery.Plan) error {
	_, err := plan.Apply(ctx, "a", m.options())
	return err
}

// expectAll requires a current disk with every decision.
func (m *machine) expectAll(layout *topology.Map) {
	m.t.Helper()
	s, err := m.open(layout)
	must(m.t, err)
	if header, evidence := s.Group(0).Saved(); !header.Joined || evidence != replica.Current || s.Group(0).Count() != slots {
		m.t.Errorf("the disk is %v with %d records and the header %+v", evidence, s.Group(0).Count(), header)
	}
	must(m.t, errors.Join(s.Scrub(ctx, 0), s.Close()))
}

// spoil overwrites the first bytes of the database's files whose names have the given part.
func (m *machine) spoil(part string) {
	dirs, err := m.disk.List("/data")
	must(m.t, err)
	for _, dir := range dirs {
		if !strings.HasPrefix(dir, "store-") {
			continue
		}
		names, err := m.disk.List("/data/" + dir)
		must(m.t, err)
		for _, name := range names {
			if strings.Contains(name, part) && !strings.HasPrefix(name, "marker.") {
				file, err := m.disk.OpenReadWrite("/data/" + dir + "/" + name)
				must(m.t, err)
				_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 8), 0)
				must(m.t, errors.Join(err, file.Sync(), file.Close()))
			}
		}
	}
}

func TestASurveyLeavesTheOldClusterAsItWas(t *testing.T) {
	disk := pebblefs.NewCrashableMem()
	m := newMachine(t, disk, 1)
	backup := *m
	backup.disk = disk.CrashClone(pebblefs.Crash{})
	m.restart()
	if first, second := m.survey("a").State, m.survey("a").State; first != second || first.Standing != replica.Current {
		t.Errorf("two surveys find %+v and %+v", first, second)
	}
	if state := backup.survey("a").State; state.Standing != replica.Behind {
		t.Errorf("an old copy is %+v", state)
	}
	m.expectAll(m.layout)
}

func TestARecoveryThatIsCutOffAtAnyWriteIsFinishedByTheNext(t *testing.T) {
	for name, harm := range map[string]func(*machine){
		"sound":          func(*machine) {},
		"rebooted":       func(m *machine) { m.counters = m.t.TempDir() },
		"a rotten table": func(m *machine) { m.spoil(".sst") },
		"set aside":      func(m *machine) { m.spoil("MANIFEST"); m.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := pebblefs.NewCrashableMem()
			m := newMachine(t, disk, 1)
			harm(m)
			plan, next := m.plan()

			var mu sync.Mutex
			var crashes []*machine
			m.disk = pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData && op.Kind != errorfs.OpRename {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				// A kill keeps what was not synced, and a loss of power does not.
				left := disk.CrashClone(pebblefs.Crash{})
				if len(crashes)%2 == 1 {
					left = pebblefs.NewMem()
					if _, err := pebblefs.Clone(disk, left, "/data", "/data"); err != nil {
						return err
					}
				}
				crashes = append(crashes, &machine{t, m.layout, left, t.TempDir()})
				return os.CopyFS(crashes[len(crashes)-1].counters, os.DirFS(m.counters))
			}))
			must(t, m.apply(plan))

			halfApplied := 0
			for _, crashed := range crashes {
				dir, err := stopped.Lock(crashed.options())
				must(t, err)
				must(t, dir.Close())
				if len(dir.Recoveries) == 0 && dir.Owner.Cluster != plan.From {
					t.Errorf("the directory has changed hands unmarked: %+v", dir.Owner)
				} else if len(dir.Recoveries) > 0 && !dir.Recoveries[0].Ended {
					halfApplied++
					for _, layout := range []*topology.Map{m.layout, next} {
						_, err := crashed.open(layout)
						refused(t, err, "run 'verdict recover apply' again")
					}
				}
				must(t, crashed.apply(plan))
				crashed.expectAll(next)
				_, err = crashed.open(m.layout)
				refused(t, err, "belongs to cluster "+plan.To)
			}
			if halfApplied < 10 {
				t.Errorf("only %d of %d crashes fell inside the recovery", halfApplied, len(crashes))
			}
		})
	}
}

func TestAPlanIsAppliedOnlyToTheDiskAsItWasSurveyed(t *testing.T) {
	for why, change := range map[string]func(*machine){
		"is in use": func(m *machine) {
			s, err := m.open(m.layout)
			must(t, err)
			t.Cleanup(func() { must(t, s.Close()) })
		},
		"has changed since its survey":           (*machine).restart,
		"has been damaged since its survey":      func(m *machine) { m.spoil("MANIFEST") },
		"has other damaged files":                func(m *machine) { m.spoil("MANIFEST"); m.restart() },
		"is not the directory that was surveyed": func(m *machine) { m.disk = pebblefs.NewMem() },
	} {
		m := newMachine(t, pebblefs.NewMem(), 1)
		plan, _ := m.plan()
		change(m)
		refused(t, m.apply(plan), why)
	}
}

func TestAPlanIsNotAppliedAgainToASnapshotFromBeforeIt(t *testing.T) {
	disk := pebblefs.NewCrashableMem()
	m := newMachine(t, disk, 1)
	plan, next := m.plan()
	snapshot := disk.CrashClone(pebblefs.Crash{})
	must(t, m.apply(plan))
	m.expectAll(next)
	if applied, err := plan.Apply(ctx, "a", m.options()); applied || err != nil {
		t.Errorf("a second Apply returns %v, %v", applied, err)
	}
	m.disk = snapshot
	refused(t, m.apply(plan), "has been put back since")
}

func TestACopyIsRecoveredOnlyIfItWasSurveyedItself(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	original, moved, backup := m.options(), m.options(), m.options()
	for _, opts := range []*store.Options{&original, &moved, &backup} {
		opts.FS, opts.Dir, opts.Cluster, opts.Node, opts.NodeName = vfs.Default, t.TempDir(), m.layout.Cluster, 1, "a"
	}
	if evidence.Identify(vfs.Default, original.Dir) == evidence.Unidentified {
		t.Skip("this file system cannot tell files from their copies")
	}
	_, err := pebblefs.Clone(m.disk, vfs.Default, "/data", original.Dir)
	must(t, err)
	s, err := store.Open(original) // which records the identity of the real files
	must(t, err)
	must(t, errors.Join(s.Close(), os.CopyFS(moved.Dir, os.DirFS(original.Dir))))

	survey, err := recovery.Take(ctx, "a", moved)
	must(t, err)
	plan, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{survey, m.emptySurvey("b")}, recovery.Choices{})
	must(t, errors.Join(err, os.CopyFS(backup.Dir, os.DirFS(moved.Dir))))

	_, err = plan.Apply(ctx, "a", backup)
	refused(t, err, "has been copied")
	_, err = plan.Apply(ctx, "a", moved)
	must(t, err)
	after, err := recovery.Take(ctx, "a", moved)
	must(t, err)
	if survey.State.Standing != replica.Behind || after.State.Standing != replica.Current || after.Groups[0].Records != slots {
		t.Errorf("the copy was %+v, and is %+v with %d records", survey.State, after.State, after.Groups[0].Records)
	}
}

func TestAnAbandonedPlanIsFollowedByAnother(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	abandoned, _ := m.plan()
	must(t, m.apply(abandoned))
	plan, next := m.plan()
	must(t, m.apply(plan))
	m.expectAll(next)
	refused(t, m.apply(abandoned), "has changed")

	// Once the disk has voted under the new id, it is no longer the old cluster's.
	s, err := m.open(next)
	must(t, err)
	header, _ := s.Group(0).Saved()
	header.Unmerged = ""
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Header: &header}}}), s.Close()))
	_, _, err = recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), m.emptySurvey("b")}, recovery.Choices{})
	refused(t, err, "belongs to cluster "+plan.To)
}

func TestAFileThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, pebblefs.NewMem(), 1)
		m.spoil("MANIFEST")
		m.restart()
		plan, next := m.plan()
		sound := m.disk
		m.disk = pebblefs.Inject(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, ".store-") {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		_, err := recovery.Take(ctx, "a", m.options())
		refused(t, err, "check the disk")
		refused(t, m.apply(plan), "check the disk")
		m.disk = sound
		must(t, m.apply(plan))
		m.expectAll(next)
	})
}

func TestLargeValuesAreSalvagedInSeveralCommits(t *testing.T) {
	commits := func(valueBytes int) (count int) {
		m := newMachine(t, pebblefs.NewMem(), valueBytes)
		m.spoil("MANIFEST")
		plan, next := m.plan()
		must(t, m.apply(plan))
		_, err := fmt.Sscanf(m.survey("a").State.Commit, "%x-%d", new(uint64), &count)
		must(t, err)
		m.expectAll(next)
		return count
	}
	if small, large := commits(1), commits(topology.MaxValue); large <= small {
		t.Errorf("%d small values take %d commits, and as many of 64 KiB take %d", slots, small, large)
	}
}

func TestSurveysThatDoNotFitGiveNoPlan(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	a, b := m.survey("a"), m.emptySurvey("b")
	for why, surveys := range map[string][]*recovery.Survey{
		"Add those of b, c":                   {a},
		"two surveys of node a":               {a, b, m.emptySurvey("a")},
		"surveyed as node c is that of":       {m.survey("c"), b},
		"add --address a-old=HOST:PORT":       {m.survey("a-old"), b, m.emptySurvey("a")},
		"the directory of a belongs to clust": {newMachine(t, pebblefs.NewMem(), 1).survey("a"), b},
	} {
		_, _, err := recovery.NewPlan(m.layout, surveys, recovery.Choices{})
		refused(t, err, why)
	}
	edited, err := topology.ParseForRouting(bytes.Replace(m.layout.Marshal(), []byte(`["a", "b", "c"]`), []byte(`["b", "a", "c"]`), 1)) // past the checksum
	must(t, err)
	a.Map = string(m.layout.Marshal())
	_, _, err = recovery.NewPlan(edited, []*recovery.Survey{a, b}, recovery.Choices{})
	refused(t, err, "restore the file")

	second := []*recovery.Survey{m.survey("a-old"), b, m.emptySurvey("a")}
	_, _, err = recovery.NewPlan(m.layout, second, recovery.Choices{Addresses: []topology.Node{{Name: "a-old", Address: "a:1"}}})
	refused(t, err, "overlap")
	choices := recovery.Choices{Addresses: []topology.Node{{Name: "a-old", Address: "a:3"}}}
	_, _, err = recovery.NewPlan(m.layout, []*recovery.Survey{second[0], a, b}, choices)
	refused(t, err, "one directory was surveyed as both")
	plan, _, err := recovery.NewPlan(m.layout, second, choices)
	must(t, err)
	_, err = plan.Apply(ctx, "a-old", m.options())
	must(t, err)
	_, err = plan.Apply(ctx, "c", m.options())
	refused(t, err, "was not surveyed")
}

func TestAPlanThatWasEditedOrCutShortIsRefused(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	plan, _ := m.plan()
	var file, survey strings.Builder
	must(t, errors.Join(recovery.Encode(&file, plan), recovery.Encode(&survey, m.survey("a"))))
	load := func(content string) error {
		path := filepath.Join(t.TempDir(), recovery.PlanFile)
		must(t, os.WriteFile(path, []byte(content), 0o600))
		return recovery.Load(path, &recovery.Plan{})
	}
	must(t, load(strings.ReplaceAll(file.String(), "\n", "\r\n")))
	refused(t, load(strings.Replace(file.String(), `"groups":[0]`, `"groups":[]`, 1)), "has been edited")
	refused(t, load(file.String()[:200]), "not a whole recovery plan")
	refused(t, load(""), "not a whole recovery plan")
	refused(t, load(survey.String()), "it is a recovery survey")
}
