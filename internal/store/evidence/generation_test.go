package evidence

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestAResumeThatTheHypervisorCountsIsAReboot(t *testing.T) {
	if kernelBootID() == "" {
		t.Skip("every start counts as a reboot here")
	}
	defer func(was string) { vmClock = was }(vmClock)
	vmClock = filepath.Join(t.TempDir(), "vmclock0")
	resume := func(count byte) {
		must(t, os.WriteFile(vmClock, []byte{'V', 'C', 'L', 'K', 25: 1, 104: count, 4095: 0}, 0o600))
	}
	var p Position
	var h History
	opts, failed := Options{DataDir: t.TempDir(), CounterDir: t.TempDir()}, make(chan error, 1)
	open := func(want replica.Standing) *Counters {
		t.Helper()
		opts.Boot = BootID()
		c, err := OpenCounters(opts)
		must(t, err)
		if found := c.Judge(p, &h, p.Flushes == 0); found.Standing != want {
			t.Fatalf("the store is %v, since %s", found.Standing, found.Reason)
		}
		c.NewLineage(&p, &h, want)
		p.Flushes++
		must(t, c.Begin(&p, &h, true, func(err error) { failed <- err }))
		return c
	}
	resume(1)
	must(t, open(replica.Current).Close())
	c := open(replica.Current)
	must(t, c.Advance(p.Stamp))

	resume(2)
	if err := c.Advance(p.Stamp); !errors.Is(err, errResumed) {
		t.Fatalf("a commit after the resume ends with %v", err)
	}
	if err := <-failed; !errors.Is(err, errResumed) {
		t.Errorf("an idle store is stopped by %v", err)
	}
	must(t, c.Close())
	must(t, open(replica.Unknown).Close())
}
