package changelog

import (
	"testing"
	"time"
)

func TestSmallFilesDoNotPushOutOneThatAScanIsReading(t *testing.T) {
	retention, now := Retention{Least: 1024, Life: time.Hour, Most: 100, PerFile: 256}, time.Now()
	for _, scanned := range []bool{true, false} {
		l := new(Log)
		for range 8 {
			l.files = append(l.files, &File{changes: 5, written: now})
		}
		if scanned {
			l.files[0].read.Store(&now)
		}
		if kept := l.KeptWith(&File{changes: 5, written: now}, retention); (kept[0] == l.files[0]) != scanned {
			t.Errorf("a scan reads the oldest file: %v, and %d of 9 are kept", scanned, len(kept))
		}
	}
}
