package pinned_test

import (
	"os"
	"testing"

	"github.com/verdict-project/verdict/internal/store/pinned"
)

// BenchmarkFollow measures what the check of its log adds to a commit.
func BenchmarkFollow(b *testing.B) {
	path := b.TempDir()
	was, err := os.Stat(path)
	for b.Loop() {
		if _, moved := pinned.Follow(path, was); moved {
			b.Fatal("it has moved:", err)
		}
	}
}
