package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
)

// No node runs this. It lets the proxies of package fault cut the links of one node.

// ReadDialler reads the start of an accepted connection and says which node
// claims to have dialled it. It is for a proxy, which must pass on the bytes read.
func ReadDialler(conn io.Reader) (node uint32, read []byte, err error) {
	var seen bytes.Buffer
	conn = io.TeeReader(conn, &seen)
	h, err := readHello(conn)
	if !errors.Is(err, errMixed) {
		return h.From, seen.Bytes(), err
	}
	overheard := eavesdropper{in: io.MultiReader(bytes.NewReader(bytes.Clone(seen.Bytes())), conn)}
	_ = tls.Server(overheard, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		_, err = fmt.Sscanf(hello.ServerName, diallerName, &node)
		return nil, io.EOF // enough
	}}).Handshake()
	return node, seen.Bytes(), err
}

// eavesdropper is a connection that reads and never answers.
type eavesdropper struct {
	net.Conn
	in io.Reader
}

func (e eavesdropper) Read(b []byte) (int, error) { return e.in.Read(b) }

func (e eavesdropper) Write(b []byte) (int, error) { return len(b), nil }
