package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
)

func halve(b []byte) []byte { return b[:len(b)/2] }

func TestTheSoundPartsOfADamagedSegmentAreRestored(t *testing.T) {
	t.Parallel()
	old, c := ticking{start: time.Now()}, startTarget(t)
	f, _ := memFolder(t)
	w := old.fill(t, f, 32)
	parts := w.segments()
	must(t, w.merge(t.Context(), t.Context()))
	rewrite(t, f, f, w.chain[0].name(), halve)

	must(t, f.disk().Rename(f.path(parts[31].name()), "/aside"))
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrDamaged)
	if state, err := c.restore(f, true); err != nil || state.Complete != Stamp(parts[30].Complete) || slices.Max(c.progress) != 31 {
		t.Fatal("without the last part: ", state, c.progress, err)
	}

	must(t, f.disk().Rename("/aside", f.path(parts[31].name())))
	if state, err := c.restore(f, false); err != nil || state.Complete != Stamp(parts[31].Complete) {
		t.Error("with all parts: ", state, err)
	}
	if page, err := c.Export(t.Context(), 0, "", ""); err != nil || len(page.Decisions) != 32 {
		t.Errorf("the cluster holds %d decisions: %v", len(page.Decisions), err)
	}
}

func TestAnotherBackupsSegmentsAreNoPartsOfAMergedOne(t *testing.T) {
	for cluster, decisions := range map[string]int{"new": 33, "old": 34} {
		f, _ := memFolder(t)
		w := ticking{start: time.Now()}.fill(t, f, 33)
		must(t, w.merge(t.Context(), t.Context()))
		other, _ := memFolder(t)
		second, err := openWriter(t.Context(), other, cluster, archive.Keys{})
		must(t, err)
		for range 2 {
			must(t, second.append(t.Context(), header{Decisions: 1}, []byte(`{"slot":"later","value":"v","key":"k"}`+"\n")))
		}
		stray := second.chain[1].name()
		rewrite(t, other, f, stray, slices.Clone)

		r, err := f.Verify(t.Context())
		if must(t, err); len(r.Damage) != 1 || !strings.Contains(r.Damage[0], stray) || r.Decisions != decisions || !r.Complete.Equal(w.latest().Complete) {
			t.Errorf("beside a segment of cluster %s: %v", cluster, r)
		}
		must(t, w.prune(t.Context(), time.Now().Add(time.Hour)))
		if all, _ := f.list(t.Context()); len(all) != 3 || all[1].name() != stray {
			t.Errorf("pruning beside a segment of cluster %s leaves %d files", cluster, len(all))
		}
	}
}

func TestARunningBackupStatesNoLaterTimeOnceItsFolderIsDamaged(t *testing.T) {
	for name, damage := range map[string]func(f Folder, first string){
		"deleted": func(f Folder, first string) { must(t, f.disk().Remove(f.path(first))) },
		"cut":     func(f Folder, first string) { rewrite(t, f, f, first, halve) },
		"changed": func(f Folder, first string) {
			rewrite(t, f, f, first, func(b []byte) []byte { b[len(b)-20]++; return b })
		},
		"in a new folder": func(f Folder, _ string) { must(t, errors.Join(f.disk().RemoveAll(dir), f.disk().MkdirAll(dir, 0o700))) },
		"beside another backup": func(f Folder, _ string) {
			other, _ := memFolder(t)
			rewrite(t, other, f, ticking{}.fill(t, other, 1).chain[0].name(), slices.Clone)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := memFolder(t)
			stated := 0
			err := ticking{start: time.Now()}.backUp(t, f, 20*time.Second, func(time.Time) {
				if stated++; stated == 4 {
					all, _ := f.list(t.Context())
					damage(f, all[0].name())
				}
			})
			if !errors.Is(err, ErrDamaged) || stated != 4 {
				t.Errorf("%s: it stated %d more times, and returned %v", name, stated-4, err)
			}
		})
	}
}

func TestVerifyPassesOnlyLinesThatARestoreWouldLoad(t *testing.T) {
	const line = `{"slot":"s","value":"v","key":"k"}` + "\n"
	for _, lines := range []string{strings.Replace(line, `"k"`, `""`, 1), line + line} {
		f, _ := memFolder(t)
		must(t, ticking{}.fill(t, f, 1).append(t.Context(), header{Decisions: 1}, []byte(lines)))
		if r, err := f.Verify(t.Context()); err != nil || r.Damage == nil {
			t.Errorf("with %s: %v, %v", lines, r, err)
		}
	}
}

func TestTheLongestKeysOfEarlierReleasesAreRestored(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w, key := ticking{start: time.Now()}.fill(t, f, 1), strings.Repeat("k", 190)
	lines := fmt.Appendf(nil, `{"slot":"2","value":"v","key":"kk%s"}`+"\n"+`{"slot":"3","value":"v","owner":"a","key":%[1]q,"joined":true}`+"\n", key)
	must(t, w.append(t.Context(), header{Decisions: 2, place: w.latest().place}, lines))
	_, err := c.restore(f, false)
	must(t, err)
	c.expect("1=v 2=v 3=v")
}

func TestTheStatusShowsASegmentThatWasCut(t *testing.T) {
	for i := range 2 { // a merged one, and a plain one
		f, _ := memFolder(t)
		w := ticking{start: time.Now()}.fill(t, f, 33)
		must(t, w.merge(t.Context(), t.Context()))
		rewrite(t, f, f, w.chain[i].name(), func(b []byte) []byte { return b[:len(b)-1] })
		if r, err := f.Status(t.Context()); err != nil || len(r.Damage) != 1 {
			t.Error(r, err)
		}
	}
}
