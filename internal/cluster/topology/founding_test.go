package topology_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestAClusterFileFoundsAClusterOnlyForAWhile(t *testing.T) {
	m, _, err := topology.New(machines(5), 3)
	if err != nil {
		t.Fatal(err)
	}
	now, dated := time.Now(), m.Marshal()
	undated := bytes.Replace(dated, []byte(m.Cluster.String()), []byte("0123456789abcdef0123456789abcdef"), 1)
	const hour, day = time.Hour, 24 * time.Hour
	for name, c := range map[string]struct {
		file          []byte
		written, used time.Duration // after init
		founds        bool
	}{
		"after an hour":                    {dated, 0, hour + time.Minute, true},
		"by a clock that is behind":        {dated, 0, -hour, true},
		"by a clock that was reset":        {dated, 0, -400 * day, false},
		"after three hours":                {dated, 0, 3 * hour, false},
		"copied anew a day later":          {dated, day, day, false},
		"marked":                           {append(m.Marshal(), topology.HasRun...), 0, 0, false},
		"of 0.1.0, after an hour":          {undated, 0, hour + time.Minute, true},
		"of 0.1.0, after three hours":      {undated, 0, 3 * hour, false},
		"of 0.1.0, marked and copied anew": {append(undated[:len(undated):len(undated)], topology.HasRun...), day, day, false},
	} {
		path := filepath.Join(t.TempDir(), "cluster.yaml")
		if os.WriteFile(path, c.file, 0o600) != nil || os.Chtimes(path, now, now.Add(c.written)) != nil {
			t.Fatal("cannot write", path)
		}
		if loaded, err := topology.Load(path); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if loaded.MayFound(now.Add(c.used)) != c.founds {
			t.Errorf("%s, the file founds a cluster: %t", name, !c.founds)
		}
	}
}
