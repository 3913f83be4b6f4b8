package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestADefaultDirectoryThatOthersCouldWriteIsRefused(t *testing.T) {
	defer func(was string) { sharedMemory = was }(sharedMemory)
	sharedMemory = t.TempDir()
	dir, opts := defaultCounterDir(), RollbackOptions{DataDir: t.TempDir()}
	refused := func(what string) {
		t.Helper()
		if _, err := openRollbackCounter(opts); err == nil || !strings.Contains(err.Error(), "only this user") {
			t.Fatalf("%s: got %v", what, err)
		}
		must(t, os.Remove(dir))
	}
	must(t, os.Symlink(t.TempDir(), dir))
	refused("a link")

	must(t, os.Mkdir(dir, 0o700))
	must(t, os.Chmod(dir, 0o777))
	refused("open to all")

	if os.Geteuid() == 0 { // only root can give a directory away
		must(t, os.Mkdir(dir, 0o700))
		must(t, os.Chown(dir, 1, 1))
		refused("another user's")
	}
	file, err := openRollbackCounter(opts)
	must(t, err)
	must(t, file.Close())
}

func TestACounterInsideTheDataDirectoryIsRefusedUnderAnyName(t *testing.T) {
	data, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(data, link))
	for _, opts := range []RollbackOptions{
		{DataDir: link, Dir: filepath.Join(data, "counters")},
		{DataDir: data, Dir: filepath.Join(link, "counters")},
		{DataDir: data, Dir: link},
	} {
		file, err := openRollbackCounter(opts)
		if err == nil {
			must(t, file.Close())
		}
		if err == nil || !strings.Contains(err.Error(), "inside the data directory") {
			t.Errorf("data in %s and the rollback counter in %s: got %v", opts.DataDir, opts.Dir, err)
		}
	}
}

func TestACounterCountsOnlyInItsOwnFormatAndUnlessSyncedItsOwnBoot(t *testing.T) {
	last := stamp{lineage: 7, flushes: 42}
	for name, story := range map[string]struct {
		synced, counts bool
		meanwhile      func(*RollbackOptions)
	}{
		"a restart":                   {counts: true, meanwhile: func(*RollbackOptions) {}},
		"a reboot":                    {meanwhile: func(o *RollbackOptions) { o.Boot = "second" }},
		"a reboot, with Sync":         {synced: true, counts: true, meanwhile: func(o *RollbackOptions) { o.Boot = "second" }},
		"a change of the disk format": {synced: true, meanwhile: func(o *RollbackOptions) { o.Format++ }},
	} {
		opts := RollbackOptions{Dir: t.TempDir(), DataDir: t.TempDir(), Boot: "first", Sync: story.synced}
		file, err := openRollbackCounter(opts)
		must(t, err)
		must(t, errors.Join(file.begin(stamp{lineage: 7}), file.advance(last), file.Close()))

		story.meanwhile(&opts)
		file, err = openRollbackCounter(opts)
		must(t, err)
		if found := file.found; (found != nil && !file.expired) != story.counts || found != nil && found.stamp != last {
			t.Errorf("after %s, found %+v", name, found)
		}
		must(t, file.Close())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
