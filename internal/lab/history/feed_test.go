package history_test

import (
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
)

func TestAFeedIsJudgedByWhatWasToldBeforeEachClaim(t *testing.T) {
	origin, v := time.Now().Add(-time.Minute), []byte("v")
	at := func(seconds time.Duration) time.Time { return origin.Add(seconds * time.Second) }
	all := func(string) bool { return true }
	for _, c := range []struct {
		breach string
		feed   func(*history.History, *history.Feed)
	}{
		{"", func(_ *history.History, f *history.Feed) {
			f.Complete(at(1))
			f.Decided("a", v)
			f.Decided("a", v)
			f.Complete(at(3))
		}},
		{"", func(h *history.History, f *history.Feed) {
			h.Close(history.Closing{From: func(string) (time.Time, bool) { return at(2), true }, Retires: true})
			f.Retired(all)
			f.Complete(at(3))
		}},
		{"complete up to 3", func(_ *history.History, f *history.Feed) { f.Complete(at(3)); f.Decided("a", v); f.Complete(at(4)) }},
		{"complete up to 3", func(_ *history.History, f *history.Feed) { f.Retired(all); f.Complete(at(3)) }},
		{"not the one decision", func(_ *history.History, f *history.Feed) { f.Decided("a", v); f.Decided("a", nil) }},
		{"nobody proposed", func(_ *history.History, f *history.Feed) { f.Decided("ab", v) }},
		{"not watched", func(_ *history.History, f *history.Feed) { f.Decided("b", v) }},
		{"not decided", func(h *history.History, f *history.Feed) {
			h.Add(history.Request{Slot: "ab", Propose: true, Value: v, Start: at(1), End: at(2)})
			h.Add(history.Request{Slot: "ab", Start: at(9000), End: at(9001), Outcome: history.Undecided})
			f.Decided("ab", v)
		}},
	} {
		h, found := history.New(origin), history.NewFindings()
		for _, slot := range []string{"a", "b"} {
			h.Add(history.Request{Slot: slot, Propose: true, Value: v, Start: at(0), End: at(2), Outcome: history.Won, Answer: v})
		}
		f, breach := h.NewFeed(func(slot string) bool { return strings.HasPrefix(slot, "a") }), ""
		c.feed(h, f)
		if f.Check(found); len(found.Broken()) > 0 {
			breach = found[history.Fed].Earliest[0].What
		}
		if !strings.Contains(breach, c.breach) || (breach == "") != (c.breach == "") {
			t.Errorf("the breach is %q, want %q", breach, c.breach)
		}
	}
}
