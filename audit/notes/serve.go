// Package notes times each fault by the recorder's own clock, and turns those notes into a timeline.
package notes

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

// Serve takes one note from each connection. A machine sends a line that says what it is about to do,
// waits for a reply, does it, and hangs up. So it happened between the two times that are written
// before the line, whatever that machine's clock says. Each note is a single write to out.
func Serve(listener net.Listener, out io.Writer) error {
	for {
		c, err := listener.Accept()
		if err != nil {
			return err
		}
		go take(c, out)
	}
}

func take(c net.Conn, out io.Writer) {
	defer c.Close()
	line, err := bufio.NewReader(c).ReadString('\n')
	if err != nil {
		return
	}
	began := now()
	fmt.Fprintln(c)
	io.Copy(io.Discard, c)
	fmt.Fprintf(out, "%.6f..%.6f %s\n", began, now(), strings.TrimSpace(line))
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }
