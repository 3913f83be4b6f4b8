package runs

import (
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// With any other hash, a stored filter would hide the slots of its table.
func TestTheFiltersHashIsTheLibrarys(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 20_000 {
		seed, name := random.Uint64(), make([]byte, i%1100)
		_, _ = random.Read(name)
		library := xxhash.NewWithSeed(seed)
		_, _ = library.Write(name)
		if got, want := xxh64(seed, name), library.Sum64(); got != want {
			t.Fatalf("%d bytes have the hash %x, want %x", len(name), got, want)
		}
	}
}
