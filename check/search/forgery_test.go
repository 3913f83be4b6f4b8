package search_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

// A certificate is offered for programs that differ from its own in one rule, which can fire and panics. No
// certificate of those can hold, so each is also offered with some bytes changed.
func TestNoCertificateHoldsForAProgramWithOneFault(t *testing.T) {
	skipUnlessHeavy(t)
	for seed := range min(randomPrograms/5, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, systemOf, want := smallQuorumProgram(seed, check.Duplicating)
			sys, file := withoutGoals(systemOf(p)), new(bytes.Buffer)
			if _, err := search.Merge(t.Context(), sys, search.Options{Workers: 1, Certificate: file}); err != nil {
				t.Fatal(err)
			}
			if err := toy.Verify(t.Context(), file.Bytes(), sys); err != nil {
				t.Fatal(err)
			}
			offers := forgeries(t, file.Bytes(), rand.New(rand.NewPCG(uint64(seed), 8)), 20)
			for node, rules := range p {
				for i := range rules {
					if !want.goals[goal(node, i)] {
						continue
					}
					for changed, offer := range offers {
						if toy.Verify(t.Context(), offer, withoutGoals(systemOf(p.failingAt(node, i)))) == nil {
							t.Errorf("offer %d holds, though rule %s panics", changed, goal(node, i))
						}
					}
				}
			}
		})
	}
}

// forgeries returns the file, and then copies in each of which a few numbers are a little off.
func forgeries(t *testing.T, file []byte, random *rand.Rand, count int) [][]byte {
	magic, zipped, _ := bytes.Cut(file, []byte("\n"))
	unzipped, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(unzipped)
	if err != nil {
		t.Fatal(err)
	}
	files := [][]byte{file}
	for range count {
		changed, forged := slices.Clone(body), bytes.NewBufferString(string(magic)+"\n")
		for range 1 + random.IntN(2) {
			changed[random.IntN(len(changed))] ^= byte(1 + random.IntN(3))
		}
		zipper := gzip.NewWriter(forged)
		if _, err := zipper.Write(changed); err != nil || zipper.Close() != nil {
			t.Fatal(err)
		}
		files = append(files, forged.Bytes())
	}
	return files
}
