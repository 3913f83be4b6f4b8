package notes_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/audit/notes"
)

func TestANoteSpansWhatWasDone(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	written, out := io.Pipe()
	go notes.Serve(listener, out)

	c, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(c, "kill a")
	bufio.NewReader(c).ReadString('\n')
	began := float64(time.Now().UnixMicro()) / 1e6
	time.Sleep(10 * time.Millisecond)
	ended := float64(time.Now().UnixMicro()) / 1e6
	c.Close()

	line, _ := bufio.NewReader(written).ReadString('\n')
	var from, until float64
	if _, err := fmt.Sscanf(strings.Replace(line, "..", " ", 1), "%f %f kill a", &from, &until); err != nil || from > began || until < ended {
		t.Errorf("what lasted from %f until %f was noted as %q (%v)", began, ended, line, err)
	}
}

func TestNotesBecomeATimeline(t *testing.T) {
	var out strings.Builder
	err := notes.Timeline(strings.NewReader(`
		1..2 start a
		1..3 start b
		12 start a # out of order
		10..11 kill a
		20 POWER a,b
		21 wipe b
		22 boot a,b
		30 MUTE a b
		31 SPLIT a b
		32 HEAL a,b
		40 CRAWL a
		40 HANG b
		41 MEND a,b
		50 DESTROY b
		51 start f`), &out)
	const want = `0 1..2 down a
0 1..3 down b
10..11 12 down a
20 22 reboot a
20 22 forget b
30 31 mute a b
31 32 cut a
31 32 cut b
40 41 note a
40 41 stuck b
0 51 forget f
50 never down b
`
	if err != nil || out.String() != want {
		t.Errorf("got %v and\n%swant\n%s", err, &out, want)
	}
}

func TestAMissingNoteIsNoticed(t *testing.T) {
	for _, rest := range []string{"2 start a", "2 kill a\n3 kill a", "2 boot a", "2 wipe a", "2 MEND a", "2 melt a", "2 kill"} {
		if notes.Timeline(strings.NewReader("1 start a\n"+rest), io.Discard) == nil {
			t.Errorf("%q was accepted of a running node", rest)
		}
	}
}
