package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// sealing returns the books of a cluster with one seal, which is under way between two times.
func sealing(from, until time.Time) func() admin.Books {
	return ordering(retention.Order{Span: prefixes("2")[0]}, from, until)
}

func ordering(order retention.Order, from, until time.Time) func() admin.Books {
	return func() (b admin.Books) {
		if !time.Now().Before(until) {
			b.Receipts = []retention.Receipt{{Order: order}}
		} else if !time.Now().Before(from) {
			b.UnderWay = []retention.Pending{{Order: order}}
		}
		return b
	}
}

func TestABackupIsNotCompleteWithoutASealThatWasUnderWayAtItsStart(t *testing.T) {
	expectWaitForOrder(t, retention.Order{Span: prefixes("2")[0]})
}

// expectWaitForOrder backs up a cluster in which a seal is under way for the first seconds.
func expectWaitForOrder(t *testing.T, order retention.Order) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now(), books: ordering(order, time.Now(), time.Now().Add(9*time.Second))}
		f, _ := memFolder(t)
		must(t, Backup{Folder: f, Source: c.source(), UntilComplete: true, Saved: func(time.Time, int) {}, Waiting: func(string) {}}.Run(t.Context()))
		if r := c.expectWhole(t, f); len(join(r.sound).Sealed) != 1 {
			t.Error("it lacks the seal: ", r)
		}
	})
}

func TestABackupIsNotCompleteWithoutTheSealOfAStepThatWasCutShort(t *testing.T) {
	expectWaitForSeal(t, admin.Books{Steps: prefixes("2")})
}

func TestABackupIsNotCompleteWithoutTheSealOfARuleThatHasNoPrefix(t *testing.T) {
	order := retention.Order{Span: stream.Span{Span: seal.Span{Kind: seal.KindStrictDated, Watermark: 1000}}}
	expectWaitForOrder(t, order)
}

func TestABackupIsNotCompleteBeforeEveryGroupHasNamedItsSteps(t *testing.T) {
	expectWaitForSeal(t, admin.Books{Unheard: []uint32{1}})
}

// expectWaitForSeal backs up a cluster whose books have a seal only after some seconds.
func expectWaitForSeal(t *testing.T, first admin.Books) {
	synctest.Test(t, func(t *testing.T) {
		ordered := time.Now().Add(7 * time.Second)
		later := sealing(ordered, ordered.Add(3*time.Second))
		c := ticking{start: time.Now(), books: func() admin.Books {
			if time.Now().Before(ordered) {
				return first
			}
			return later()
		}}
		f, _ := memFolder(t)
		must(t, Backup{Folder: f, Source: c.source(), UntilComplete: true, Saved: func(time.Time, int) {}, Waiting: func(string) {}}.Run(t.Context()))
		if r := c.expectWhole(t, f); len(join(r.sound).Sealed) != 1 {
			t.Error("it lacks the seal: ", r)
		}
	})
}

func TestTheTimeOfTheSealsStandsStillWhileOneIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, until := time.Now().Add(5*time.Second), time.Now().Add(13*time.Second)
		c := ticking{start: time.Now(), books: sealing(from, until)}
		f, _ := memFolder(t)
		must(t, c.backUp(t, f, 20*time.Second, func(time.Time) {
			r := c.expectWhole(t, f)
			if sealed := len(join(r.sound).Sealed) > 0; sealed && r.Complete.Before(until) || !sealed && r.Books.After(from) {
				t.Errorf("the seal is there: %v. %v", sealed, r)
			}
		}))
		if r := c.expectWhole(t, f); r.Books.Before(until) {
			t.Error("the time has not gone on: ", r)
		}
	})
}

func TestDecisionsAreBackedUpWhileTheBooksGiveNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now(), books: func() admin.Books { time.Sleep(time.Minute); return admin.Books{} }}
		f, _ := memFolder(t)
		must(t, c.backUp(t, f, 5*time.Second, func(time.Time) {}))
		if r := c.expectWhole(t, f); r.Decisions == 0 || !r.Books.IsZero() {
			t.Error(r)
		}
	})
}

func TestTheStatedTimeIsTrueAfterASuspensionOrAStepOfTheClock(t *testing.T) {
	noon, nodes := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC), time.Date(2031, 5, 5, 5, 5, 5, 0, time.UTC)
	// An event of 12:00:02 is read once the wall clock has gained so much on the monotonic one.
	for gain, latest := range map[time.Duration]time.Time{0: noon, time.Hour: noon, -time.Hour: noon.Add(-time.Hour)} {
		c := feedClock{began: instant{wall: noon}}
		c.local(c.began, nodes)
		const passed = 2 * time.Second
		now := instant{noon.Add(passed + gain), passed}
		if early := latest.Add(passed).Sub(c.local(now, nodes.Add(passed))); early < 0 || early > time.Second {
			t.Errorf("after a gain of %v, the stated time is %v early", gain, early)
		}
		if stale := c.stale(now, time.Time{}); stale != (gain > 0) {
			t.Errorf("after a gain of %v, it watches again: %v", gain, stale)
		}
	}
}
