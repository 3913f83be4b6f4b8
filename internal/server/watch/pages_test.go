package watch_test

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAPollGoesOnWithoutRepeatsOnceAndOnlyForItsOwnReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int32
		// It has a decision each second, and a cursor that stays at the beginning.
		source := func(ctx context.Context, _ stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				open.Add(1)
				defer open.Add(-1)
				for i := 0; ctx.Err() == nil; i++ {
					decision := stream.Event{Kind: stream.DecisionEvent, Listed: stream.Listed{Slot: strconv.Itoa(i)}}
					if !yield([]stream.Event{decision, {Kind: stream.ProgressEvent, Cursor: "start", Complete: time.Now()}}, nil) {
						return
					}
					time.Sleep(time.Second)
				}
			}
		}
		var pages watch.Pages
		poll := func(reader, cursor, want string) string {
			t.Helper()
			call := &watch.Call{Source: source, Reader: reader, Check: t.Context().Err, Reserve: func(int) error { return nil }}
			call.Cursor, call.Wait = cursor, time.Minute
			var page struct {
				Events []stream.Event
				Cursor string
			}
			w := httptest.NewRecorder()
			err := pages.Serve(t.Context(), w, call)
			if err != nil || json.Unmarshal(w.Body.Bytes(), &page) != nil || len(page.Events) != 1 || page.Events[0].Slot != want {
				t.Errorf("got %s and %v, want the slot %s", w.Body, err, want)
			}
			return page.Cursor
		}
		first := poll("alice", "", "0")
		poll("bob", first, "0")
		second := poll("alice", first, "1")
		poll("alice", first, "0")
		time.Sleep(time.Minute)
		poll("alice", second, "0")
		if time.Sleep(time.Minute); open.Load() != 0 {
			t.Errorf("%d feeds that nobody polls are still open", open.Load())
		}
	})
}

func TestFeedsBetweenPollsCountTheEventsThatComeMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Int64
		large := []stream.Event{{Kind: stream.DecisionEvent, Listed: stream.Listed{Value: make([]byte, 256<<10)}}}
		source := func(context.Context, stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				more := yield([]stream.Event{{Kind: stream.DecisionEvent}, {Kind: stream.ProgressEvent, Cursor: "start", Complete: time.Now()}}, nil)
				for time.Sleep(time.Second); more; more = yield(large, nil) {
					held.Add(256 << 10)
					defer held.Add(-256 << 10)
				}
			}
		}
		var pages watch.Pages
		for range 1000 {
			call := &watch.Call{Source: source, Check: t.Context().Err, Reserve: func(int) error { return nil }}
			if err := pages.Serve(t.Context(), httptest.NewRecorder(), call); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(2 * time.Second); held.Load() == 0 || held.Load() > 128<<20 {
			t.Errorf("the feeds hold %d MiB between their polls", held.Load()>>20)
		}
		time.Sleep(time.Minute)
	})
}

// Until a client has a cursor, each repeat of its request means a later "now".
func TestTheFirstPageFromNowComesWithTheFirstCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := func(ctx context.Context, _ stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				yield([]stream.Event{{Kind: stream.ProgressEvent, Cursor: "now"}}, nil)
				<-ctx.Done()
			}
		}
		var pages watch.Pages
		for cursor, want := range map[string]time.Duration{"": 0, "now": time.Minute} {
			call := &watch.Call{Source: source, Check: t.Context().Err, Reserve: func(int) error { return nil }}
			call.FromNow, call.Cursor, call.Wait = true, cursor, time.Minute
			w, began := httptest.NewRecorder(), time.Now()
			if err := pages.Serve(t.Context(), w, call); err != nil || time.Since(began) != want || !strings.Contains(w.Body.String(), `"cursor":"now.`) {
				t.Errorf("with the cursor %q, got %s and %v after %v", cursor, w.Body, err, time.Since(began))
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestAFirstPageMovesTheCursorIfThatIsSlowOrMemoryIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := []stream.Event{{Kind: stream.DecisionEvent, Listed: stream.Listed{Value: []byte(strings.Repeat(".", 64<<10))}}}
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			source := func(context.Context, stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
				return func(yield func([]stream.Event, error) bool) {
					more := yield(large, nil)
					time.Sleep(delay)
					for more = more && yield([]stream.Event{{Kind: stream.ProgressEvent, Cursor: "later"}}, nil); more; {
						more = yield(large, nil)
					}
				}
			}
			held := 0
			call := &watch.Call{Source: source, Check: t.Context().Err, Reserve: func(bytes int) error {
				if held += bytes; held > 1<<20 {
					return errors.New("no room")
				}
				return nil
			}}
			call.Cursor = "start"
			w := httptest.NewRecorder()
			if err := new(watch.Pages).Serve(t.Context(), w, call); err != nil || !strings.Contains(w.Body.String(), `"cursor":"later.`) {
				t.Errorf("a cursor that moves after %v is not in the page; the error is %v", delay, err)
			}
		}
		time.Sleep(time.Minute)
	})
}

// Each new feed repeats its retirements, and a client whose pages ended for that alone would never hear "complete".
func TestAFirstPageUsesItsWaitToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := func(context.Context, stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				for i := range 4 {
					progress := stream.Event{Kind: stream.ProgressEvent, Cursor: strconv.Itoa(i)}
					if i == 3 {
						progress.Complete = time.Now()
					}
					if !yield([]stream.Event{{Kind: stream.RetiredEvent, Retired: new(stream.Span)}, progress}, nil) {
						return
					}
					time.Sleep(time.Second)
				}
			}
		}
		call := &watch.Call{Source: source, Check: t.Context().Err, Reserve: func(int) error { return nil }}
		call.Wait = 5 * time.Second
		w := httptest.NewRecorder()
		if err := new(watch.Pages).Serve(t.Context(), w, call); err != nil || !strings.Contains(w.Body.String(), `"complete"`) {
			t.Errorf("got %s and %v", w.Body, err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAnotherNodeLearnsWhenAReaderOfPagesBeganToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var page struct{ Cursor string }
		ask := func(complete time.Time) (began time.Time) {
			call := &watch.Call{Check: t.Context().Err, Reserve: func(int) error { return nil }}
			call.Cursor, call.Source = page.Cursor, func(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
				return func(yield func([]stream.Event, error) bool) {
					began = q.Began
					yield([]stream.Event{{Kind: stream.ProgressEvent, Cursor: q.Cursor + "x", Complete: complete}}, nil)
					<-ctx.Done()
				}
			}
			w := httptest.NewRecorder()
			if err := errors.Join(new(watch.Pages).Serve(t.Context(), w, call), json.Unmarshal(w.Body.Bytes(), &page)); err != nil {
				t.Fatal(err)
			}
			return began
		}
		if first := ask(time.Time{}); !ask(time.Time{}).Equal(first) || !ask(first).Equal(first) || first.IsZero() {
			t.Error("the next pages do not go on from the first")
		}
		if now := time.Now(); !ask(time.Time{}).Equal(now) {
			t.Error("after a complete page, an old time would pass for caught up")
		}
		time.Sleep(time.Hour)
		if now := time.Now(); !ask(time.Time{}).Equal(now) {
			t.Error("after an hour, an old time would pass for caught up")
		}
		time.Sleep(time.Minute)
	})
}
