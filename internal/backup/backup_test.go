package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const dir = "/backup"

// onDisk is an archive whose files a test can reach.
type onDisk struct {
	archive.Archive
	fs vfs.FS
}

func on(disk vfs.FS) Folder { return Folder{Archive: onDisk{archive.InFolder(disk, dir), disk}} }

func (f Folder) disk() vfs.FS { return f.Archive.(onDisk).fs }

func (f Folder) path(name string) string { return dir + "/" + name }

func memFolder(t *testing.T) (Folder, *pebblefs.Mem) {
	disk := pebblefs.NewCrashableMem()
	must(t, disk.MkdirAll("/backup", 0o700))
	return on(disk), disk
}

// ticking is a cluster that decides slot N at N times tick after its start. Its feed is so much behind.
type ticking struct {
	start  time.Time
	behind time.Duration
	books  func() admin.Books

	clockAhead time.Duration
}

const tick = 250 * time.Millisecond

func (c ticking) decidedBy(t time.Time) int { return int(max(t.Sub(c.start), 0) / tick) }

func (c ticking) watch(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
	return func(yield func([]stream.Event, error) bool) {
		given, _ := strconv.Atoi(q.Cursor)
		for began := time.Now(); ctx.Err() == nil; time.Sleep(400 * time.Millisecond) {
			reached := time.Now().Add(-c.behind)
			for ; given < c.decidedBy(reached); given++ {
				d := stream.Listed{Slot: fmt.Sprint(given + 1), Value: []byte("v"), Key: "k", At: reached}
				if !yield([]stream.Event{{Kind: stream.DecisionEvent, Listed: d}}, nil) {
					return
				}
			}
			if !reached.After(began) {
				reached = time.Time{}
			} else {
				reached = reached.Add(c.clockAhead)
			}
			if !yield([]stream.Event{{Kind: stream.ProgressEvent, Cursor: fmt.Sprint(given), Complete: reached}}, nil) {
				return
			}
		}
		yield(nil, ctx.Err())
	}
}

func (c ticking) source() Source {
	return Source{Cluster: "old", Watch: c.watch, Books: func(context.Context) (admin.Books, error) {
		if c.books == nil {
			return admin.Books{}, nil
		}
		return c.books(), nil
	}}
}

func (c ticking) backUp(t *testing.T, f Folder, lasts time.Duration, saved func(time.Time)) error {
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	return Backup{Folder: f, Source: c.source(), Saved: func(complete time.Time, _ int) { saved(complete) }}.Run(ctx)
}

// expectWhole checks that a folder is sound, and has every slot from before the time that it states.
func (c ticking) expectWhole(t *testing.T, f Folder) Report {
	t.Helper()
	r, err := f.Verify(t.Context())
	var text bytes.Buffer
	for _, s := range r.sound {
		err = errors.Join(err, f.unpack(t.Context(), s, &text))
	}
	if err != nil || r.Damage != nil || bytes.Count(text.Bytes(), []byte("\n")) != r.Decisions {
		t.Errorf("%v: %v", err, r)
	}
	for slot := range c.decidedBy(r.Complete) {
		if !bytes.Contains(text.Bytes(), fmt.Appendf(nil, `{"slot":"%d",`, slot+1)) {
			t.Errorf("slot %d is missing: %v", slot+1, r)
		}
	}
	return r
}

func TestABackupGoesOnAfterALossOfPowerAtAnyOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now()}
		_, disk := memFolder(t)
		for lostAt := range int64(45) {
			var operations, told atomic.Int64
			var left *pebblefs.Mem
			var owed time.Time
			dying := pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && operations.Add(1) == lostAt%15+1 {
					owed = time.UnixMilli(told.Load())
					left = disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: int(lostAt / 15 * 50), RNG: rand.New(rand.NewPCG(1, uint64(lostAt)))})
				}
				return nil
			}))
			must(t, c.backUp(t, on(dying), 3500*time.Millisecond, func(complete time.Time) { told.Store(complete.UnixMilli()) }))
			disk = left
			must(t, disk.MkdirAll(dir, 0o700)) // as Lock does
			if r := c.expectWhole(t, on(disk)); c.decidedBy(r.Complete) < c.decidedBy(owed) {
				t.Fatalf("it had reported %v, and is left with: %v", owed, r)
			}
		}
	})
}

func TestAFullDiskIsNamedAndNothingIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now()}
		f, disk := memFolder(t)
		var writes atomic.Int64
		fullOnce := pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && writes.Add(1) == 3 {
				time.Sleep(time.Second) // the feed goes on meanwhile
				return syscall.ENOSPC
			}
			return nil
		}))
		if err := c.backUp(t, on(fullOnce), time.Minute, func(time.Time) {}); !strings.Contains(fmt.Sprint(err), "is full") {
			t.Fatal(err)
		}
		must(t, c.backUp(t, f, 3*time.Second, func(time.Time) {}))
		if r := c.expectWhole(t, f); time.Since(r.Complete) > 2*time.Second {
			t.Error("it has not caught up: ", r)
		}
	})
}

func TestASealIsRecordedOnlyAfterAllThatWasDecidedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealedAt := time.Now().Add(7 * time.Second)
		c := ticking{start: time.Now(), behind: 5 * time.Second, books: sealing(sealedAt, sealedAt)}
		f, _ := memFolder(t)
		sealed := false
		must(t, c.backUp(t, f, 20*time.Second, func(time.Time) {
			r := c.expectWhole(t, f)
			if sealed = len(join(r.sound).Sealed) > 0; sealed && r.Complete.Before(sealedAt) || !sealed && r.Books.After(sealedAt) {
				t.Errorf("the seal is of %v, and is there: %v. %v", sealedAt, sealed, r)
			}
		}))
		if !sealed {
			t.Error("the seal was never recorded")
		}
	})
}

// fill appends segments that each have the next slot of c.
func (c ticking) fill(t *testing.T, f Folder, segments int) *writer {
	w, err := openWriter(t.Context(), f, "old", archive.Keys{})
	for range segments {
		must(t, err)
		slot := w.latest().last + 1
		err = w.append(t.Context(), header{Decisions: 1, place: place{Complete: c.start.Add(time.Duration(slot) * tick)}}, fmt.Appendf(nil, `{"slot":"%d","value":"v","key":"k"}`+"\n", slot))
	}
	must(t, err)
	return w
}

func TestAMergeLosesNothingAtAnyMomentAndLeavesItsPartsToACopyUnderWay(t *testing.T) {
	c := ticking{start: time.Now()}
	f, disk := memFolder(t)
	w := c.fill(t, f, 35)
	w.Folder = on(pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			left := disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))})
			if r := c.expectWhole(t, on(left)); r.Decisions != 35 {
				t.Error(op, r)
			}
		}
		return nil
	})))
	must(t, w.merge(t.Context(), t.Context()))
	for _, step := range []struct {
		later time.Duration
		files int
	}{{0, 36}, {keepParts + time.Second, 4}} {
		must(t, w.prune(t.Context(), time.Now().Add(step.later-keepParts)))
		if all, _ := f.list(t.Context()); len(all) != step.files || c.expectWhole(t, f).Segments != 4 {
			t.Errorf("%v later there are %d files, want %d", step.later, len(all), step.files)
		}
	}
}

func TestFewSegmentsAreSmallAndNoByteIsWrittenOften(t *testing.T) {
	const seconds = 2 * 86400
	for name, sizeAt := range map[string]func(second uint64) int64{
		"idle":        func(uint64) int64 { return 300 },
		"1,000/s":     func(uint64) int64 { return 60e3 },
		"daily peaks": func(second uint64) int64 { return 300 + 6e6*int64(second%86400/82800) },
	} {
		var chain []segment
		var given, written int64
		fullOnes := 0
		for second := range uint64(seconds) {
			chain, given = append(chain, segment{first: second, last: second, size: sizeAt(second)}), given+sizeAt(second)
			for second%100 == 99 {
				from, to := nextMerge(chain)
				if from == to {
					break
				}
				merged := segment{first: chain[from].first, last: chain[to-1].last}
				for i := from; i < to; i++ {
					merged.size += chain[i].size
				}
				if chain, written = slices.Replace(chain, from, to, merged), written+merged.size; merged.size >= fullBytes {
					fullOnes++
				}
			}
		}
		if len(chain)-fullOnes > 4*32 || written > 4*given {
			t.Errorf("%s: %d segments, %d full; merges wrote each byte %d times", name, len(chain), fullOnes, written/given)
		}
	}
}

func rewrite(t *testing.T, from, to Folder, name string, change func([]byte) []byte) {
	in, err := from.disk().Open(from.path(name))
	must(t, err)
	content, err := io.ReadAll(in)
	must(t, errors.Join(err, in.Close()))
	out, err := to.disk().Create(to.path(name))
	must(t, err)
	_, err = out.Write(change(content))
	must(t, errors.Join(err, out.Close()))
}

func TestDamageIsReportedAndEndsTheStatedTime(t *testing.T) {
	c := ticking{start: time.Now()}
	changing := func(change func([]byte) []byte) func(Folder, string) {
		return func(f Folder, name string) { rewrite(t, f, f, name, change) }
	}
	remove := func(f Folder, name string) { must(t, f.disk().Remove(f.path(name))) }
	for name, damage := range map[string]func(Folder, string){
		"missing":     remove,
		"empty":       changing(func([]byte) []byte { return nil }),
		"cut":         changing(func(b []byte) []byte { return b[:len(b)-1] }),
		"header only": changing(func(b []byte) []byte { return b[:bytes.LastIndex(b, b[:8])] }),
		"longer":      changing(func(b []byte) []byte { return append(b, 0) }),
		"in header":   changing(func(b []byte) []byte { b[30]++; return b }),
		"in body":     changing(func(b []byte) []byte { b[len(b)-20]++; return b }),
		"of another backup": func(f Folder, name string) {
			other, _ := memFolder(t)
			remove(f, name)
			rewrite(t, other, f, c.fill(t, other, 3).chain[2].name(), slices.Clone)
		},
	} {
		f, _ := memFolder(t)
		damage(f, c.fill(t, f, 5).chain[2].name())
		r, err := f.Verify(t.Context())
		if must(t, err); r.Damage == nil || c.decidedBy(r.Complete) != 2 || r.Segments < 4 {
			t.Errorf("%s: %v", name, r)
		}
		if _, err := openWriter(t.Context(), f, "old", archive.Keys{}); !strings.Contains(fmt.Sprint(err), "is damaged") {
			t.Errorf("%s: a backup says %v", name, err)
		}
	}
}

func TestAMergeDoesNotGiveDamageANewChecksum(t *testing.T) {
	f, _ := memFolder(t)
	w := ticking{}.fill(t, f, 32)
	rewrite(t, f, f, w.chain[7].name(), func(b []byte) []byte { b[len(b)-20]++; return b })
	if err := w.merge(t.Context(), t.Context()); !errors.Is(err, errChecksum) {
		t.Error(err)
	}
}

func TestANodeWhoseClockIsAheadDoesNotMakeABackupClaimTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now(), clockAhead: time.Minute}
		f, _ := memFolder(t)
		must(t, c.backUp(t, f, 5*time.Second, func(time.Time) {}))
		if r := c.expectWhole(t, f); time.Since(r.Complete) > 2*time.Second {
			t.Errorf("at %v: %v", time.Now(), r)
		}
	})
}

func TestANodesClockDoesNotMakeABackupClaimTheFeedsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now(), behind: 2 * time.Second, clockAhead: time.Minute}
		f, _ := memFolder(t)
		must(t, c.backUp(t, f, 10*time.Second, func(time.Time) {}))
		r, err := f.Verify(t.Context())
		must(t, err)
		if missing := c.decidedBy(r.Complete) - r.Decisions; missing > int(c.behind/tick) {
			t.Errorf("%d decisions are missing, which is more than the delay explains: %v", missing, r)
		} else if missing > 0 {
			t.Errorf("the backup lacks %d decisions from before the time that it states", missing)
		}
	})
}

func TestABackupKeepsItsOwnTimeAcrossNodesWhoseClocksDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, watches := ticking{start: time.Now(), clockAhead: -time.Hour}, 0
		watch := func(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
			return func(yield func([]stream.Event, error) bool) {
				if watches++; watches == 1 { // this node fails after 5 s, and the next takes 20 s to answer
					for events, err := range c.watch(ctx, q) {
						if !yield(events, err) {
							return
						} else if time.Since(c.start) > 5*time.Second {
							break
						}
					}
					if !yield([]stream.Event{{Kind: stream.ProgressEvent}}, nil) {
						return
					}
					time.Sleep(20 * time.Second)
				}
				ticking{start: c.start, clockAhead: time.Hour}.watch(ctx, q)(yield)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		f, _ := memFolder(t)
		source := Source{Cluster: "old", Watch: watch, Books: c.source().Books}
		must(t, Backup{Folder: f, Source: source, Saved: func(time.Time, int) { c.expectWhole(t, f) }}.Run(ctx))
		if r := c.expectWhole(t, f); time.Since(r.Complete) > 2*time.Second {
			t.Errorf("at %v: %v", time.Now(), r)
		}
	})
}
