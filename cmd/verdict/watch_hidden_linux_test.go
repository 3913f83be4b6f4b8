package main

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWatchKeepsNoCursorForAnOutputThatHidesUnreadLines(t *testing.T) {
	open := func(file *os.File, err error) *os.File {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return file
	}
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
	hiding := map[string]*os.File{"TCP": open(conn.File())}
	if terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0); err == nil {
		hiding["a terminal"] = open(terminal, nil)
	}
	for name, out := range hiding {
		if saved, err := watchTwo(t, out, filepath.Join(t.TempDir(), "cursor")); saved != "" || err == nil || !strings.Contains(err.Error(), "print to a file") {
			t.Errorf("into %s, it saved %q and returned %v", name, saved, err)
		}
	}
	if saved, err := watchTwo(t, open(os.OpenFile(os.DevNull, os.O_WRONLY, 0)), filepath.Join(t.TempDir(), "cursor")); saved != "after" || err != nil {
		t.Errorf("into the null device, it saved %q and returned %v", saved, err)
	}
}
