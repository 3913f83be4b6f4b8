package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/archive/archivetest"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// tabled is a cluster whose old decisions only tables have. Each piece has two of them.
type tabled struct {
	ticking
	groups int
	old    map[string]paxos.Record
}

func newTabled(groups, slots int) tabled {
	c := tabled{ticking{start: time.Now().Add(time.Hour)}, groups, map[string]paxos.Record{}}
	for i := range slots {
		c.add(fmt.Sprint("private/", i), fmt.Sprint("confidential ", i))
	}
	return c
}

func (c tabled) add(slot, value string) {
	c.old[slot] = paxos.Decision(paxos.Proposal{Key: "k", Value: value, At: 1000})
}

func (c tabled) piece(_ context.Context, group uint32, after string) (decisions []byte, next string, _ error) {
	count := 0
	for _, slot := range slices.Sorted(maps.Keys(c.old)) {
		if slot <= after || topology.GroupAmong(c.groups, slot) != group {
			continue
		} else if count++; count > 2 {
			return decisions, next, nil
		}
		decisions, next = codec.AppendEntry(decisions, slot, c.old[slot].Append(nil)), slot
	}
	return decisions, "", nil
}

func (c tabled) backup(f Folder) Backup {
	s := c.source()
	s.Groups, s.TablePiece, s.WithoutNames = c.groups, c.piece, func(cursor string) (string, error) { return cursor, nil }
	return quiet(f, s)
}

func quiet(f Folder, s Source) Backup {
	return Backup{Folder: f, Source: s, UntilComplete: true, Saved: func(time.Time, int) {}, Copied: func(int) {}, Waiting: func(string) {}}
}

// backedUp returns a folder with a complete backup.
func (c tabled) backedUp(t *testing.T) Folder {
	f, _ := memFolder(t)
	must(t, c.backup(f).Run(t.Context()))
	return f
}

func (c *target) restoring(f Folder) Restore {
	return Restore{Folder: f, Cluster: c.Client, Verified: func(Report) {}, Progress: func(int) {}, Waiting: func(string) {},
		Differs: func(slot string) { c.t.Error(slot, " differs") }}
}

// held returns all that the cluster has decided.
func (c *target) held() map[string]paxos.Record {
	layout, err := c.Map(c.t.Context())
	must(c.t, err)
	held := map[string]paxos.Record{}
	for group := range uint32(len(layout.Groups)) {
		for after, more := "", true; more; more = after != "" {
			page, err := c.Export(c.t.Context(), group, "", after)
			if must(c.t, err); len(page.Conflicts) > 0 {
				c.t.Error(page.Conflicts)
			}
			for _, d := range page.Decisions {
				held[d.Slot] = paxos.Decision(d.Proposal)
			}
			after = page.Next
		}
	}
	return held
}

func (c *target) expectAll(want map[string]paxos.Record) {
	c.t.Helper()
	if held := c.held(); !maps.Equal(held, want) {
		c.t.Errorf("the cluster holds %d decisions, which are not the %d that were backed up", len(held), len(want))
	}
}

func startShaped(t *testing.T, shape local.Config) (*target, *local.Cluster) {
	c := localtest.Start(t, shape)
	return &target{Client: &admin.Client{Addresses: c.Endpoints(), Cluster: c.ID(), Timeout: time.Minute}, t: t}, c
}

func filesOf(t *testing.T, f Folder, suffix string) (names []string) {
	listed, err := f.List(t.Context(), "table-")
	must(t, err)
	for _, o := range listed {
		if strings.HasSuffix(o.Name, suffix) {
			names = append(names, o.Name)
		}
	}
	return names
}

func TestTablesAreReadAfterTheFirstCursorIsDurableAndNoTimeIsStatedWithoutThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, back := newTabled(3, 20), time.Now().Add(10*time.Second)
		c.start = time.Now()
		f, _ := memFolder(t)
		b := c.backup(f)
		b.TablePiece = func(ctx context.Context, group uint32, after string) ([]byte, string, error) {
			if r, err := f.Status(ctx); err != nil || r.Segments == 0 || !r.Complete.IsZero() || r.Damage != nil {
				t.Error("as a table is read: ", r, err)
			} else if group == 1 && time.Now().Before(back) {
				return nil, "", admin.UnavailableError{}
			} else if group == 1 && r.Tables != 2 {
				t.Error("a stopped group has held up the others: ", r)
			}
			return c.piece(ctx, group, after)
		}
		must(t, b.Run(t.Context()))
		if r, err := f.Verify(t.Context()); err != nil || r.Tables != 3 || r.Complete.Before(back) || r.Decisions < 20+c.decidedBy(r.Complete) {
			t.Error(r, err)
		}
	})
}

func TestAResumedBackupReadsOnlyTheMissingTablesAndSharesReadTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(6, 60)
		f, _ := memFolder(t)
		run := func(share Share, lasts time.Duration) (read [6]bool, _ error) {
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			defer cancel()
			b := c.backup(f)
			b.Share, b.TablePiece = share, func(ctx context.Context, group uint32, after string) ([]byte, string, error) {
				read[group] = true
				return c.piece(ctx, group, after)
			}
			err := b.Run(ctx)
			return read, err
		}
		for _, step := range []struct {
			share Share
			reads [6]bool
			ends  error
		}{
			{Share{1, 3}, [6]bool{}, ErrStopped},
			{Share{0, 3}, [6]bool{0: true, 3: true}, ErrStopped},
			{Share{1, 3}, [6]bool{1: true, 4: true}, nil},
			{Share{}, [6]bool{2: true, 5: true}, nil},
		} {
			if read, err := run(step.share, 10*time.Second); read != step.reads || !errors.Is(err, step.ends) {
				t.Errorf("share %v read %v, and ended with %v", step.share, read, err)
			}
		}
		if r, err := f.Verify(t.Context()); err != nil || r.Decisions != 60 || r.Complete.IsZero() {
			t.Error(r, err)
		}
	})
}

func TestDamageToATableIsFoundAndEndsARunningBackup(t *testing.T) {
	changing := func(change func([]byte) []byte) func(*testing.T, Folder, string) {
		return func(t *testing.T, f Folder, name string) { rewrite(t, f, f, name, change) }
	}
	for name, damage := range map[string]func(*testing.T, Folder, string){
		"missing": func(t *testing.T, f Folder, name string) { must(t, f.Delete(t.Context(), name)) },
		"cut":     changing(halve),
		"changed": changing(func(b []byte) []byte { b[len(b)/2]++; return b }),
	} {
		for _, suffix := range []string{dataSuffix, ".gz"} {
			synctest.Test(t, func(t *testing.T) {
				f, _ := memFolder(t)
				b, stated := newTabled(2, 20).backup(f), 0
				b.UntilComplete, b.Saved = false, func(complete time.Time, _ int) {
					if complete.IsZero() {
						return
					} else if stated++; stated == 1 {
						damage(t, f, filesOf(t, f, suffix)[1])
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := b.Run(ctx); !errors.Is(err, ErrDamaged) || stated != 1 {
					t.Errorf("%s %s: it stated %d times, and returned %v", name, suffix, stated, err)
				}
				if r, err := f.Verify(t.Context()); err != nil || len(r.Damage) != 1 || !r.Complete.IsZero() {
					t.Errorf("%s %s: %v, %v", name, suffix, r, err)
				}
			})
		}
	}
}

func TestTablesAreRestoredIntoAnyNumberOfGroupsByAnyNumberOfCopies(t *testing.T) {
	old := newTabled(6, 300)
	old.add("pay/once/17", "once/2 result")
	f, want := old.backedUp(t), maps.Clone(old.old)
	want["pay/once/1"] = paxos.Decision(paxos.Proposal{Key: "import:gap", Value: "once/2 result"})
	for groups, copies := range map[int]int{6: 1, 4: 2, 7: 3} {
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
			c, _ := startShaped(t, local.Config{Nodes: 3, Groups: groups, ForRestore: true})
			var helpers errgroup.Group
			r := c.restoring(f)
			for r.Share = (Share{copies - 1, copies}); r.Share.Index > 0; r.Share.Index-- {
				helper := r
				helpers.Go(func() error { return helper.Help(t.Context()) })
			}
			_, err := r.Run(t.Context())
			must(t, errors.Join(err, helpers.Wait()))
			_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
			must(t, err)
			held := c.held()
			filler := held["pay/once/1"]
			filler.Proposal.At = 0
			if held["pay/once/1"] = filler; !maps.Equal(held, want) {
				t.Errorf("it holds %d decisions, want %d; the bridge is %+v", len(held), len(want), filler)
			}
		})
	}
}

func TestATableOverwritesNeitherAnImportNorASeal(t *testing.T) {
	t.Parallel()
	old := newTabled(1, 9)
	old.old["twice"] = old.old["private/1"].Merge(old.old["private/2"])
	f := old.backedUp(t)
	c := startTarget(t)
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrConflict)

	c.decide("twice", "chosen")
	c.decide("private/4", "confidential 4")
	must(t, c.ApplyNote(t.Context(), admin.Note{Sealed: &prefixes("private/5")[0]}))
	c.decide("private/3", "mistaken")
	for range 2 {
		_, err = c.restore(f, false)
		if c.expectNotWhole(err, ErrConflict); !slices.Equal(c.differing, []string{"private/3", "private/5"}) {
			t.Error(c.differing)
		}
	}
	if found, err := c.Inspect(t.Context(), "private/3"); err != nil || found.Conflict != nil || found.Decision.Value != "mistaken" {
		t.Errorf("%+v, %v", found, err)
	}
	for _, slot := range c.differing {
		must(t, c.ApplyNote(t.Context(), admin.Note{Retired: &prefixes(slot)[0]}))
	}
	_, err = c.restore(f, false)
	if held := c.held(); err != nil || len(held) != 8 || held["twice"].Proposal.Value != "chosen" {
		t.Error(held, err)
	}
}

func TestNothingIsSealedWhileTablesAreLoading(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	_, err := c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreLoading, Source: "old", Loaded: topology.LoadingTables + " " + topology.Replacing})
	must(t, err)
	c.Timeout = time.Second
	c.expectRefusal("a seal", func() error { return c.ApplyNote(t.Context(), admin.Note{Sealed: &prefixes("a")[0]}) })
	c.expectRefusal("a retirement that may end as a seal", func() error { return c.ApplyNoteSparingly(t.Context(), admin.Note{Retired: &prefixes("b")[0]}) })
}

// expectRefusal tries until the reason is that tables are loading, since a busy machine may give another.
func (c *target) expectRefusal(what string, try func() error) {
	c.t.Helper()
	for err, began := try(), time.Now(); !strings.Contains(fmt.Sprint(err), retention.ErrTakesTables.Error()); err = try() {
		if err == nil || time.Since(began) > time.Minute {
			c.t.Fatalf("while tables are loading, %s ends with %v", what, err)
		}
	}
}

func TestADamagedTableKeepsTheClusterClosedAndALaterRunLoadsOnlyTheRest(t *testing.T) {
	old := newTabled(2, 40)
	f := old.backedUp(t)
	c, _ := startShaped(t, local.Config{Nodes: 3, Groups: 2, ForRestore: true})
	data := filesOf(t, f, dataSuffix)
	rewrite(t, f, f, data[1], func(b []byte) []byte { b[pieceHeadBytes+5]++; return b })
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrDamaged)
	c.Timeout = time.Second
	c.expectRefusal("an import", func() error {
		_, err := c.Import(t.Context(), []byte(`[{"slot":"private/1","value":"rival","key":"k"}]`), admin.Keys{})
		return err
	})
	c.Timeout = time.Minute

	if state, err := c.restore(f, true); err != nil || state.Complete != "" || len(c.held()) != 38 {
		t.Fatal("with one piece lost: ", state, len(c.held()), err)
	}
	rewrite(t, f, f, data[1], func(b []byte) []byte { b[pieceHeadBytes+5]--; return b })
	rewrite(t, f, f, data[0], func(b []byte) []byte { return make([]byte, len(b)) }) // which is loaded, and must not be read again
	if state, err := c.restore(f, false); err != nil || state.Complete == "" {
		t.Fatal(state, err)
	}
	c.expectAll(old.old)
}

func TestAResumedRestoreDoesNotCheckItsSegmentsAgain(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 3)
	state, err := c.restore(f, false)
	must(t, err)
	must(t, w.append(t.Context(), header{place: w.latest().place}, nil))
	report, err := f.verify(t.Context(), false, c.restoring(f).checkedBy(state.Loaded))
	if must(t, err); len(report.winners) > 0 || !report.sound[2].checked || report.sound[3].checked {
		t.Errorf("after %q it parsed %v", state.Loaded, report.winners)
	}
}

func newKeys(t *testing.T) (public, private archive.Keys) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	path := filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(path, []byte(identity.String()), 0o600))
	public, err = archive.ReadKeys([]string{identity.Recipient().String()}, nil)
	must(t, err)
	private, err = archive.ReadKeys(nil, []string{path})
	must(t, err)
	return public, private
}

// legible returns all that can be read of a folder without a key.
func legible(t *testing.T, f Folder) (text []byte) {
	listed, err := f.List(t.Context(), "")
	must(t, err)
	for _, o := range listed {
		file, err := f.Get(t.Context(), o.Name)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		text = append(text, content...)
		for i := range content {
			if z, err := gzip.NewReader(bytes.NewReader(content[i:])); err == nil {
				unpacked, _ := io.ReadAll(z) // as far as it goes
				var index table
				_ = json.Unmarshal(unpacked, &index) // if it is one
				text = slices.Concat(text, unpacked, index.Summary)
			}
		}
	}
	return text
}

func TestAnEncryptedBackupIsResumedAndMergedWithoutItsPrivateKeyAndShowsNoName(t *testing.T) {
	t.Parallel()
	public, private := newKeys(t)
	_, another := newKeys(t)
	f, _ := memFolder(t)
	old := newTabled(2, 10)
	synctest.Test(t, func(t *testing.T) {
		old.start = time.Now()
		old.books = func() admin.Books {
			return admin.Books{Receipts: []retention.Receipt{{Order: retention.Order{Span: prefixes("private/")[0]}}}, Rules: []retention.Rule{{Prefix: "private-rule/", KeepSeconds: 86400}}}
		}
		b := old.backup(f)
		b.EncryptTo, b.UntilComplete = public, false
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			must(t, b.Run(ctx))
			cancel()
			b.Books = func(ctx context.Context) (admin.Books, error) { <-ctx.Done(); return admin.Books{}, ctx.Err() }
		}
		w, err := openWriter(t.Context(), f, "old", public)
		must(t, err)
		must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("private/7")}, place: w.latest().place}, nil))
	})
	if err := old.backup(f).Run(t.Context()); !strings.Contains(fmt.Sprint(err), "--encrypt-to") {
		t.Error("a run without the public key: ", err)
	}
	if text := legible(t, f); bytes.Contains(text, []byte("private")) || bytes.Contains(text, []byte("confidential")) || bytes.Contains(text, []byte(`"slot"`)) {
		t.Error("a name or a value can be read")
	}
	r, err := f.Verify(t.Context())
	if err != nil || r.Damage != nil || r.Complete.IsZero() || r.sound[0].last != 32 {
		t.Fatal("without a key: ", r, err)
	}
	c := startTarget(t)
	for _, f.Keys = range []archive.Keys{{}, another} {
		if _, err := c.restore(f, true); !strings.Contains(fmt.Sprint(err), "encrypted") || errors.Is(err, ErrDamaged) {
			t.Error("a restore without the key: ", err)
		}
	}
	f.Keys = private
	_, err = c.restore(f, false)
	must(t, err)
	read, err := c.Books(t.Context())
	if held := c.held(); err != nil || len(held) < 9+old.decidedBy(r.Complete) || held["private/7"].Decided || len(read.Rules) != 1 || len(read.Receipts) != 2 {
		t.Errorf("%d decisions, and the books %+v, %v", len(held), read, err)
	}
}

func TestAClusterIsRestoredFromABucketThatFailsAndThatTwoWroteTo(t *testing.T) {
	s3 := archivetest.S3(t)
	public, private := newKeys(t)
	old, nodes := startShaped(t, local.Config{Nodes: 3, Groups: 2})
	caller, err := client.New(nodes.Endpoints(), client.WithCluster(nodes.ID()))
	must(t, err)
	defer caller.Close()
	decide := func(count int) {
		for range count {
			value := make([]byte, 60_000) // so that a table takes several parts to upload, and several loads
			_, _ = rand.Read(value)
			_, err := caller.Propose(t.Context(), rand.Text(), value)
			must(t, err)
		}
	}
	decide(320)
	faults := []archivetest.Fault{archivetest.Refuse, archivetest.CutRequest, archivetest.Slow, archivetest.LoseAnswer, archivetest.CutAnswer}
	var requests atomic.Int64
	s3.Inject(func(r *http.Request) archivetest.Fault {
		n := requests.Add(1)
		if fault := faults[n/3%int64(len(faults))]; n%3 == 0 && (fault != archivetest.CutAnswer || r.Method == http.MethodGet && r.URL.RawQuery == "") {
			return fault
		}
		return archivetest.None
	})
	source, err := Of(t.Context(), old.Client, caller.WatchBatches, func(string) {})
	must(t, err)
	writer := func() Backup {
		b := quiet(Folder{Archive: s3.Open(t, "site")}, source)
		b.EncryptTo = public
		return b
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	for range 2 {
		b := writer()
		b.UntilComplete = false
		go func() { ended <- b.Run(ctx) }()
	}
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "another 'verdict backup'") {
		t.Error("the first writer to end says: ", err)
	}
	decide(5)
	stop()
	must(t, <-ended)
	must(t, writer().Run(t.Context()))

	f := Folder{s3.Open(t, "site"), private}
	if r, err := f.Verify(t.Context()); err != nil || r.Damage != nil || r.Tables != 2 {
		t.Fatal(r, err)
	}
	c, _ := startShaped(t, local.Config{Nodes: 3, Groups: 2, ForRestore: true})
	_, err = c.restoring(f).Run(t.Context())
	must(t, err)
	c.expectAll(old.held())
}

// unreachable is a bucket that cannot send one file.
type unreachable struct {
	archive.Archive
	name string
}

func (u unreachable) String() string { return "s3://bucket" }

func (u unreachable) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == u.name {
		return nil, errors.New("connection refused")
	}
	return u.Archive.Get(ctx, name)
}

func TestAFileThatCannotBeFetchedIsNotCalledDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTabled(1, 5).backedUp(t)
		listed, err := f.List(t.Context(), "")
		must(t, err)
		for _, o := range listed {
			if r, err := (Folder{Archive: unreachable{f.Archive, o.Name}}).Verify(t.Context()); err == nil {
				t.Error(o.Name, r)
			}
		}
	})
}

func TestABackupEndsOverALinkThatIsTooSlowForAllItsRequestsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(40, 400)
		f, _ := memFolder(t)
		b, sharing, timeouts := c.backup(f), new(atomic.Int64), new(atomic.Int64)
		b.TablePiece = func(ctx context.Context, group uint32, after string) ([]byte, string, error) {
			sharing.Add(1)
			defer sharing.Add(-1)
			for sent, began := 0.0, time.Now(); sent < 15; sent += 1 / float64(sharing.Load()) { // 1.5 s if it is alone
				if time.Sleep(100 * time.Millisecond); time.Since(began) > 5*time.Second {
					timeouts.Add(1)
					return nil, "", admin.UnavailableError{}
				}
			}
			return c.piece(ctx, group, after)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := b.Run(ctx); err != nil || timeouts.Load() > 0 {
			t.Error(timeouts.Load(), err)
		}
	})
}

func TestABackupEndsThoughItsLinkSlowsOnceItAsksForMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTabled(40, 800)
		f, _ := memFolder(t)
		b, asked, sharing := c.backup(f), new(atomic.Int64), new(atomic.Int64)
		b.TablePiece = func(ctx context.Context, group uint32, after string) ([]byte, string, error) {
			shared := sharing.Add(1) > 1
			defer sharing.Add(-1)
			if time.Sleep(time.Second); asked.Add(1) > 100 && (shared || sharing.Load() > 1) {
				time.Sleep(4 * time.Second)
				return nil, "", admin.UnavailableError{}
			}
			return c.piece(ctx, group, after)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		defer cancel()
		must(t, b.Run(ctx))
	})
}

// An interrupted load may have reached only a minority. If the next backup lacked that slot, a majority could decide it anew.
func TestAnInterruptedRestoreGoesOnOnlyWithTheSameTables(t *testing.T) {
	t.Parallel()
	old := newTabled(1, 9)
	f, another := old.backedUp(t), old.backedUp(t)
	fork, _ := memFolder(t) // the same backup, whose table was read a second time
	listed, err := f.List(t.Context(), "0")
	must(t, err)
	rewrite(t, f, fork, listed[0].Name, slices.Clone)
	must(t, old.backup(fork).Run(t.Context()))
	untabled, _ := memFolder(t)
	old.fill(t, untabled, 1)

	c := startTarget(t)
	data := filesOf(t, f, dataSuffix)[0]
	rewrite(t, f, f, data, func(b []byte) []byte { b[len(b)-1]++; return b })
	_, err = c.restore(f, false)
	c.expectNotWhole(err, ErrDamaged)
	for _, other := range []Folder{another, fork, untabled} {
		_, err = c.restore(other, false)
		c.expectNotWhole(err, errOtherTables)
	}
	c.undated = admin.RetireUndated
	_, err = c.restore(f, false)
	c.expectNotWhole(err, errOtherTables)
	c.undated = ""
	rewrite(t, f, f, data, func(b []byte) []byte { b[len(b)-1]--; return b })
	_, err = c.restore(f, false)
	must(t, err)
}

// interrupt has a restore stop amid its tables, for another reason than damage.
func (c *target) interrupt(f Folder) {
	_, err := c.restore(Folder{Archive: unreachable{f.Archive, filesOf(c.t, f, dataSuffix)[0]}}, false)
	if layout, failure := c.CurrentMap(c.t.Context()); err == nil || failure != nil || !layout.Restore.TakesTables() {
		c.t.Fatal("the restore was not interrupted: ", err, failure)
	}
}

// loseAnswerToLoad has a restore stop as it sends its first load.
func (c *target) loseAnswerToLoad(f Folder) {
	ctx, stop := context.WithCancel(c.t.Context())
	defer stop()
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Addresses[0]})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/restore/tables" && r.ContentLength > 0 {
			stop()
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(w, r)
	}))
	defer front.Close()
	through := &admin.Client{Addresses: []string{front.Listener.Addr().String()}, Cluster: c.Cluster, Timeout: c.Timeout}
	if _, err := (Restore{Folder: f, Cluster: through, Verified: func(Report) {}, Progress: func(int) {}}).Run(ctx); err == nil || ctx.Err() == nil {
		c.t.Fatal("the restore has sent no load: ", err)
	}
}

func TestDamageIsAcceptedBeyondEveryInterruptedLoad(t *testing.T) {
	t.Parallel()
	c, f := startTarget(t), newTabled(1, 9).backedUp(t)
	c.interrupt(f)
	rewrite(t, f, f, filesOf(t, f, dataSuffix)[0], func(b []byte) []byte { b[len(b)-1]++; return b })
	_, err := c.restore(f, true)
	must(t, err)
}

func TestDamageIsNotAcceptedWhereItMayHideAnInterruptedLoad(t *testing.T) {
	t.Parallel()
	old, c := newTabled(1, 9), startTarget(t)
	f := old.backedUp(t)
	c.interrupt(f)
	c.loseAnswerToLoad(f)
	data := filesOf(t, f, dataSuffix)[0]
	rewrite(t, f, f, data, func(b []byte) []byte { b[len(b)-1]++; return b })
	for range 2 { // a run that stops at the damage has not repeated that load either
		_, err := c.restore(f, true)
		c.expectNotWhole(err, errUnrepeatable)
		_, err = c.restore(f, false)
		c.expectNotWhole(err, ErrDamaged)
	}
	rewrite(t, f, f, data, func(b []byte) []byte { b[len(b)-1]--; return b })
	_, err := c.restore(f, false)
	must(t, err)
	c.expectAll(old.old)
}

func TestARunDoesNotForgetTheLoadsOfOneThatOvertookIt(t *testing.T) {
	t.Parallel()
	old, c := newTabled(1, 9), startTarget(t)
	f, slow := old.backedUp(t), c.restoring(old.backedUp(t))
	slow.Verified = func(Report) { c.interrupt(f) }
	_, err := slow.Run(t.Context())
	c.expectNotWhole(err, errOtherTables)
}

// The first copy could not know whether that one's loads have ended.
func TestNoShareJoinsARunThatHasNoneButEachWaitsForTheNext(t *testing.T) {
	f := newTabled(2, 9).backedUp(t)
	c, _ := startShaped(t, local.Config{Nodes: 3, Groups: 2, ForRestore: true})
	c.interrupt(Folder{Archive: unreachable{f.Archive, filesOf(t, f, dataSuffix)[1]}})
	helper := c.restoring(f)
	first, waits, ended := helper, make(chan string, 1), make(chan error, 1)
	first.Share, helper.Share, helper.Waiting = Share{0, 2}, Share{1, 2}, func(why string) {
		select {
		case waits <- why:
		default:
		}
	}
	go func() { ended <- helper.Help(t.Context()) }()
	select {
	case <-waits:
	case err := <-ended:
		t.Fatal("it has not waited for its first share: ", err)
	}
	report, err := f.Status(t.Context())
	must(t, err)
	if loaded, err := c.Loaded(t.Context(), first.subjectOf(report)+" "); err != nil || loaded[1].Decisions > 0 {
		t.Error("it has loaded its table: ", loaded, err)
	}
	if _, err := first.Run(t.Context()); errors.Join(err, <-ended) != nil || len(c.held()) != 9 {
		t.Error("once the first share has begun: ", err)
	}
}
