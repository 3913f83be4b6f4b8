package iblt

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
)

func TestABatchHashesAsHashDoesAtEveryLength(t *testing.T) {
	b, noise := NewBatch(), make([]byte, 1000)
	rand.Read(noise)
	for name := range 140 {
		var want []Digest
		for size := range 600 {
			slot, record := string(noise[800:][:name]), noise[:size]
			want = append(want, Hash(slot, record))
			if got := b.Add(slot, record[:size%3], record[size%3:]); !bytes.Equal(got, record) {
				t.Fatalf("a record of %d bytes comes back as %x", size, got)
			}
		}
		if !slices.Equal(b.Hashes(nil), want) {
			t.Fatalf("the hashes differ for a name of %d bytes", name)
		}
	}
}
