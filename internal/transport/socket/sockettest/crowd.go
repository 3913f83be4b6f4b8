// Package sockettest gives tests a loop that leads a rhythm.
package sockettest

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// Lead starts a loop, keeps it busy with a crowd of clients, and returns once it leads. The crowd leaves when that function is called.
func Lead(t *testing.T, rhythm *socket.Rhythm) (leave func()) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has loops")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	loop := socket.NewLoop(func() {}, rhythm)
	t.Cleanup(loop.Close)
	var crowd []net.Conn
	leave = sync.OnceFunc(func() {
		for _, c := range crowd {
			c.Close()
		}
	})
	t.Cleanup(leave)
	for range 40 {
		far, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		tcp, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		near := socket.Wrap(tcp).(*socket.Conn)
		crowd = append(crowd, far, near)
		_, _ = far.Write([]byte{0}) // which is never read, so each round finds it
		var rest func()
		rest = func() {
			if !near.Rest(loop, rest) {
				near.Leave()
			}
		}
		rest()
	}
	for !rhythm.Leads() {
		time.Sleep(socket.Tick)
	}
	return leave
}
