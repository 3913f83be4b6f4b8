package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/store/changelog"
)

// loseChangeLog restarts a node without its change log.
func (w *wired) loseChangeLog(t *testing.T, i int) {
	w.stop(i)
	disk := w.members[i].disk
	var walk func(dir string)
	walk = func(dir string) {
		names, _ := disk.List(dir) // a file has none
		for _, name := range names {
			if path := disk.PathJoin(dir, name); !strings.HasSuffix(name, changelog.Suffix) {
				walk(path)
			} else if err := disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	walk("/")
	w.start(i)
}

func TestANodeThatOutlastsTheChangeLogsFetchesOnlyWhatItMissed(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted=", rebooted), func(t *testing.T) {
			t.Parallel()
			onWires(t, 3, 1, func(t *testing.T, w *wired) {
				const held, missed = 6000, 2500
				w.decide(0, "s", held)
				time.Sleep(10 * time.Second)
				if w.stop(2); rebooted {
					w.reboot(2)
				}
				for i := range 5 {
					w.decide(0, fmt.Sprint("s", i+1, "7/"), missed/5)
				}
				w.loseChangeLog(t, 0)
				w.loseChangeLog(t, 1)
				w.start(2)
				if w.ready(2); rebooted && w.recordsAt(2) != held+missed {
					t.Errorf("it votes with %d records", w.recordsAt(2))
				}
				time.Sleep(10 * time.Second)
				if w.recordsAt(2) != held+missed || w.copied(w.all()...) > missed*3/2 {
					t.Errorf("it holds %d records, and the nodes have copied %d", w.recordsAt(2), w.copied(w.all()...))
				}
			})
		})
	}
}
