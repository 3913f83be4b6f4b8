package iblt

import (
	"math/rand/v2"
	"testing"
)

func TestEveryKindOfProcessorMakesTheSameSetHash(t *testing.T) {
	wide, narrow := has512, has128
	defer func() { has512, has128 = wide, narrow }()
	var hashes [3]SetHash
	for i := range hashes {
		has512, has128 = wide && i < 1, narrow && i < 2
		rng := rand.New(rand.NewPCG(6, 6))
		for range 1000 {
			hashes[i].Add(Digest{rng.Uint64(), rng.Uint64()})
			hashes[i].Remove(Digest{rng.Uint64(), rng.Uint64()})
		}
	}
	if hashes[0] != hashes[2] || hashes[1] != hashes[2] {
		t.Error("the assembly and the portable code differ")
	}
}
