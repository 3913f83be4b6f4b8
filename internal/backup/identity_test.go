package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func namesIn(t *testing.T, f Folder) (names []string) {
	listed, err := f.List(t.Context(), "")
	must(t, err)
	for _, o := range listed {
		names = append(names, o.Name)
	}
	return names
}

// mirror is the manual's rsync, which skips a name that the copy has.
func mirror(t *testing.T, near, far Folder) {
	has, wanted := namesIn(t, far), namesIn(t, near)
	for _, name := range wanted {
		if !slices.Contains(has, name) {
			rewrite(t, near, far, name, slices.Clone)
		}
	}
	for _, name := range has {
		if !slices.Contains(wanted, name) {
			must(t, far.Delete(t.Context(), name))
		}
	}
}

func TestACopyThatSkipsKnownNamesFollowsANewBackupAndOneThatHasLostItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(2, 9)
		far, _ := memFolder(t)
		mirror(t, c.backedUp(t), far)
		near := c.backedUp(t)
		mirror(t, near, far)
		r := c.expectSound(t, far)

		must(t, near.Delete(t.Context(), r.sound[len(r.sound)-1].name()))
		for range 2 {
			must(t, c.backup(near).Run(t.Context()))
		}
		mirror(t, near, far)
		c.expectSound(t, far)
	})
}

func TestNoTableIsReadAnewOnceTheBackupHasStatedATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(2, 9)
		f := c.backedUp(t)
		set := c.expectSound(t, f).sound[0].Tables
		must(t, f.Delete(t.Context(), set.indexName(1)))
		second := c.backup(f)
		second.Share = Share{1, 2}
		if err := second.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "is damaged") {
			t.Error("the second share says: ", err)
		}
		must(t, second.copyShare(t.Context(), set)) // as release 0.4.0 does
		if r, err := f.Verify(t.Context()); err != nil || !slices.Equal(r.Damage, []string{errRewritten.Error()}) || !r.Complete.IsZero() {
			t.Error(r, err)
		}
	})
}

func TestABackupKeepsItsPublicKey(t *testing.T) {
	first, _ := newKeys(t)
	second, _ := newKeys(t)
	synctest.Test(t, func(t *testing.T) {
		f, _ := memFolder(t)
		b := newTabled(2, 9).backup(f)
		b.EncryptTo = first
		must(t, errors.Join(b.Run(t.Context()), b.Run(t.Context())))
		b.EncryptTo = second
		for _, b.Share = range []Share{{}, {1, 2}} {
			if err := b.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "other keys") {
				t.Error(b.Share, err)
			}
		}
	})
}

// The binary of that release wrote testdata/0.4.0, in two runs for each folder. The key of one changed between them.
func TestBackupsOfRelease040GoOnAndAreRestored(t *testing.T) {
	const data = "testdata/0.4.0/"
	for name, public := range map[string][]string{"plain": nil, "two-keys": {data + "second.pub"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			copied := t.TempDir()
			must(t, os.CopyFS(copied, os.DirFS(data+name)))
			f := At(copied)
			was, err := f.Verify(t.Context())
			if err != nil || was.Damage != nil || was.Complete.IsZero() {
				t.Fatal(was, err)
			}
			c := newTabled(2, 0)
			c.start = time.Now().Add(-tick)
			b, warned := c.backup(f), false
			b.Cluster, b.Warn = was.Cluster, func(string) { warned = true }
			b.EncryptTo, err = archive.ReadKeys(public, nil)
			if must(t, errors.Join(err, b.Run(t.Context()))); warned != (public != nil) {
				t.Error("it has warned of an unknown key: ", warned)
			}
			f.Keys, err = archive.ReadKeys(nil, []string{data + "first.key", data + "second.key"})
			must(t, err)
			target := startTarget(t)
			_, err = target.restore(f, false)
			if held := target.held(); err != nil || !held["paid/first"].Decided || !held["paid/second"].Decided || !held["1"].Decided {
				t.Error(held, err)
			}
		})
	}
}

func TestAcceptedDamageCostsOnlyThePiecesThatAreDamaged(t *testing.T) {
	for name, c := range map[string]struct {
		suffix string
		change func([]byte) []byte
		lost   int
	}{
		"an index":       {".gz", halve, 0},
		"a piece's size": {dataSuffix, func(b []byte) []byte { b[1]++; return b }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, target := newTabled(1, 9), startTarget(t)
			f := old.backedUp(t)
			rewrite(t, f, f, filesOf(t, f, c.suffix)[0], c.change)
			if _, err := target.restore(f, true); err != nil || len(target.held()) != 9-c.lost {
				t.Error(len(target.held()), err)
			}
		})
	}
}

func TestAcceptedDamageCostsOnlyOneWriteOfAMergedSegment(t *testing.T) {
	for _, encrypted := range []bool{false, true} {
		t.Run(fmt.Sprint(encrypted), func(t *testing.T) {
			t.Parallel()
			f, _ := memFolder(t)
			var public archive.Keys
			if encrypted {
				public, f.Keys = newKeys(t)
			}
			w, err := openWriter(t.Context(), f, "old", public)
			must(t, err)
			for i := range 33 {
				h := header{Decisions: 1, place: place{Complete: time.Now()}}
				if i == 0 {
					h.Retired = prefixes("s/32")
				}
				must(t, w.append(t.Context(), h, fmt.Appendf(nil, `{"slot":"s/%d","value":"v","key":"k"}`+"\n", i)))
			}
			must(t, errors.Join(w.merge(t.Context(), t.Context()), w.prune(t.Context(), time.Now().Add(time.Hour))))
			rewrite(t, f, f, w.chain[0].name(), func(b []byte) []byte { b[len(b)-int(trailerBytes+w.chain[0].Bytes)+30]++; return b })
			c := startTarget(t)
			state, err := c.restore(f, true)
			if held := c.held(); err != nil || state.Complete != "" || len(held) != 31 || held["s/0"].Decided || held["s/32"].Decided {
				t.Error(state, len(held), err)
			}
		})
	}
}

func TestASegmentWithoutItsHeaderIsRestoredUnlessItMayBeOfAnotherBackup(t *testing.T) {
	for name, want := range map[string]string{"plain": "0=v 1=v 2=v", "encrypted": "0=v 1=v 2=v", "mixed": "0=v 2=v", "doubled": "0=v 2=v"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var public, private archive.Keys
			if name == "encrypted" {
				public, private = newKeys(t)
			}
			fill := func(cluster string, count int) (Folder, []segment) {
				f, _ := memFolder(t)
				f.Keys = private
				w, err := openWriter(t.Context(), f, cluster, public)
				must(t, err)
				for i := range count {
					must(t, w.append(t.Context(), header{Decisions: 1, place: place{Complete: time.Now()}}, fmt.Appendf(nil, `{"slot":"%d","value":"v","key":"k"}`+"\n", i)))
				}
				return f, w.segments()
			}
			spoil := func(b []byte) []byte { b[40]++; return b }
			f, own := fill("old", 3)
			rewrite(t, f, f, own[1].name(), spoil)
			if other, foreign := fill("other", 4); name == "mixed" {
				rewrite(t, other, f, foreign[3].name(), slices.Clone)
			} else if name == "doubled" {
				rewrite(t, other, f, foreign[1].name(), spoil)
			}
			c := startTarget(t)
			if state, err := c.restore(f, true); err != nil || state.Complete != Stamp(own[0].Complete) {
				t.Error(state, err)
			}
			c.expect(want)
		})
	}
}

func TestTheTablesOfBothMixedBackupsAreRestored(t *testing.T) {
	t.Parallel()
	old, target := newTabled(2, 9), startTarget(t)
	f, want := old.backedUp(t), maps.Clone(old.old)
	delete(old.old, "private/0")
	old.add("later", "v")
	want["later"] = old.old["later"]
	other := old.backedUp(t)
	for _, name := range namesIn(t, other) {
		rewrite(t, other, f, name, slices.Clone)
	}
	_, err := target.restore(f, true)
	must(t, err)
	target.expectAll(want)
}

func TestAnInterruptedRestoreOfTheSameDamageGoesOn(t *testing.T) {
	t.Parallel()
	old, c := newTabled(1, 9), startTarget(t)
	f := old.backedUp(t)
	data := filesOf(t, f, dataSuffix)[0]
	rewrite(t, f, f, data, func(b []byte) []byte { b[len(b)-1]++; return b })
	b := &faulty{Archive: f.Archive, fails: func(string, string) error { return nil }}
	r := c.restoring(Folder{Archive: b})
	r.AcceptDamage, r.Verified = true, func(Report) {
		b.fails = func(_, name string) error { return map[string]error{data: errPassing}[name] }
	}
	_, err := r.Run(t.Context())
	c.expectNotWhole(err, errPassing)
	_, err = c.restore(f, false)
	c.expectNotWhole(err, ErrDamaged)
	if _, err := c.restore(f, true); err != nil || len(c.held()) != 8 {
		t.Error(len(c.held()), err)
	}
}

func TestATrimIsRestoredOnlyUpToTheLastBatchThatTheBackupHas(t *testing.T) {
	t.Parallel()
	batch := func(chain string, index int) string { return fmt.Sprintf("%s\x1fb%016x", chain, index) }
	old, want := newTabled(3, 0), map[string]paxos.Record{}
	var trims []stream.Span
	for chain, bound := range map[string]int{"behind": 9, "kept": 3, "absent": 2} {
		trims = append(trims, stream.Span{Span: seal.Before(chain+"\x1fb", batch(chain, bound))})
		for index := 1; index <= 4 && chain != "absent"; index++ {
			if old.add(batch(chain, index), "v"); index >= min(bound, 4) {
				want[batch(chain, index)] = old.old[batch(chain, index)]
			}
		}
	}
	f := old.backedUp(t)
	w, err := openWriter(t.Context(), f, "old", archive.Keys{})
	must(t, err)
	must(t, w.append(t.Context(), header{additions: additions{Retired: trims}, place: w.latest().place}, nil))
	c := startTarget(t)
	_, err = c.restore(f, false)
	must(t, err)
	c.expectAll(want)
	if books, err := c.Books(t.Context()); err != nil || strings.Contains(fmt.Sprint(books), "absent") {
		t.Error(books, err)
	}
}
