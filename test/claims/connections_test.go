//go:build long

package claims

import (
	"crypto/tls"
	"encoding/binary"
	"flag"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// -idle tests on a real clock what internal/server tests on a fake one; there is no gain to measure. It is off since it
// takes five minutes. Give it after a change to how connections are closed (journal/eased-tests.md).
var idle = flag.Bool("idle", false, "also wait five minutes for an idle connection to be closed")

func TestASlowReaderIsCutOff(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	app.awaitStatus(201, 'a', "PUT", slots+"s", "k", strings.Repeat("v", 64<<10))
	deaf := app.dial('a')
	deaf.SetDeadline(time.Now().Add(3 * time.Minute)) // the limit is 30 s, and this is no test of speed
	var err error
	for err == nil {
		_, err = io.WriteString(deaf, strings.ReplaceAll(get, "@", "s"))
	}
	if os.IsTimeout(err) {
		t.Error("it is still connected")
	}
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	if !*idle {
		t.Skip("it takes five minutes; add -args -idle")
	}
	t.Parallel()
	c := startCluster(t).as("client-app.pem").dial('a')
	c.SetDeadline(time.Now().Add(6 * time.Minute))
	io.WriteString(c, strings.ReplaceAll(get, "@", "s"))
	if _, err := io.Copy(io.Discard, c); os.IsTimeout(err) {
		t.Error("it is still connected")
	}
}

func TestAGRPCConnectionIsToldHowManyCallsItMayOpen(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	app.config.NextProtos = []string{"h2"}
	c := app.dial('a')
	const settings, headers, maxConcurrentStreams = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x01\x04\x00\x00\x00\x01", "\x00\x03"
	const call = "\x83\x87\x84\x5f\x10application/grpc" // POST https /, and its content type
	io.WriteString(c, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"+settings+"\x00\x00"+string(rune(len(call)))+headers+call)
	var frames []byte
	for want := string(binary.BigEndian.AppendUint32([]byte(maxConcurrentStreams), 16384)); !strings.Contains(string(frames), want); {
		more := make([]byte, 1000)
		n, err := c.Read(more)
		if frames = append(frames, more[:n]...); err != nil {
			t.Fatalf("the node sets no such limit in %q: %v", frames, err)
		}
	}
}

// A node wakes to a crowd of handshakes. It may send any of them away, but keeps none for ever,
// and rejects none for insisting on ML-KEM. Afterwards everyone has that again.
func TestACrowdOfHandshakesIsServedOrSentAway(t *testing.T) {
	c := startCluster(t)
	usual, insisting := c.as("client-app.pem").config, c.as("client-app.pem").config
	insisting.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
	c.running['a'].Signal(syscall.SIGSTOP)
	var crowd sync.WaitGroup
	for _, config := range slices.Repeat([]*tls.Config{usual, insisting}, 1000) {
		crowd.Go(func() {
			_, err := exchangeOf(c.addresses['a'], config)
			if os.IsTimeout(err) || err != nil && strings.Contains(err.Error(), "remote error") {
				t.Errorf("with the key exchanges %v: %v", config.CurvePreferences, err)
			}
		})
	}
	time.Sleep(4 * time.Second)
	c.running['a'].Signal(syscall.SIGCONT)
	crowd.Wait()
	for address, config := range map[string]*tls.Config{c.addresses['a']: usual, c.peerAddress('a'): c.as("node-b.pem").config} {
		c.eventually("ML-KEM is used", func() bool { curve, _ := exchangeOf(address, config); return curve == tls.X25519MLKEM768 })
	}
}

func exchangeOf(address string, config *tls.Config) (tls.CurveID, error) {
	c, err := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Minute}, "tcp", address, config)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	return c.ConnectionState().CurveID, nil
}
