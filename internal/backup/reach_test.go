package backup

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestABackupIsNotCompleteBeforeEveryGroupHasSaidWhatItHasRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, step := ticking{start: time.Now()}, stream.Span{Span: seal.Dated("r/", uint64(time.Now().UnixMilli()))}
		f, _ := memFolder(t)
		b := Backup{Folder: f, Source: old.source(), UntilComplete: true, Saved: func(time.Time, int) {}, Waiting: func(string) {}}
		b.Watch = func(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				if yield([]stream.Event{{Kind: stream.RetiredEvent, Retired: &step}}, nil) {
					old.watch(ctx, q)(yield)
				}
			}
		}
		b.Reach = func(context.Context, stream.Span) ([]Reach, error) {
			if time.Since(old.start) < 6*time.Second {
				return nil, errors.New("the group is frozen")
			}
			return reachOf(step, [][]stream.Span{{step}}), nil
		}
		must(t, b.Run(t.Context()))
		if !join(old.expectWhole(t, f).sound).retiredNames()("r/1999/03/01HR7") {
			t.Error("a restore would bring a deleted decision back")
		}
	})
}

func TestAStepThatTheLastReleaseRecordedHoldsUntilItsGroupIsHeard(t *testing.T) {
	step := stream.Span{Span: seal.Dated("r/", 1_800_000_000_000)}
	old := segment{header: header{Retired: []stream.Span{step}}}
	silence := segment{header: header{Retired: old.Retired, Reach: []Reach{{Span: step}}}}
	answer := segment{header: header{Reach: []Reach{{step, []byte{1}, true}}}}
	merged := segment{header: join([]segment{old, silence})}
	retired := func(folder ...segment) bool { return join(folder).retiredNames()("r/1999/03/01HR7") }
	if !retired(old) || !retired(old, silence) || !retired(merged) {
		t.Error("a restore would bring a deleted decision back")
	}
	if retired(merged, answer) || retired(silence) {
		t.Error("a restore would drop a decision that was kept")
	}
}

func TestAReceiptThatIsAheadOfTheFeedDropsNoDecision(t *testing.T) {
	if (header{Ordered: []stream.Span{{Span: seal.Prefix("r/")}}}).retiredNames()("r/1") {
		t.Error("a restore would leave a decided slot open")
	}
}
