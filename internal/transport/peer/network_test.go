package peer_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestMessagesOfAnySizeWaitForTheDialAndArriveInOrder(t *testing.T) {
	t.Parallel()
	var b book
	one, two := start(t, &b, 1), start(t, &b, 2)
	texts := []string{"prepare", "", strings.Repeat("page", 1<<18)}
	for _, text := range texts {
		one.Send(2, peer.Bulk, []byte(text))
	}
	one.Flush(2)
	for _, text := range texts {
		two.expect(t, message{1, peer.Bulk, text})
	}
	eventually(t, "they are counted", func() bool { return one.metric("sent_messages_total") == 3 })
}

func TestConcurrentSendersLoseNothingAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	var b book
	one, two := start(t, &b, 1), start(t, &b, 2)
	const senders, each = 8, 1000
	var running sync.WaitGroup
	for sender := range senders {
		running.Go(func() {
			for i := range each {
				one.tell(2, peer.Urgent, fmt.Sprint(sender, i))
			}
		})
	}
	running.Wait()
	var next [senders]int
	for range senders * each {
		var sender, i int
		_, _ = fmt.Sscan(two.next(t).text, &sender, &i)
		if i != next[sender] {
			t.Fatalf("sender %d: got %d, want %d", sender, i, next[sender])
		}
		next[sender]++
	}
}

func TestNeighboursWhoBothDialEndWithOneConnection(t *testing.T) {
	t.Parallel()
	one, two := neighbours(t, new(book))
	eventually(t, "one connection is left, and works both ways", func() bool {
		return one.metric("connections") == 1 && two.metric("connections") == 1 && one.Echoed(2) && two.Echoed(1)
	})
	two.tell(1, peer.Urgent, "vote")
	one.expect(t, message{2, peer.Urgent, "vote"})
}

func TestAStuckCopyNeitherBlocksTheSenderNorDelaysVotes(t *testing.T) {
	t.Parallel()
	one, two := neighbours(t, new(book))
	page := func(i int) string { return fmt.Sprint(i, strings.Repeat(" ", 1<<20)) }
	two.stall[peer.Bulk].Lock()
	resume := sync.OnceFunc(two.stall[peer.Bulk].Unlock)
	defer resume()
	sent := 0
	for ; one.metric("dropped_messages_total") == 0; sent++ {
		if sent > 200 {
			t.Fatal("the queue has no bound")
		}
		one.tell(2, peer.Bulk, page(sent))
	}
	one.tell(2, peer.Urgent, "vote")
	two.expect(t, message{1, peer.Urgent, "vote"})

	resume()
	for i := range sent - 1 {
		two.expect(t, message{1, peer.Bulk, page(i)})
	}
}

func TestANodeMissingFromOurMapIsAnsweredOnBothLanes(t *testing.T) {
	t.Parallel()
	var stale, fresh book
	old := start(t, &stale, 1)
	fresh.Store(uint32(1), old.address)
	newcomer := start(t, &fresh, 6)
	newcomer.tell(1, peer.Urgent, "pull")
	old.expect(t, message{6, peer.Urgent, "pull"})
	for _, lane := range []peer.Lane{peer.Urgent, peer.Bulk} {
		old.tell(6, lane, "page")
		newcomer.expect(t, message{1, lane, "page"})
	}
}

func TestARestartedNeighbourIsDownAndThenUp(t *testing.T) {
	t.Parallel()
	var b book
	one, two := neighbours(t, &b)
	two.Close()
	one.sees(t, 2, false)
	one.tell(2, peer.Urgent, "dropped")

	two = start(t, &b, 2)
	one.sees(t, 2, true)
	one.tell(2, peer.Urgent, "welcome back")
	two.expect(t, message{1, peer.Urgent, "welcome back"})
}

func TestANodeIsUpForNoLongerThanSinceItsReturnOrOurStart(t *testing.T) {
	t.Parallel()
	var b book
	one, two := neighbours(t, &b)
	if !one.UpFor(2, 0) || one.UpFor(2, time.Hour) || one.UpFor(3, time.Hour) {
		t.Error("the time does not count from our start")
	}
	two.Close()
	if one.sees(t, 2, false); one.UpFor(2, 0) {
		t.Error("it is up while it is down")
	}
	time.Sleep(100 * time.Millisecond)
	away := time.Now()
	start(t, &b, 2)
	if one.sees(t, 2, true); !one.UpFor(2, 0) || one.UpFor(2, time.Since(away)+50*time.Millisecond) {
		t.Error("the time does not count from its return")
	}
}

func TestAStrangerIsPresumedUpUntilItFails(t *testing.T) {
	t.Parallel()
	var b book
	one := start(t, &b, 1)
	if !one.Up(9) {
		t.Fatal("down before any attempt")
	}
	one.tell(9, peer.Urgent, "anyone there?")
	one.sees(t, 9, false)
	start(t, &b, 9)
	one.sees(t, 9, true)
}

// A replica that is asked to take over a silent node's round would otherwise only then begin to find out.
func TestTrafficProbesASilentNodeBeforeAnybodyAsksAboutIt(t *testing.T) {
	t.Parallel()
	var b book
	var c cable
	one, _ := start(t, &b, 1), start(t, &b, 2)
	c.inFrontOf(t, &b, 2)
	one.Keep([]uint32{2})
	one.sees(t, 2, true)
	c.mute.Store(1)
	eventually(t, "a probe is sent", func() bool {
		one.tell(2, peer.Urgent, "swallowed")
		return one.Probed(2)
	})
}

func TestAOneWayCutIsDownAtBothEndsUntilItHeals(t *testing.T) {
	t.Parallel()
	for name, lasts := range map[string]time.Duration{"as soon as it is noticed": 0, "after dials have failed": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var b book
			var c cable
			one, two := start(t, &b, 1), start(t, &b, 2)
			c.inFrontOf(t, &b, 1)
			c.inFrontOf(t, &b, 2)
			one.Keep([]uint32{2})
			two.Keep([]uint32{1})
			one.sees(t, 2, true)
			one.tell(2, peer.Bulk, "before")
			two.expect(t, message{1, peer.Bulk, "before"})

			c.mute.Store(1)
			one.tell(2, peer.Bulk, "swallowed")
			one.sees(t, 2, false)
			two.sees(t, 1, false)
			time.Sleep(lasts)

			c.mute.Store(0)
			one.sees(t, 2, true)
			two.sees(t, 1, true)
			for _, lane := range []peer.Lane{peer.Urgent, peer.Bulk} {
				one.tell(2, lane, "after")
				two.expect(t, message{1, lane, "after"})
			}
		})
	}
}

func TestAPageForANodeThatIsBackDoesNotWaitForADialFromBefore(t *testing.T) {
	t.Parallel()
	var b book
	one, two := neighbours(t, &b)
	silent := listen(t)
	b.Store(uint32(2), silent.Addr().String())
	one.tell(2, peer.Bulk, "lost")
	unanswered, err := silent.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer unanswered.Close()
	b.Store(uint32(2), two.address)
	two.Close()
	one.sees(t, 2, false)

	two = start(t, &b, 2)
	one.sees(t, 2, true)
	one.tell(2, peer.Bulk, "page")
	two.expect(t, message{1, peer.Bulk, "page"})
}

func TestLinksOnDemandStayWhileInUseAndNeighboursForEver(t *testing.T) {
	const callers = 300
	var b book
	hub, two := neighbours(t, &b)
	for id := range uint32(callers) {
		start(t, &b, 10+id).tell(1, peer.Urgent, "forward")
		hub.next(t)
	}
	if kept := hub.EvictAfter(0); kept != callers+1 {
		t.Errorf("%d links are kept, of %d that are in use", kept, callers+1)
	}
	eventually(t, "the idle links close", func() bool { return hub.EvictAfter(time.Hour) == 1 && hub.metric("connections") <= 1 })
	hub.tell(2, peer.Urgent, "still here")
	two.expect(t, message{1, peer.Urgent, "still here"})
}

func TestANodeThatHasOnlyAnsweredDoesNotDialASilentAsker(t *testing.T) {
	t.Parallel()
	var b book
	var c cable
	hub, leaf := start(t, &b, 1), start(t, &b, 2, func(config *peer.Config) {
		config.Dial = func(string) (net.Conn, error) {
			t.Error("it dials")
			return nil, net.ErrClosed
		}
	})
	c.inFrontOf(t, &b, 2)
	hub.tell(2, peer.Urgent, "question")
	leaf.next(t)
	c.mute.Store(1)
	leaf.tell(1, peer.Urgent, "answer")
	eventually(t, "the link fails, and is forgotten", func() bool { return leaf.logged("peer is down") > 0 && leaf.EvictAfter(0) == 0 })
}

func TestMisconfiguredNodesAreRefusedWithOneLineAtEachEnd(t *testing.T) {
	t.Parallel()
	for want, edit := range map[string]func(*peer.Config){
		"another cluster":   func(c *peer.Config) { c.Cluster[0] = 1 },
		"another placement": func(c *peer.Config) { c.Fingerprint = 1 },
		"wrong node":        func(c *peer.Config) { c.Self = 3 },
		"node 1 too":        func(c *peer.Config) { c.Self = 1 },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			var b book
			one, two := start(t, &b, 1), start(t, &b, 2, edit)
			one.tell(2, peer.Urgent, "accept")
			eventually(t, "both refuse repeatedly", func() bool { return one.metric("refusals_total") > 2 && two.metric("refusals_total") > 2 })
			refusals := func(s *station) int { return s.logged("refused a peer connection") }
			if refusals(one) != 1 || refusals(two) != 1 || one.logged(want) == 0 || two.logged(want) == 0 {
				t.Errorf("want one line about %q at each end; got %d and %d", want, refusals(one), refusals(two))
			}
			if one.Up(2) || len(two.inbox) > 0 {
				t.Error("the two talked")
			}
		})
	}
}

func TestGarbageIsExplainedAndHarmsNobody(t *testing.T) {
	t.Parallel()
	one, two := neighbours(t, new(book))
	conn, err := net.Dial("tcp", one.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "GET /readyz HTTP/1.1\r\n\r\n")
	eventually(t, "it is logged", func() bool { return one.logged("clients use a node's PORT") == 1 })
	two.tell(1, peer.Urgent, "vote")
	one.expect(t, message{2, peer.Urgent, "vote"})
}

func TestAConnectionIsKeptWhileItsReaderIsBehindButNotForEver(t *testing.T) {
	t.Parallel()
	one, two := neighbours(t, new(book))
	two.stall[peer.Urgent].Lock()
	defer two.stall[peer.Urgent].Unlock()
	began := time.Now()
	eventually(t, "the connection is given up", func() bool {
		one.tell(2, peer.Urgent, "much work") // again and again, since one of two first dials is dropped
		return one.logged("stopped answering")+two.logged("stopped answering") > 0
	})
	if kept := time.Since(began); kept < 12*peer.Beat {
		t.Errorf("it was given up after %v", kept)
	}
}
