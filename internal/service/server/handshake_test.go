package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// storm sends hellos at a node of one core, and returns when the last of each kind had its turn.
func storm(t *testing.T, cpuShare float64, offers ...[]string) []time.Duration {
	limit, set := newHandshakeLimit(1, func() float64 { return cpuShare }), newConnSet(slog.New(slog.DiscardHandler))
	began, last := time.Now(), make([]time.Duration, len(offers))
	var hellos sync.WaitGroup
	for kind, offer := range offers {
		for range map[bool]int{true: 200, false: 1}[kind == 0] {
			hellos.Go(func() {
				c := openConn(t, set)
				if _, err := limit.admit(&tls.ClientHelloInfo{Conn: c, SupportedProtos: offer}); err != nil {
					t.Error(err)
				}
				last[kind] = time.Since(began)
				c.yieldHandshake()
			})
		}
		synctest.Wait()
	}
	hellos.Wait()
	return last
}

func TestHandshakesGetTheTimeThatRequestsLeaveIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for share, want := range map[float64]time.Duration{0: 0, 0.5: 199 * halfBusyRest, 1: 199 * maxRest, 1.1: 199 * maxRest} {
			if got := storm(t, share, []string{"http/1.1"})[0]; got != want {
				t.Errorf("with %v of the processor in use, 200 handshakes took %v; want %v", share, got, want)
			}
		}
		time.Sleep(maxRest)
	})
}

func TestAPoolsHandshakesKeepNoOtherClientOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := storm(t, 1, nil, []string{"h2", "http/1.1"}, []string{"http/1.1", stream.ALPN})
		if waits[1] != 0 || waits[2] != maxRest {
			t.Errorf("behind a pool's 200 handshakes, HTTP/2 waited %v and the Go client %v", waits[1], waits[2])
		}
		time.Sleep(maxRest)
	})
}

func TestACoalescerJoinsWritesHoldsFewAndReportsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c, sent := newCoalescer(near), []byte{}
		var failure error
		go func() {
			for i := 0; failure == nil; i++ {
				frame := bytes.Repeat([]byte{byte(i)}, 100)
				sent = append(sent, frame...)
				_, failure = c.Write(frame)
			}
		}()
		if synctest.Wait(); len(sent) > 3*maxQueued {
			t.Errorf("%d bytes were taken for a client that reads none", len(sent))
		}
		got := make([]byte, 4*maxQueued)
		first, _ := far.Read(got)
		synctest.Wait()
		second, _ := far.Read(got[first:])
		io.ReadFull(far, got[first+second:])
		if synctest.Wait(); second < maxQueued || !bytes.HasPrefix(sent, got) {
			t.Errorf("the second write had %d bytes, or the bytes are out of order", second)
		}
		far.Close()
		if synctest.Wait(); failure == nil {
			t.Error("the writer was not told that the client has gone")
		}
	})
}
