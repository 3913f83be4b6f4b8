package wire_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/wire"
)

func TestAStringOfAnyLengthIsReadWholeOrNotAtAll(t *testing.T) {
	for length := range 300 {
		want := strings.Repeat("abc", 100)[:length]
		whole := wire.AppendString(wire.AppendUint(nil, 1<<40), want)
		for _, b := range [][]byte{whole, whole[:len(whole)-1]} {
			for _, r := range []wire.Reader{wire.NewReader(b), wire.NewSharingReader(b, string(b))} {
				number, got, err := r.Uint(), r.Text(), r.Finish()
				if cut := len(b) < len(whole); number != 1<<40 || cut != (err != nil) || cut && got != "" || !cut && got != want {
					t.Fatalf("%d of %d bytes read as %d, %q, %v", len(b), len(whole), number, got, err)
				}
			}
		}
	}
}
