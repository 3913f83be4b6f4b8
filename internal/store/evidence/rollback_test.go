package evidence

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
	dir, opts := defaultCounterDir(), Options{DataDir: t.TempDir()}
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
	for _, opts := range []Options{
		{DataDir: link, CounterDir: filepath.Join(data, "counters")},
		{DataDir: data, CounterDir: filepath.Join(link, "counters")},
		{DataDir: data, CounterDir: link},
	} {
		file, err := openRollbackCounter(opts)
		if err == nil {
			must(t, file.Close())
		}
		if err == nil || !strings.Contains(err.Error(), "inside the data directory") {
			t.Errorf("data in %s and the rollback counter in %s: got %v", opts.DataDir, opts.CounterDir, err)
		}
	}
}

func TestACounterCountsOnlyInItsOwnFormatAndUnlessSyncedItsOwnBoot(t *testing.T) {
	last := Stamp{Lineage: 7, Flushes: 42}
	for name, story := range map[string]struct {
		synced, foreign, counts bool
		meanwhile               func(*Options)
	}{
		"a restart":               {counts: true, meanwhile: func(*Options) {}},
		"a reboot":                {meanwhile: func(o *Options) { o.Boot = "second" }},
		"a reboot, with Sync":     {synced: true, counts: true, meanwhile: func(o *Options) { o.Boot = "second" }},
		"a run of another format": {synced: true, foreign: true, meanwhile: func(*Options) {}},
	} {
		opts := Options{CounterDir: t.TempDir(), DataDir: t.TempDir(), Boot: "first", Sync: story.synced}
		file, err := openRollbackCounter(opts)
		must(t, err)
		if story.foreign {
			file.own.format++
		}
		must(t, errors.Join(file.begin(Stamp{Lineage: 7}), file.advance(last), file.Close()))

		story.meanwhile(&opts)
		file, err = openRollbackCounter(opts)
		must(t, err)
		if found := file.found; (found != nil && !found.expired(opts)) != story.counts || found != nil && found.Stamp != last {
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
