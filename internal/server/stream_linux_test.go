package server_test

import (
	"bytes"
	"fmt"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The test is not parallel, since it looks at all the process's goroutines.
func TestAQuietStreamHasNoGoroutinesAndAnswersCallsOfEverySize(t *testing.T) {
	l := layOutLocked(t)
	alice := l.token("alice", almighty, tomorrow)
	l.start()
	conn, _, err := stream.Dialer{Client: alice}.Dial(t.Context(), l.members[0].addr)
	must(t, err)
	defer conn.Close()
	rests := func() bool {
		var stacks bytes.Buffer
		must(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		return !bytes.Contains(stacks.Bytes(), []byte("transport/stream."))
	}
	eventually(t, "a new stream rests", rests)

	// Pairs of calls end just before, at and after the ends of the node's buffers and of TLS records.
	for _, edge := range []int{16 << 10, 4 << 10, 2 << 10, 64} { // a read that fills its buffer cannot tell that TLS holds no more
		for size := edge - 64; size < edge; size++ {
			for id := range uint64(2) {
				conn.Send(stream.Call{ID: 1 + id, Kind: stream.Propose, Slot: fmt.Sprint(edge), Key: "k", Value: string(make([]byte, size))})
			}
			for answered := 0; answered < 2; {
				answered += len(receiveAnswers(t, conn))
			}
		}
	}
	eventually(t, "the stream rests", func() bool {
		time.Sleep(200 * time.Millisecond) // after so many calls, it rests only once they come seldom
		conn.Send(stream.Ping)
		_, err := conn.Receive()
		must(t, err)
		return rests()
	})
}
