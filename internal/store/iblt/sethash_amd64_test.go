package iblt

import (
	"math/rand/v2"
	"testing"
)

func TestEveryKindOfProcessorMakesTheSameSetHash(t *testing.T) {
	four, two, one := has512, has256, has128
	defer func() { has512, has256, has128 = four, two, one }()
	var hashes [4]SetHash
	for i := range hashes {
		has512, has256, has128 = four && i < 1, two && i < 2, one && i < 3
		rng := rand.New(rand.NewPCG(6, 6))
		for range 1000 {
			hashes[i].Add(Digest{rng.Uint64(), rng.Uint64()})
			hashes[i].Remove(Digest{rng.Uint64(), rng.Uint64()})
		}
	}
	if hashes[0] != hashes[3] || hashes[1] != hashes[3] || hashes[2] != hashes[3] {
		t.Error("the assembly and the portable code differ")
	}
}
