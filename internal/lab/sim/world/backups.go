package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// backUp has new backups begin, stop and go on through the faults until ctx ends, in one seed of four. The result is for when
// the cluster is whole: it destroys that, restores one of the backups, and requires all that was told before the stated time.
func (w *world) backUp(ctx context.Context) (restore func()) {
	r := hook.Random("backup")
	if r.IntN(4) > 0 || w.setup.Groups > 20 {
		return func() {}
	}
	w.result.Faults["backup"]++
	files := pebblefs.NewMem()
	run := func(ctx context.Context, folder backup.Folder, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		cluster := w.admin()
		cluster.Cluster = w.founding.Cluster.String()
		feed, err := client.New(cluster.Addresses, client.WithCluster(cluster.Cluster))
		check(err)
		defer feed.Close()
		b := backup.Backup{Folder: folder, UntilComplete: true, Saved: func(time.Time, int) {}, Copied: func(int) {}, Waiting: func(string) {}}
		if b.Source, err = backup.Of(ctx, cluster, feed.WatchBatches, b.Waiting); err == nil {
			err = b.Run(ctx)
		}
		w.log.Info("a backup has ended", "folder", folder, "error", err)
		return err
	}
	begun := 0
	newFolder := func() backup.Folder {
		begun++
		check(files.MkdirAll(fmt.Sprint(begun), 0o700))
		return backup.Folder{Archive: archive.InFolder(files, fmt.Sprint(begun))}
	}
	complete := make(chan []backup.Folder, 1)
	w.clients.spawn(func() {
		var folders []backup.Folder
		for folder := newFolder(); len(folders) < 4 && sleep.For(ctx, time.Duration(r.ExpFloat64()*float64(2*time.Second))); {
			if run(ctx, folder, pick(r, 20*(w.setup.Latency+w.setup.Sync), time.Second, 10*time.Second)) == nil {
				folders, folder = append(folders, folder), newFolder()
			}
		}
		complete <- folders
	})
	return func() {
		folders := <-complete
		if folders == nil || r.IntN(4) == 0 {
			folders = append(folders, newFolder())
			folders = []backup.Folder{pick(r, folders...)}
			err := w.asOperator(func() error { return run(context.Background(), folders[0], 2*local.RecoveryTime) })
			if !w.judge(history.Recovers, err == nil || hook.Starved, "", "a backup of a whole cluster fails: %v", err) || err != nil {
				return
			}
		}
		action{world: w, r: r, name: "restore"}.restoreBackup(pick(r, folders...))
	}
}

func (w *world) asOperator(do func() error) error {
	ended := make(chan error, 1)
	w.clients.spawn(func() { ended <- do() })
	return <-ended
}

// restoreBackup makes a new cluster of another shape on emptied machines, and fails its nodes and the command until it is whole.
func (a action) restoreBackup(folder backup.Folder) {
	report, err := folder.Verify(context.Background())
	if !a.judge(history.Durable, err == nil && report.Damage == nil && !report.Complete.IsZero(), "", "the backup is unsound: %v, %v", report, err) {
		return
	}
	a.log.Warn("RESTORING", "folder", folder, "complete", report.Complete.Sub(a.origin))
	a.killAll(a.members())
	a.endCalls()
	a.await(100*time.Millisecond, func() bool { return a.busy == 0 })
	for _, s := range a.slots { // no replica owes them until the restore has ended
		s.told, s.toldAt = s.told && s.toldAt.Before(report.Complete), time.Now().Add(24*time.Hour)
	}
	if !a.foundForRestore() {
		return
	}
	run := func(limit time.Duration) error {
		return a.asOperator(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), limit)
			defer cancel()
			cluster := a.admin()
			cluster.Cluster, cluster.Timeout = a.layout.Cluster.String(), 30*time.Second
			_, err := backup.Restore{Folder: folder, Cluster: cluster, Verified: func(backup.Report) {}, Progress: func(int) {},
				Differs: func(slot string) { a.judge(history.Durable, false, slot, "a restore finds another decision") }}.Run(ctx)
			a.log.Info("a restore has ended", "error", err)
			return err
		})
	}
	step := 8 * (a.setup.Latency + a.setup.Far + a.setup.Sync + a.setup.Read)
	for faults, err := a.r.IntN(4), errors.New("not begun"); err != nil; faults-- {
		if faults < 0 {
			if err = run(10 * time.Minute); !a.judge(history.Recovers, err == nil || hook.Starved, "", "the restore fails: %v", err) || err != nil {
				return
			}
			continue
		}
		mended, loading := make(chan bool), new(true)
		a.kernel(func() {
			time.Sleep(time.Duration(a.r.Int64N(int64(12 * step))))
			mended <- a.failInNewCluster(loading)
		})
		err = run(pick(a.r, time.Duration(1+a.r.Int64N(int64(16*step))), time.Minute))
		if *loading = false; !<-mended {
			return
		}
	}
	for _, s := range a.slots {
		s.group, s.toldAt = a.layout.GroupOf(s.name), time.Now()
	}
	if a.r.IntN(2) == 0 && !a.failInNewCluster(new(false)) {
		return
	}
	opened := a.await(100*time.Millisecond, func() bool {
		_, err = a.admin().SetRestore(context.Background(), topology.Restore{Stage: topology.RestoreOpened})
		return err == nil
	})
	if a.judge(history.Recovers, opened, "", "the restored cluster does not open: %v", err) {
		a.result.Faults["backup-restored"]++
		a.checkKept(pick(a.r, a.members()...), true)
		a.checkRestoredClaims()
	}
}

func (a action) foundForRestore() bool {
	var founders []topology.Node
	for _, m := range a.machines[:pick(a.r, 3, 3, 4, 5, 6)] {
		founders = append(founders, m.node())
	}
	layout, _, err := topology.New(founders, pick(a.r, a.setup.Groups, a.setup.Groups, 1, 2, 3, 4))
	check(err)
	a.layout = layout.ForRestore()
	clear(a.copyEnds)
	for _, m := range a.machines {
		a.world.kill(m)
		*m = machine{number: m.number, zone: m.zone, name: m.name, boots: m.boots + 1, replicas: map[uint32]*shadow{}, seated: map[uint32]bool{},
			data: disk.NewDevice(mounts{a.world}), counter: disk.NewDevice(mounts{a.world}), system: disk.NewDevice(mounts{a.world})}
		if m.number < len(founders) {
			m.file = a.layout
			a.start(m, m.file)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), local.RecoveryTime)
	defer cancel()
	_, err = bootstrap.Bootstrap{Map: a.layout, Record: &foundersRecord{}}.Run(ctx)
	return a.judge(history.Recovers, err == nil, "", "bootstrap for a restore: %v", err) && a.awaitNewCluster()
}

// failInNewCluster has one node die, lose power or lose its disk, and reports whether the cluster became whole again.
// An emptied node's time counts from when no restore is loading: journal/bugs/a-restore-outran-a-refill.md.
func (a action) failInNewCluster(loading *bool) bool {
	m, how := pick(a.r, a.members()...), pick(a.r, "kill", "power", "wipe")
	a.log.Warn("STEP restore", "does", how, "node", m.name)
	a.result.Faults[how+"-in-a-restore"]++
	switch a.world.kill(m); how {
	case "power":
		a.world.reboot(m, true)
		m.harm.rebooted = true
	case "wipe":
		m.data.Root, m.harm = disk.NewDirectory(), m.harm.and(harm{lossy: true})
	}
	time.Sleep(pick(a.r, 0, 20*time.Millisecond, 3*time.Second))
	a.start(m, m.file)
	a.await(100*time.Millisecond, func() bool { return how != "wipe" || !*loading || a.notReady(m) == "" })
	ready := a.awaitNewCluster()
	m.harm = harm{}
	return ready
}

func (a action) awaitNewCluster() bool {
	trouble := ""
	ready := a.await(100*time.Millisecond, func() bool {
		return !slices.ContainsFunc(a.members(), func(m *machine) bool { trouble = a.notReady(m); return trouble != "" })
	})
	return a.judge(history.Recovers, ready || hook.Starved, "", "in the restored cluster: %s", trouble) && ready
}
