package socket

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// diverted is a connection whose bytes go to, or come from, somewhere else once that is set.
type diverted struct {
	net.Conn
	to   *bytes.Buffer
	from io.Reader
}

func (c *diverted) Write(b []byte) (int, error) {
	if c.to != nil {
		return c.to.Write(b)
	}
	return c.Conn.Write(b)
}

func (c *diverted) Read(b []byte) (int, error) {
	if c.from != nil {
		return c.from.Read(b)
	}
	return c.Conn.Read(b)
}

func TestRecordsThatArriveTogetherAreReadTogether(t *testing.T) {
	site := httptest.NewTLSServer(nil) // for its certificate
	site.Close()
	site.TLS.SessionTicketsDisabled = true
	config := site.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName, config.NextProtos = "example.com", nil

	a, b := net.Pipe()
	defer a.Close()
	defer b.Close()
	var records Gatherer
	near, far := &diverted{Conn: a}, &diverted{Conn: b}
	reader, writer := tls.Client(records.Beneath(near), config), tls.Server(far, site.TLS)
	shook := make(chan error, 1)
	go func() { shook <- writer.Handshake() }()
	if err := reader.Handshake(); err != nil || <-shook != nil {
		t.Fatal("the handshake failed:", err)
	}

	far.to = new(bytes.Buffer)
	for _, record := range []string{"one ", "two ", "three ", "four"} {
		if _, err := io.WriteString(writer, record); err != nil {
			t.Fatal(err)
		}
	}
	sent := far.to.Bytes()
	cut := len(sent) - 3 // the last record arrives in two parts
	near.from = io.MultiReader(bytes.NewReader(sent[:cut]), bytes.NewReader(sent[cut:]))
	room := make([]byte, 10)
	for _, want := range []string{"one two th", "ree ", "four"} {
		if n, err := records.Gather(reader, room); string(room[:n]) != want || err != nil {
			t.Fatalf("read %q and %v, and not %q", room[:n], err, want)
		}
	}
	if n, err := records.Gather(reader, room); n != 0 || err != io.EOF {
		t.Errorf("at the end, read %d bytes and %v", n, err)
	}
}
