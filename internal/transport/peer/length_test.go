package peer

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func TestAFalseLengthIsRefusedOnceTheTrueFrameHasArrived(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, sizes := range [][]int{{}, {0}, {40}, {1, 0, 127, 128, 300}, {20 << 10, 9}} {
		var f frame
		for _, size := range sizes {
			message := make([]byte, size)
			_, _ = random.Read(message)
			f.add(message, maxFrame)
		}
		sound := f.seal(stamps{Sent: 7, Echo: 5, Held: 1})
		for _, arrive := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
			if got, err := newFrameReader(arrive(bytes.NewReader(sound))).next(); err != nil || len(got.messages) != len(sizes) {
				t.Errorf("a sound frame of %v: %v", sizes, err)
			}
			for bit := range 32 {
				for _, mask := range []uint32{1 << bit, 0x5b << bit} {
					damaged := bytes.Clone(sound)
					little.PutUint32(damaged[4:], little.Uint32(sound[4:])^mask)
					if _, err := newFrameReader(arrive(bytes.NewReader(damaged))).next(); err != errBadFrame {
						t.Errorf("a frame of %v with %#x flipped in its length: the reader waited for more: %v", sizes, mask, err)
					}
				}
			}
		}
	}
}
