package peer

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
)

func sealed(s stamps, messages ...[]byte) []byte {
	var f frame
	for _, m := range messages {
		f.add(m, maxFrame)
	}
	return f.seal(s)
}

var (
	someFrame = sealed(stamps{Sent: 1, Echo: 2, Held: 3, Probe: true}, []byte("prepare"), nil, []byte("accept"))
	someHello = hello{Cluster: [16]byte{7}, Fingerprint: 9, From: 1, To: 300, Lane: Bulk, Address: "host:7401"}
)

func flipped(b []byte, bit int) *bytes.Reader {
	b = slices.Clone(b)
	b[bit/8] ^= 1 << (bit % 8)
	return bytes.NewReader(b)
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	for bit := range 8 * len(someFrame) {
		if _, err := newFrameReader(flipped(someFrame, bit)).next(); err == nil {
			t.Errorf("bit %d of a frame", bit)
		}
	}
	for bit := range 8 * len(someHello.encode()) {
		if _, err := readHello(flipped(someHello.encode(), bit)); err == nil {
			t.Errorf("bit %d of a hello", bit)
		}
	}
}

func TestAnOversizedFrameIsRefusedUnread(t *testing.T) {
	b := slices.Clone(someFrame)
	little.PutUint32(b[4:], maxFrame)
	if _, err := newFrameReader(bytes.NewReader(b)).next(); !errors.Is(err, errBadFrame) {
		t.Errorf("got %v", err)
	}
}

func TestALaterProtocolIsNamed(t *testing.T) {
	_, err := readHello(bytes.NewReader(envelope(Protocol+1, []byte("anything"))))
	if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("protocol %d and this one %d; upgrade", Protocol+1, Protocol)) {
		t.Errorf("got %v", err)
	}
}

// The fuzzers put a good checksum on their input, or they would never get past it.

func FuzzFrame(f *testing.F) {
	f.Add(someFrame[4:])
	f.Fuzz(func(t *testing.T, b []byte) {
		b = append(little.AppendUint32(nil, crc32.Checksum(b, castagnoli)), b...)
		got, err := newFrameReader(bytes.NewReader(b)).next()
		if err != nil {
			return
		}
		body := got.messages
		if got.stamps.Greets { // the greeting travels as the last message
			body = append(slices.Clone(body), []byte(got.greeting))
		}
		back, err := newFrameReader(bytes.NewReader(sealed(got.stamps, body...))).next()
		if err != nil || back.stamps != got.stamps || back.greeting != got.greeting || !slices.EqualFunc(back.messages, got.messages, bytes.Equal) {
			t.Errorf("%v reads back as %v, %v", got, back, err)
		}
	})
}

func FuzzHello(f *testing.F) {
	whole := someHello.encode()
	f.Add(whole[preamble : len(whole)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		got, err := readHello(bytes.NewReader(envelope(Protocol, body)))
		if err != nil {
			return
		}
		if back, err := readHello(bytes.NewReader(got.encode())); err != nil || back != got {
			t.Errorf("%v reads back as %v, %v", got, back, err)
		}
	})
}
