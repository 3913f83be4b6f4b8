package main

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestTwoContainersMayCopyTheKeysAtOnce(t *testing.T) {
	from := t.TempDir()
	for _, name := range []string{access.AccessFile, "ca.crt", "tls.key", "tls.crt"} {
		if err := os.WriteFile(filepath.Join(from, name), []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for i := 0; i < 50 && !t.Failed(); i++ {
		to := t.TempDir()
		var copying sync.WaitGroup
		for range 4 {
			copying.Go(func() {
				if err := copyKeys(from, to); err != nil {
					t.Error(err)
				}
			})
		}
		copying.Wait()
		files, err := os.ReadDir(to)
		if err != nil || len(files) != 4 {
			t.Errorf("want four files and no draft, got %v (%v)", files, err)
		}
		for _, file := range files {
			if info, err := file.Info(); err != nil || info.Mode() != 0o600 {
				t.Errorf("%s is not for its owner alone: %v (%v)", file.Name(), info, err)
			}
		}
	}
}
