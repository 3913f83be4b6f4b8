package tables

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestATableIsWrittenWithPausesOnlyWhileCommitsAreFewAndGoOn(t *testing.T) {
	const blocks = 500
	for name, c := range map[string]struct {
		commitBytes int64 // every 5 ms
		least, most time.Duration
	}{
		"commits with gaps between them": {1 << 10, blocks / 4 * time.Millisecond, blocks * time.Millisecond},
		"no commit after the first":      {0, 0, commitsPause},
		"commits as large as the table":  {blocks * paceBytes, 0, 10 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var committed atomic.Int64
			table, err := Paced{vfs.NewMem(), &committed}.Create("000001.sst", vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			defer table.Close()
			committed.Add(1)
			go func() {
				for ticks := time.Tick(5 * time.Millisecond); ; committed.Add(c.commitBytes) {
					select {
					case <-ticks:
					case <-t.Context().Done():
						return
					}
				}
			}()
			began := time.Now()
			for range blocks {
				_, _ = table.Write(make([]byte, paceBytes))
			}
			if took := time.Since(began); took < c.least || took > c.most {
				t.Errorf("with %s a table took %v, want %v to %v", name, took, c.least, c.most)
			}
		})
	}
}
