package peer_test

import (
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

// porter greets with a word, and drops what comes behind the word "stale".
type porter struct {
	word    atomic.Value
	dropped atomic.Bool
}

func (p *porter) Greeting(uint32) string { return p.word.Load().(string) }

func (p *porter) Pass(from *peer.Visitor, deliver func()) {
	if from.Greeting == "stale" {
		p.dropped.Store(true)
	} else {
		deliver()
	}
}

func startWithPorter(t *testing.T, b *book, id uint32, word string) (*station, *porter) {
	p := &porter{}
	p.word.Store(word)
	return start(t, b, id, func(c *peer.Config) { c.Gate = p }), p
}

func TestAGreetingIsJudgedBeforeTheFirstMessageOfEachLane(t *testing.T) {
	for _, lane := range []peer.Lane{peer.Urgent, peer.Bulk} {
		var b book
		one, sender := startWithPorter(t, &b, 1, "stale")
		two, receiver := startWithPorter(t, &b, 2, "sound")
		one.tell(2, lane, "first")
		eventually(t, "the first message is dropped", receiver.dropped.Load)
		sender.word.Store("sound")
		one.tell(2, lane, "second")
		two.expect(t, message{1, lane, "second"})
	}
}

func TestANodeThatAsksForNoGreetingGetsNone(t *testing.T) {
	var b book
	one, _ := startWithPorter(t, &b, 1, "sound")
	two := start(t, &b, 2)
	one.tell(2, peer.Urgent, "there")
	two.expect(t, message{1, peer.Urgent, "there"})
	two.tell(1, peer.Urgent, "back")
	one.expect(t, message{2, peer.Urgent, "back"})
}

func TestWhatWasRetractedIsNeverSent(t *testing.T) {
	var b book
	one, two := start(t, &b, 1), start(t, &b, 2)
	one.Keep([]uint32{2})
	one.sees(t, 2, true)
	one.Send(2, peer.Bulk, []byte("retracted"))
	one.Retract()
	eventually(t, "the link is back", func() bool { return one.Connected(2) })
	one.tell(2, peer.Bulk, "later")
	two.expect(t, message{1, peer.Bulk, "later"})
}
