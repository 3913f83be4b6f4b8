package datadir

import (
	"io"
	"testing"
)

func TestALargeManifestIsEncodedBetweenPauses(t *testing.T) {
	const groups, groupBytes = 256, 14 << 10
	stretch, longest := 0, 0
	m := NewManifest(nil, groups, func(b []byte, _ int) []byte {
		stretch += groupBytes
		longest = max(longest, stretch)
		return append(b, make([]byte, groupBytes)...)
	}, func() { stretch = 0 })
	if n, err := io.Copy(io.Discard, m); err != nil || n != groups*groupBytes+8 || longest > 2*pauseBytes {
		t.Errorf("it gave %d bytes, and up to %d between two pauses: %v", n, longest, err)
	}
}
