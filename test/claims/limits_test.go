//go:build long

package claims

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestWhatIsTooLargeIsRefused(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	padded := func(size int) string {
		text := strings.ReplaceAll(putHead, "@", "s") + "Padding: " + strings.Repeat("p", size) + "\r\nContent-Length: 1\r\n\r\nv"
		return strings.Join(app.converse(text, len(text)), " ")
	}
	if large, small := padded(32<<10), padded(15<<10); large != "400" || small != "201v" {
		t.Errorf("32 KiB of headers get %q, and then 15 KiB get %q", large, small)
	}
	app.ask(200, "GET", slots+"s?wait=24h", "", "")
	app.ask(400, "GET", slots+"s?wait=24h1s", "", "")
	app.ask(400, "POST", "/v2/batch", "", `{"calls":[`+strings.Repeat(" ", 4<<20)+`{"propose":{"slot":"t"}}]}`)
	app.ask(404, "GET", slots+"t", "", "")
}

func TestASlowSenderIsCutOff(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	clients, peers := app.addresses['a'], app.peerAddress('a')
	var running sync.WaitGroup
	cutOff := func(what string, c net.Conn, sends string) {
		running.Go(func() {
			defer c.Close()
			c.SetDeadline(time.Now().Add(30 * time.Second)) // the limits are 10 s and 5 s, and this is no test of speed
			io.WriteString(c, strings.ReplaceAll(sends, "@", "s"))
			if _, err := io.Copy(io.Discard, c); err != nil && strings.Contains(err.Error(), "timeout") {
				t.Errorf("%s is still connected", what)
			}
		})
	}
	cutOff("a silent client", must(net.Dial("tcp", clients)), "")
	cutOff("half a handshake", must(net.Dial("tcp", clients)), "\x16\x03\x01\x02\x00\x01")
	cutOff("a silent peer", must(net.Dial("tcp", peers)), "")
	cutOff("half a head", app.dial('a'), putHead)
	cutOff("half a body", app.dial('a'), putHead+"Content-Length: 2\r\n\r\nv")
	cutOff("half of the chunks", app.dial('a'), putHead+chunked+"\r\n1\r\nv\r\n")
	running.Wait()
	app.ask(404, "GET", slots+"s", "", "")
}

func TestStrangersAtBothPortsLeaveANodeWithFewFilesVoting(t *testing.T) {
	t.Parallel()
	c := found(t, "abc")
	c.start("bc")
	c.wrapper = []string{"sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh"}
	c.start("a")
	c.awaitAllWell()
	c.stop("c", syscall.SIGKILL)
	clients := netip.MustParseAddrPort(c.addresses['a'])
	for _, port := range []netip.AddrPort{clients, netip.AddrPortFrom(clients.Addr(), clients.Port()+1)} {
		for range 1100 {
			if conn, err := net.DialTimeout("tcp", port.String(), time.Second); err == nil {
				defer conn.Close()
			}
		}
	}
	atA := c.as("client-app.pem").ways('a')["http"]
	large := strings.Repeat("v", 64<<10) // so that the store must open new files
	for i := range 200 {
		expectAnswer(t, "at a", atA, propose(fmt.Sprint(i), "", large), won, large)
	}
	if strings.Contains(c.read("log"), "too many open files") {
		t.Error("the node ran out of files")
	}
}

// The node is needed for a majority, so it must keep files for its store and its peers.
func TestAFloodOfConnectionsLeavesANodeVoting(t *testing.T) {
	t.Parallel()
	c := found(t, "abc")
	c.start("bc")
	c.wrapper = []string{"sh", "-c", `ulimit -n 4096 && exec "$@"`, "sh"}
	c.start("a")
	c.awaitAllWell()
	c.stop("c", syscall.SIGKILL)
	var flood []net.Conn
	for range 5000 {
		if conn, err := net.DialTimeout("tcp", c.addresses['a'], time.Second); err == nil {
			flood = append(flood, conn)
		}
	}
	app := c.as("client-app.pem")
	atB := app.ways('b')["http"]
	large := strings.Repeat("v", 64<<10) // so that the store must open new files
	for i := range 500 {
		expectAnswer(t, "at b", atB, propose(fmt.Sprint(i), "", large), won, large)
	}
	for _, conn := range flood {
		conn.Close()
	}
	c.eventually("a answers again", func() bool { return app.ways('a')["http"](read("0")).Status == decided })
	if log := c.read("log"); len(flood) < 4096 || strings.Contains(log, "too many open files") {
		t.Errorf("%d connections were made, and the node must not run out of files", len(flood))
	}
}

func TestANodeHoldsItsWaitingReadsAndNoMore(t *testing.T) {
	const sent, least, most, perConnection = 66000, 17000, 17408, 11000 // docs/security.md
	app := startCluster(t).as("client-app.pem")
	answers := make(chan statusCode, sent)
	var send way
	for i := range sent {
		if i%perConnection == 0 {
			node := connect(app.addresses['a'], app.config)
			node.Patience, send = 2*time.Minute, node.GRPC
			send(read("s")) // tells it how many calls a connection takes
		}
		if i%100 == 0 {
			time.Sleep(20 * time.Millisecond) // a burst may be refused as too many calls
		}
		go func(send way) { answers <- send(call{Slot: "s", Wait: time.Hour}).Status }(send)
	}
	app.eventually("those beyond the limit are refused", func() bool { return len(answers) >= sent-most })
	if time.Sleep(time.Second); sent-len(answers) < least {
		t.Errorf("%d waiting reads are held, want at least %d", sent-len(answers), least)
	}
	if got := send(propose("other", "", "v")); got.Status != won {
		t.Errorf("a proposal on the connection of waiting reads: %v", got)
	}
	expectAnswer(t, "a proposal", app.ways('a')["http"], propose("s", "", "v"), won, "v")
	count := map[statusCode]int{}
	for range sent {
		count[<-answers]++
	}
	// They all wake at once, and docs/security.md allows an overloaded node to end a wait with 429.
	if count[decided]+count[overloaded] != sent || count[decided] == 0 {
		t.Errorf("the waiting reads end with %v", count)
	}
	t.Log(count)
}
