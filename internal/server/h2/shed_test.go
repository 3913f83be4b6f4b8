package h2

import (
	"bytes"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// slowSite serves slowCapacity requests a second. It refuses any but those for /probe.
type slowSite struct {
	site
	refusing atomic.Bool
}

func (h *slowSite) IsRefusing() bool { return h.refusing.Load() }

const slowCapacity = 5000

var shedHead = NewHead(http.StatusTooManyRequests, nil, "Content-Length")

func (h *slowSite) Open(s *Stream, r *http.Request) {
	time.Sleep(time.Second / slowCapacity)
	s.Charge(&siteMemory{site: &h.site})
	s.Collect(bodyLimit, echo{&h.site, s})
}

func (h *slowSite) Shed(r *http.Request) (*Head, string) {
	if r.RequestURI == "/probe" {
		return nil, ""
	}
	return shedHead, "later"
}

// surging is a client with a socket that holds any amount. It keeps the requests for which it has no stream.
type surging struct {
	net.Conn // the server's end, for its output
	streams  int
	site     slowSite

	mu      sync.Mutex
	arrived sync.Cond
	input   bytes.Buffer
	frames  *http2.Framer
	block   bytes.Buffer
	encoder *hpack.Encoder
	closed  bool

	waiting []time.Time
	open    map[uint32]time.Time
	nextID  uint32
	path    string

	served, refused, resets int
	lastWait                time.Duration // of a request that was served
	refusalTook             time.Duration // the last
}

func (c *surging) Read(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.input.Len() == 0 && !c.closed {
		c.arrived.Wait()
	}
	return c.input.Read(b)
}

// send needs the lock. A write to a buffer cannot fail.
func (c *surging) send() {
	for ; len(c.waiting) > 0 && len(c.open) < c.streams; c.waiting, c.nextID = c.waiting[1:], c.nextID+2 {
		c.block.Reset()
		for fields := request("PUT", c.path); len(fields) > 0; fields = fields[2:] {
			_ = c.encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1]})
		}
		_ = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextID, BlockFragment: c.block.Bytes(), EndHeaders: true})
		_ = c.frames.WriteData(c.nextID, true, []byte(filler(100)))
		c.open[c.nextID] = c.waiting[0]
	}
	c.arrived.Signal()
}

func (c *surging) listen(output net.Conn) {
	frames := http2.NewFramer(nil, output)
	frames.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
		c.mu.Lock()
		switch f := frame.(type) {
		case *http2.PingFrame:
			_ = c.frames.WritePing(true, f.Data)
		case *http2.RSTStreamFrame:
			c.resets++
		case *http2.MetaHeadersFrame:
			if took := time.Since(c.open[f.StreamID]); f.PseudoValue("status") == "200" {
				c.served, c.lastWait = c.served+1, took
			} else {
				c.refused, c.refusalTook = c.refused+1, took
			}
			delete(c.open, f.StreamID)
		}
		c.send()
		c.mu.Unlock()
	}
}

// offer makes so many requests in every 10 ms.
func (c *surging) offer(each int, lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		c.mu.Lock()
		for range each {
			c.waiting = append(c.waiting, time.Now())
		}
		c.send()
		c.mu.Unlock()
	}
	synctest.Wait()
}

func surge(t *testing.T, streams int, paused bool, test func(*testing.T, *surging)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := &surging{Conn: near, streams: streams, open: map[uint32]time.Time{}, nextID: 1, path: "/echo"}
		c.arrived.L, c.frames, c.encoder = &c.mu, http2.NewFramer(&c.input, nil), hpack.NewEncoder(&c.block)
		_ = c.frames.WriteSettings()
		_ = c.frames.WriteWindowUpdate(0, 1<<30)
		config := testConfig
		config.Streams, config.Shed, config.Unread = streams, func(int) {}, func() (time.Duration, bool) { return 0, !paused }
		serve(t.Context(), c, config, &c.site)
		go c.listen(far)
		test(t, c)
		c.mu.Lock()
		c.closed, c.waiting = true, nil
		c.input.Reset()
		c.arrived.Signal()
		c.mu.Unlock()
		time.Sleep(time.Minute)
	})
}

func TestALastingBacklogIsRefusedSoThatTheRestAreServedInTime(t *testing.T) {
	for name, streams := range map[string]int{"in the socket": 1 << 20, "in the client": 1000} {
		t.Run(name, func(t *testing.T) {
			surge(t, streams, false, func(t *testing.T, c *surging) {
				c.offer(3*slowCapacity/100, 4*time.Second)
				if c.served < 4*slowCapacity*9/10 || max(c.lastWait, c.refusalTook) > 500*time.Millisecond || c.resets > 0 {
					t.Errorf("%d were served, the last in %v; %d refused, the last in %v; %d reset", c.served, c.lastWait, c.refused, c.refusalTook, c.resets)
				}
				if c.offer(slowCapacity/300, 800*time.Millisecond); c.lastWait > 20*time.Millisecond {
					t.Errorf("after the surge a request took %v", c.lastWait)
				}
			})
		})
	}
}

func TestABacklogIsRefusedAtOnceIfTheHandlerRefusesToo(t *testing.T) {
	surge(t, 1<<20, false, func(t *testing.T, c *surging) {
		c.site.refusing.Store(true)
		if c.offer(10*slowCapacity/100, 700*time.Millisecond); c.refused < 3*slowCapacity || c.lastWait > 300*time.Millisecond {
			t.Errorf("%d were refused, and %d served, the last in %v", c.refused, c.served, c.lastWait)
		}
	})
}

func TestABurstIsNotRefused(t *testing.T) {
	surge(t, 1<<20, false, func(t *testing.T, c *surging) {
		for range 3 {
			c.offer(slowCapacity*8/10, time.Millisecond)
			c.offer(1, 2*time.Second)
		}
		if c.refused > 0 || len(c.open) > 0 {
			t.Errorf("%d were refused, and %d are open", c.refused, len(c.open))
		}
	})
}

func TestABacklogIsNotRefusedIfTheServerHasCausedItOrTheHandlerObjects(t *testing.T) {
	for path, paused := range map[string]bool{"/echo": true, "/probe": false} {
		surge(t, 1<<20, paused, func(t *testing.T, c *surging) {
			c.path = path
			if c.offer(2*slowCapacity/100, 2*time.Second); c.refused > 0 || c.served == 0 {
				t.Errorf("%s: %d were refused, and %d served", path, c.refused, c.served)
			}
		})
	}
}

func TestSomeRequestsAreServedHoweverManyCome(t *testing.T) {
	surge(t, 1000, false, func(t *testing.T, c *surging) {
		c.offer(100*slowCapacity/100, time.Second)
		if limit := c.served*ShedPerServed + mostInput/100; c.refused == 0 || c.refused > limit {
			t.Errorf("%d were refused, and %d served", c.refused, c.served)
		}
	})
}
