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
	}
}
