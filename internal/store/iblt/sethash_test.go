package iblt_test

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/store/iblt"
)

func TestASetHashIsTheSumPlaceByPlaceOfWhatItsMembersAreStretchedTo(t *testing.T) {
	stretcher, err := aes.NewCipher([]byte("verdict set hash"))
	if err != nil {
		t.Fatal(err)
	}
	var hash iblt.SetHash
	var want [1024]uint16
	for i := range uint64(30) {
		h, sign := iblt.Digest{i, 7}, uint16(1)
		if i%3 == 0 {
			hash.Remove(h)
			sign = -sign
		} else {
			hash.Add(h)
		}
		numbers := make([]byte, 2*len(want))
		cipher.NewCTR(stretcher, h.Append(nil)).XORKeyStream(numbers, numbers)
		for j := range want {
			want[j] += sign * binary.LittleEndian.Uint16(numbers[2*j:])
		}
	}
	if encoded, _ := binary.Append(nil, binary.LittleEndian, want); !slices.Equal(hash.Append(nil), encoded) {
		t.Error("it is not")
	}
	// Stores keep set hashes and replicas exchange checks, so this must never change.
	if got := fmt.Sprintf("%x", hash.Check()); got != "1e4dc3cd820bd40725443736f053e33746751be4f67688144b4c763ac37e3086" {
		t.Errorf("the check is %s", got)
	}
}

func BenchmarkSetHash(b *testing.B) {
	var hash iblt.SetHash
	for i := uint64(0); b.Loop(); i++ {
		hash.Add(iblt.Digest{i, i})
	}
}
