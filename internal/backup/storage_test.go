package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
)

// faulty is a bucket whose listings lag, and whose calls may fail.
type faulty struct {
	archive.Archive
	lag     time.Duration
	stored  sync.Map                    // the time of each name
	fails   func(op, name string) error // a Put that fails has stored its file
	waiting atomic.Int32
}

func newFaulty(t *testing.T) (*faulty, Folder) {
	f, _ := memFolder(t)
	return &faulty{Archive: f.Archive, fails: func(string, string) error { return nil }}, f
}

func (b *faulty) Prepare(context.Context) (string, error) { return "bucket", b.fails("prepare", "") }

func (b *faulty) List(ctx context.Context, prefix string) ([]archive.Object, error) {
	all, err := b.Archive.List(ctx, prefix)
	return slices.DeleteFunc(all, func(o archive.Object) bool {
		at, _ := b.stored.LoadOrStore(o.Name, time.Now())
		return time.Since(at.(time.Time)) < b.lag
	}), errors.Join(err, b.fails("list", ""))
}

func (b *faulty) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := b.fails("get", name); err != nil {
		return nil, err
	}
	return b.Archive.Get(ctx, name)
}

func (b *faulty) Put(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := b.Archive.Put(ctx, name, fill); err != nil {
		return err
	}
	return b.fails("put", name)
}

func (b *faulty) Delete(ctx context.Context, name string) error {
	if err := b.fails("delete", name); err != nil {
		return err
	}
	return b.Archive.Delete(ctx, name)
}

// run backs up for a time, and requires that the backup is then sound and current.
func (b *faulty) run(t *testing.T, c tabled, lasts time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	run := c.backup(Folder{Archive: b})
	run.UntilComplete, run.Waiting = false, func(string) { b.waiting.Add(1) }
	must(t, run.Run(ctx))
	if r := c.expectSound(t, Folder{Archive: b.Archive}); time.Since(r.Complete) > 15*time.Second {
		t.Errorf("at %v: %v", time.Now(), r)
	}
}

func (c tabled) expectSound(t *testing.T, f Folder) Report {
	t.Helper()
	r, err := f.Verify(t.Context())
	if err != nil || r.Damage != nil || r.Decisions < len(c.old)+c.decidedBy(r.Complete) {
		t.Fatal(r, err)
	}
	return r
}

var errPassing = archive.PassingError{Err: errors.New("connection refused")}

func TestABackupWaitsOutEachFailureOfItsStorage(t *testing.T) {
	for _, failing := range []string{"prepare", "list", "get", "put"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTabled(2, 9)
			c.start = time.Now()
			b, _ := newFaulty(t)
			var failed sync.Map
			b.fails = func(op, name string) error {
				key, _, _ := strings.Cut(name, dataSuffix)
				if _, again := failed.LoadOrStore(op+key[:min(len(key), 38)], true); op == failing && time.Since(c.start) < 3*time.Minute && (op != "put" || !again) {
					return errPassing
				}
				return nil
			}
			if b.run(t, c, 200*time.Second); b.waiting.Load() == 0 {
				t.Errorf("it has not said that it lags while each %s fails", failing)
			}
		})
	}
}

func TestAJobGivesUpOnAStorageThatHasNeverAnsweredAndAnyBackupOnRefusedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, denied := range []bool{false, true} {
			b, _ := newFaulty(t)
			b.fails = func(string, string) error { return archive.PassingError{Err: io.ErrClosedPipe, Denied: denied} }
			run := newTabled(1, 1).backup(Folder{Archive: b})
			if run.UntilComplete = !denied; !errors.Is(run.Run(t.Context()), io.ErrClosedPipe) {
				t.Error("denied: ", denied)
			}
		}
	})
}

func TestABackupGoesOnThoughListingsLagAndARunHasJustEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(2, 9)
		c.start = time.Now()
		b, _ := newFaulty(t)
		b.lag = 2500 * time.Millisecond
		for range 3 {
			b.run(t, c, 25*time.Second)
		}
	})
}

// aged shows each file as older than keepParts.
type aged struct{ archive.Archive }

func (a aged) List(ctx context.Context, prefix string) ([]archive.Object, error) {
	all, err := a.Archive.List(ctx, prefix)
	for i := range all {
		all[i].Modified = time.Unix(0, 0)
	}
	return all, err
}

func TestABackupGoesOnWhereItMayNotDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(2, 9)
		c.start = time.Now()
		b, _ := newFaulty(t)
		b.Archive = aged{b.Archive}
		refusals := 0
		b.fails = func(op, _ string) error {
			if op != "delete" {
				return nil
			}
			refusals++
			return archive.PassingError{Err: fs.ErrPermission, Denied: true}
		}
		b.run(t, c, 40*time.Second)
		if b.run(t, c, 20*time.Second); refusals == 0 {
			t.Error("nothing was due to be deleted")
		}
	})
}

func TestAFileThatMayNotBeReadIsNotCalledDamaged(t *testing.T) {
	b, f := newFaulty(t)
	ticking{start: time.Now()}.fill(t, f, 1)
	b.fails = func(op, name string) error {
		if op == "get" {
			return &fs.PathError{Op: "open", Path: name, Err: fs.ErrPermission}
		}
		return nil
	}
	if r, err := (Folder{Archive: b}).Verify(t.Context()); !strings.Contains(fmt.Sprint(err), "permission") {
		t.Error(r, err)
	}
}
