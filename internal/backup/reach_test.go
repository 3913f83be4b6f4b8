package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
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

func TestAStepThatTheLastReleaseRecordedIsInDoubtUntilItsGroupIsHeard(t *testing.T) {
	step := stream.Span{Span: seal.Dated("r/", 1_800_000_000_000)}
	old := segment{header: header{additions: additions{Retired: []stream.Span{step}}}}
	silence := segment{header: header{additions: additions{Retired: old.Retired, Reach: []Reach{{Span: step}}}}}
	answer := segment{header: header{additions: additions{Reach: []Reach{{step, []byte{1}, true}}}}}
	merged := segment{header: join([]segment{old, silence})}
	inDoubt := func(folder ...segment) bool {
		const name = "r/1999/03/01HR7"
		if join(folder).retiredNames()(name) {
			t.Error("a restore would drop a decision that may have been kept")
		}
		doubts := join(folder).doubts()
		return doubts != nil && doubts(name) != nil
	}
	if !inDoubt(old) || !inDoubt(old, silence) || !inDoubt(merged) {
		t.Error("a restore would bring a deleted decision back")
	}
	if inDoubt(merged, answer) || inDoubt(silence) {
		t.Error("a restore would ask about a decision that was kept")
	}
}

// The first header is all that release 0.2.0 records of a step, however few groups it has reached.
func TestARestoreAsksAboutTheNamesThatAHalfDoneStepMayHaveKept(t *testing.T) {
	t.Parallel()
	step := []stream.Span{{Span: seal.Dated("r/", 1_700_000_000_000)}}
	for _, h := range []header{{additions: additions{Retired: step}}, {additions: additions{Retired: step, Sealed: prefixes("r"), Reach: []Reach{{step[0], []byte{1}, true}}}}} {
		for choice, want := range map[admin.UndatedNames]string{admin.KeepUndated: "1=v r/1999/03/01HR7=v", admin.RetireUndated: "1=v"} {
			c := startTarget(t)
			f, _ := memFolder(t)
			w := ticking{start: time.Now()}.fill(t, f, 1)
			h.Decisions, h.place = 2, w.latest().place
			must(t, w.append(t.Context(), h, []byte(`{"slot":"r/1999/03/01/7","value":"v","key":"k"}`+"\n"+`{"slot":"r/1999/03/01HR7","value":"v","key":"k"}`+"\n")))
			if _, err := c.restore(f, false); !strings.Contains(fmt.Sprint(err), "--undated-names") || c.progress != nil {
				t.Errorf("without a choice it loads %v: %v", c.progress, err)
			}
			c.undated = choice
			_, err := c.restore(f, false)
			if must(t, err); h.Sealed != nil {
				want += " sealed:r"
			} else if choice == admin.KeepUndated {
				want += " sealed:r/"
			}
			c.expect(want)
		}
	}
}

func TestAReceiptThatIsAheadOfTheFeedDropsNoDecision(t *testing.T) {
	if (header{additions: additions{Ordered: []stream.Span{{Span: seal.Prefix("r/")}}}}).retiredNames()("r/1") {
		t.Error("a restore would leave a decided slot open")
	}
}

func TestARunDoesNotKeepUndatedNamesWhoseRetirementIsUnderWay(t *testing.T) {
	step := stream.Span{Span: seal.Dated("r/", 1_700_000_000_000)}
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{additions: additions{Retired: []stream.Span{step}}, Decisions: 1, place: w.latest().place}, []byte(`{"slot":"r/1999/03/01HR7","value":"v","key":"k"}`+"\n")))
	report, err := f.Verify(t.Context())
	must(t, err)
	for _, retire := range []bool{false, true} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(access.ClusterHeader, "c")
			_ = json.NewEncoder(w).Encode(retention.Contents{UnderWay: []retention.Pending{{Order: retention.Order{Span: step, Retire: retire}}}})
		}))
		defer node.Close()
		r := Restore{Folder: f, Undated: admin.KeepUndated, Cluster: &admin.Client{Addresses: []string{node.Listener.Addr().String()}, Cluster: "c", Timeout: time.Minute}}
		if kept, err := r.checkKept(t.Context(), report); !kept || retire != strings.Contains(fmt.Sprint(err), "restore into a new cluster") {
			t.Errorf("beside an order whose retire is %t, it says %t, %v", retire, kept, err)
		}
	}
}

func TestARunAfterOneThatLeftOutUndatedNamesLoadsThemOrFails(t *testing.T) {
	t.Parallel()
	step := stream.Span{Span: seal.Dated("r/", 1_700_000_000_000)}
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{additions: additions{Retired: []stream.Span{step}}, Decisions: 1, place: w.latest().place}, []byte(`{"slot":"r/1999/03/01HR7","value":"v","key":"k"}`+"\n")))
	finished, stopped := startTarget(t), startTarget(t)
	finished.undated = admin.RetireUndated
	state, err := finished.restore(f, false)
	must(t, err)
	finished.undated = admin.KeepUndated
	if _, err := finished.restore(f, false); !strings.Contains(fmt.Sprint(err), "restore into a new cluster") {
		t.Errorf("it cannot keep them, and says %v", err)
	}

	// The same first run has stopped before its last note, and the backup has since heard that the group kept the name.
	stopped.decide("1", "v")
	_, err = stopped.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreLoading, Source: state.Source, Loaded: state.Loaded})
	must(t, err)
	must(t, w.append(t.Context(), header{additions: additions{Reach: []Reach{{step, []byte{1}, true}}}, place: w.latest().place}, nil))
	_, err = stopped.restore(f, false)
	must(t, err)
	stopped.expect("1=v r/1999/03/01HR7=v sealed:r/")
}
