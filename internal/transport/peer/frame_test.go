package peer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

func TestFramesThatHaveArrivedTogetherAreOneBatch(t *testing.T) {
	frameOf := func(sent instant, message string) []byte { return sealed(stamps{Sent: sent}, []byte(message)) }
	split, damaged := frameOf(3, "c"), frameOf(5, "e")
	damaged[len(damaged)-1] ^= 1
	first, second := slices.Concat(frameOf(1, "a"), frameOf(2, "b"), split[:headerSize+1]), slices.Concat(split[headerSize+1:], frameOf(4, "d"), damaged)
	r := newFrameReader(io.MultiReader(bytes.NewReader(first), bytes.NewReader(second)))
	for i, want := range []string{"a b", "c d"} {
		got, err := r.next()
		if err != nil {
			t.Fatal(err)
		}
		for r.more() {
		}
		if messages := bytes.Join(got.messages, []byte(" ")); string(messages) != want || got.stamps.Sent != instant(2*i+2) {
			t.Errorf("a batch has %q and the stamp %d, and should have %q and that of its last frame", messages, got.stamps.Sent, want)
		}
	}
	if _, err := r.next(); !errors.Is(err, errBadFrame) {
		t.Errorf("a damaged frame behind sound ones gave %v", err)
	}
	if total := r.total.Load(); total != int64(len(first)+len(second)) {
		t.Errorf("counted %d bytes of %d", total, len(first)+len(second))
	}
}
