package server

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestAStrangersHeldRequestsAreBounded(t *testing.T) {
	for name, send := range map[string]func(frames *http2.Framer, stream uint32) error{
		"requests": func(frames *http2.Framer, stream uint32) error {
			return frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, EndHeaders: true})
		},
		"a body": func(frames *http2.Framer, stream uint32) error {
			if last := uint32(2*maxStrangerRequests + 1); stream > last {
				return frames.WriteData(last, false, make([]byte, heldRequestBytes))
			}
			return frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, EndHeaders: true})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			set := newConnSet(slog.New(slog.DiscardHandler))
			set.guarded, set.memoryIsShort = true, func() bool { return false }
			defer set.closeAll()
			near, far := net.Pipe()
			c := set.add(near)
			c.served = &servedConn{Conn: c, base: c}
			c.noteCaller(nil)
			var sent atomic.Int64
			go func() {
				far.Write([]byte(http2.ClientPreface))
				for frames := http2.NewFramer(far, nil); send(frames, uint32(2*sent.Load()+1)) == nil && sent.Add(1) < maxHeldBytes; {
				}
			}()
			began, passed, err := time.Now(), 0, error(nil)
			for n, buffer := 0, make([]byte, 4096); err == nil; passed += n {
				n, err = c.served.Read(buffer)
			}
			if !errors.Is(err, errStrangerHoards) || time.Since(began) != requestTimeout {
				t.Errorf("%s: after %v, %v", name, time.Since(began), err)
			}
			if want := len(http2.ClientPreface) + maxStrangerRequests*len(frameHeader{}); passed != want {
				t.Errorf("%s: net/http was given %d bytes, want %d", name, passed, want)
			}
			if most := int64(maxHeldBytes/heldRequestBytes + maxStrangerRequests); sent.Load() > most {
				t.Errorf("%s: %d frames were read, want at most %d", name, sent.Load(), most)
			}
		})
	}
}
