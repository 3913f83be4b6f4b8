package client

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// widest fills a link's window and has it answered, twenty times, and returns the
// most attempts that fitted.
func widest(w window, wait func(attempts int) time.Duration) (most int) {
	now, l := time.Now(), &link{window: w}
	for range 20 {
		sentAt, fitted := now, int(l.window.size)
		now, most, l.window.used = now.Add(wait(fitted)), max(most, fitted), fitted
		for range fitted {
			l.release(&attempt{sentAt: sentAt, among: fitted}, false, now)
		}
	}
	return most
}

func TestACallLeavesALongQueueOnlyForAReplicaWithRoom(t *testing.T) {
	c, err := New([]string{"a:1"})
	if err != nil {
		t.Fatal(err)
	}
	m, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	c.links.adopt(m)
	narrowed, other := c.links.to("a:1"), c.links.to("b:1")
	other.open.Store(true)
	leaves := func(waited time.Duration, elsewhere window) bool {
		now, events := time.Now(), make(chan event, 1)
		narrowed.window = window{size: minWindow, used: minWindow, queue: []*attempt{{events: events, madeAt: now.Add(-waited)}}}
		other.window = elsewhere
		other.noteRoom()
		narrowed.refill(nil, now)
		return len(events) > 0
	}

	if !leaves(time.Second, window{size: usualWindow}) {
		t.Error("it stays, while another replica idles")
	}
	if leaves(time.Millisecond, window{size: usualWindow}) {
		t.Error("it leaves its home after a moment's wait")
	}
	if leaves(time.Second, window{size: usualWindow / 2}) {
		t.Error("it leaves for a replica that sheds too")
	}
}

func TestTheWindowOpensForSlowDisksOnlyOnAPromptWord(t *testing.T) {
	opens := func(word string, took time.Duration) bool {
		l := &link{client: new(Client), window: window{size: usualWindow, queue: []*attempt{{}}}}
		l.judge(stream.Reply{Outcome: stream.Undecided, Value: word}, took, nil)
		return l.window.size > usualWindow
	}
	if !opens(stream.SlowDisk, time.Millisecond) {
		t.Error("calls that wait for slow disks also queue in the client")
	}
	if opens("", time.Millisecond) || opens(stream.SlowDisk, 100*time.Millisecond) {
		t.Error("it opens for a node that is short of processor time")
	}
}

func TestTheWindowOpensForABacklogOnlyIfThatDoesNotSlowTheNode(t *testing.T) {
	distant := func(int) time.Duration { return 200 * time.Millisecond }
	busy := func(attempts int) time.Duration { return time.Duration(attempts) * 100 * time.Microsecond }
	backlog := []*attempt{{}}

	if got := widest(window{size: usualWindow}, distant); got != usualWindow {
		t.Errorf("with no backlog, it opens to %d", got)
	}
	if got := widest(window{size: minWindow, queue: backlog}, distant); got != maxWindow {
		t.Errorf("between distant replicas, it opens only to %d", got)
	}
	hasShed := window{size: 128, queue: backlog, shedAt: time.Now().Add(-quietLimit), wait: busy(128), usualWait: busy(128)}
	if got := widest(hasShed, busy); got > usualWindow*3/4 {
		t.Errorf("for a node that has just stopped shedding, and is at its limit, it opens to %d", got)
	}
	if got := widest(window{size: usualWindow, queue: backlog}, busy); got > 2*usualWindow {
		t.Errorf("for a node that is at its limit, it opens to %d", got)
	}
}
