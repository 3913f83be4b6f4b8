//go:build known

package main

import (
	"errors"
	"net"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueWatchMovesPastLinesThatAreUnreadInTCP(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}) // whose kernel takes the lines, and nobody reads them
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	out, err := conn.File()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	var broken error
	if saved, _ := watchTwo(t, out, filepath.Join(t.TempDir(), "cursor")); saved == "after" {
		broken = errors.New("the cursor has moved past two lines that nobody has read")
	}
	known.Issue(t, broken)
}
