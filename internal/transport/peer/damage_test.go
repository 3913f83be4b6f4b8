package peer_test

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

// garbler damages the first frame that passes with the message "garble" alone.
type garbler struct {
	io.Writer
	flips []int // the bytes in which a bit is flipped
	done  *atomic.Bool
}

func (g garbler) Write(b []byte) (int, error) {
	const header, body = 33, "\x06garble"
	if at := bytes.Index(b, []byte(body)) - header; at >= 0 && b[at+4] == byte(len(body)) && !g.done.Swap(true) {
		damaged := bytes.Clone(b)
		for _, i := range g.flips {
			damaged[at+i] ^= 0x40
		}
		return g.Writer.Write(damaged)
	}
	return g.Writer.Write(b)
}

func TestALinkIsNotLeftDeafByAFalseLength(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lane  peer.Lane
		flips []int
	}{
		"urgent":                            {peer.Urgent, []int{6}},
		"bulk":                              {peer.Bulk, []int{6}},
		"with the checksum damaged as well": {peer.Urgent, []int{0, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var b book
			var done atomic.Bool
			one, two, relay := start(t, &b, 1), start(t, new(book), 2), listen(t)
			b.Store(uint32(2), relay.Addr().String())
			go func() {
				for in, err := relay.Accept(); err == nil; in, err = relay.Accept() {
					out, err := net.Dial("tcp", two.address)
					if err != nil {
						in.Close()
						continue
					}
					go func() { io.Copy(in, out); in.Close() }()
					go func() { io.Copy(garbler{out, c.flips, &done}, in); out.Close() }()
				}
			}()
			one.Keep([]uint32{2})
			eventually(t, "a frame is damaged", func() bool {
				one.tell(2, c.lane, "garble")
				return done.Load()
			})
			eventually(t, "a later message arrives", func() bool {
				one.tell(2, c.lane, "later")
				two.tell(1, c.lane, "traffic")
				for len(two.inbox) > 0 {
					if two.next(t).text == "later" {
						return true
					}
				}
				return false
			})
		})
	}
}
