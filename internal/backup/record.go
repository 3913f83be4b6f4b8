package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	writeEvery = time.Second
	// maxPending is how many bytes of decisions may wait for the disk before the feed has to.
	maxPending = 64 << 20
	// lastWrites is how long the writes of a run may go on once it has been stopped.
	lastWrites = 10 * time.Second
)

// Source is the cluster that is backed up.
type Source struct {
	Cluster string
	// Watch is the Go client's WatchBatches.
	Watch func(context.Context, stream.WatchQuery) iter.Seq2[[]stream.Event, error]
	// Books and Inspect are those of an [admin.Client].
	Books   func(context.Context) (admin.Books, error)
	Inspect func(ctx context.Context, slot string) (admin.Inspection, error)
	// Reach says which groups have retired the names of a loose span. With an error, some have not answered.
	Reach func(context.Context, stream.Span) ([]Reach, error)
	// TablePiece is that of an [admin.Client], for each of so many Groups. With none, a new backup takes all decisions from the feed.
	TablePiece func(ctx context.Context, group uint32, after string) (decisions []byte, next string, _ error)
	Groups     int
	// WithoutNames is [feed.WithoutNames]. Only an encrypted backup needs it.
	WithoutNames func(cursor string) (string, error)
}

// Of returns a cluster as a Source. It needs the cluster's map, so it waits until a node answers.
func Of(ctx context.Context, cluster *admin.Client, watch func(context.Context, stream.WatchQuery) iter.Seq2[[]stream.Event, error], waiting func(why string)) (Source, error) {
	layout, err := cluster.Map(ctx)
	for ; errors.As(err, new(admin.UnavailableError)) && ctx.Err() == nil && cluster.Cluster != ""; layout, err = cluster.Map(ctx) {
		waiting(err.Error())
	}
	if err != nil {
		return Source{}, err
	}
	s := Source{Cluster: cluster.Cluster, Watch: watch, Books: cluster.Books, Inspect: cluster.Inspect, Reach: ReachIn(cluster)}
	s.WithoutNames = func(cursor string) (string, error) { return feed.WithoutNames(layout, cursor) }
	var near sync.Map // by group, so that each keeps to a node that answers
	s.TablePiece = func(ctx context.Context, group uint32, after string) ([]byte, string, error) {
		c, known := near.Load(group)
		if !known {
			c = cluster.Near(layout, group)
			near.Store(group, c)
		}
		return c.(*admin.Client).TablePiece(ctx, group, after)
	}
	if layout.Needs(topology.TableLevel) == nil {
		s.Groups = len(layout.Groups)
	}
	return s, nil
}

// Backup is one run of "verdict backup".
type Backup struct {
	Folder
	Source
	// EncryptTo, if it has a public key, must be the same in every run on the folder.
	EncryptTo archive.Keys
	Share     Share
	// UntilComplete ends the run once the folder has all that was decided and sealed before it began.
	UntilComplete bool
	// Saved is told, at the start and after each segment, up to when the folder is complete, and how many decisions are new.
	Saved func(complete time.Time, decisions int)
	// Copied is told of the decisions that go into tables. It is called on several goroutines.
	Copied func(decisions int)
	// Waiting is told why the backup falls behind. It is called on several goroutines.
	Waiting func(why string)
	// Warn, unless nil, is told what an operator should know, and does not hold the backup up.
	Warn func(what string)
}

// Lock makes the folder if there is none, and keeps any other backup out of it. Without that, as in a bucket, the first of two
// writers to add a segment ends the other.
func Lock(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if unlock, err = admin.Lock(filepath.Join(dir, ".lock")); errors.Is(err, admin.ErrLocked) {
		err = At(dir).inUse()
	}
	return unlock, err
}

// ErrStopped is the end of a run that was to go on UntilComplete.
var ErrStopped = errors.New("stopped before the backup was complete")

// lateWrites is how long the last segments of a killed run may take to arrive, and to be listed.
const lateWrites = 10 * time.Second

// Run backs up until ctx ends. A later Share ends once its tables are written.
func (b Backup) Run(ctx context.Context) error {
	b.Keys = archive.Keys{}
	p := &patience{forEver: !b.UntilComplete, waiting: b.Waiting}
	if err := p.try(ctx, func() error { _, err := b.Prepare(ctx); return err }); err != nil {
		return b.unlessStopped(ctx, err)
	} else if b.Share.Index > 0 {
		return b.unlessStopped(ctx, p.try(ctx, func() error { return b.help(ctx) }))
	}
	for since := (time.Time{}); ; {
		var w *writer
		err := p.try(ctx, func() (err error) { w, err = openWriter(ctx, b.Folder, b.Cluster, b.EncryptTo); return err })
		if err != nil {
			return b.unlessStopped(ctx, err)
		}
		w.patience = p
		if err = b.record(ctx, w); since.IsZero() {
			since = time.Now()
		}
		if !errors.Is(err, errInUse) || w.appended || time.Since(since) > lateWrites || !sleep.For(ctx, storagePause) {
			return err
		}
	}
}

// unlessStopped is the end of a run that has written no segment.
func (b Backup) unlessStopped(ctx context.Context, err error) error {
	if err == nil || ctx.Err() == nil {
		return err
	} else if b.UntilComplete || b.Share.Index > 0 {
		return ErrStopped
	}
	return nil
}

func (b Backup) record(ctx context.Context, w *writer) error {
	writing, stopWriting := outlasting(ctx)
	defer stopWriting()
	prune := func() error {
		err := w.prune(writing, time.Now().Add(-keepParts))
		if errors.Is(err, ErrDamaged) {
			return err
		}
		b.keptFiles(writing, err)
		return nil
	}
	if err := prune(); err != nil { // first, since the disk may be full
		return err
	}
	held := join(w.chain)
	if held.Encrypted && held.Key == "" && b.Warn != nil {
		b.Warn("release 0.4.0 did not record the public key of this backup. If the key has changed, a restore needs the old private key too: check with 'verdict backup verify --identity'")
	}
	r := &recorder{Backup: b, writer: w, writing: writing, begun: make(chan struct{}), sealed: setOf(held.Sealed), ordered: setOf(held.Ordered), cursor: held.Cursor, pending: header{place: held.place}}
	if len(w.chain) > 0 {
		close(r.begun)
	} else if b.Groups > 0 {
		r.pending.Tables = tableSet{rand.Text(), b.Groups}
	}
	tables := r.pending.Tables
	r.tabled.Store(tables.Groups == 0 || w.tables != nil)
	b.Saved(held.Complete, 0)

	running, stop := context.WithCancel(ctx)
	defer stop()
	all, running := errgroup.WithContext(running)
	all.Go(func() error { return every(running, writeEvery, r.flush) })
	all.Go(func() error { return r.addTables(running, tables) })
	tried := make(chan struct{})
	all.Go(func() error {
		if err := r.readBooks(running); err != nil {
			return err
		}
		close(tried)
		return every(running, booksEvery, func() error { return r.readBooks(running) })
	})
	all.Go(func() error {
		defer stop()
		select { // a first reading spares a second watch, but the other groups must not wait for a stopped control group
		case <-tried:
		case <-running.Done():
		case <-time.After(writeEvery):
		}
		return r.follow(running)
	})
	all.Go(func() error {
		pruned := time.Now()
		return every(running, writeEvery, func() error {
			if time.Since(pruned) < keepParts { // seldom, so that few copies see a file vanish
				return w.merge(running, writing)
			}
			pruned = time.Now()
			return prune()
		})
	})
	err := all.Wait()
	r.writing, stopWriting = outlasting(ctx) // anew, since a slow read may have used up that time
	defer stopWriting()
	if err := cmp.Or(err, r.flush()); err != nil {
		return err
	} else if b.UntilComplete && !r.caughtUp {
		return ErrStopped
	}
	return cmp.Or(w.merge(ctx, r.writing), w.patience.try(r.writing, func() error { return w.audit(r.writing) })) // a short run has had no time to merge
}

// outlasting returns a context that ends lastWrites after ctx, or after the call if that is later.
func outlasting(ctx context.Context) (context.Context, func()) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(lastWrites, cancel) })
	return later, func() { stop(); cancel() }
}

// addTables waits for the first segment, whose cursor must be older than every table.
func (r *recorder) addTables(ctx context.Context, set tableSet) error {
	select {
	case <-ctx.Done():
	case <-r.begun:
	}
	if ctx.Err() != nil || r.tabled.Load() {
		return nil
	}
	var tables []table
	err := r.writer.patience.try(ctx, func() (err error) { tables, err = r.completeTables(ctx, set); return err })
	if ctx.Err() != nil {
		return nil
	} else if err == nil {
		r.writer.setTables(tables)
		r.tabled.Store(true)
	}
	return err
}

func every(ctx context.Context, period time.Duration, do func() error) error {
	for tick := time.Tick(period); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
			if err := do(); err != nil {
				return err
			}
		}
	}
}

// recorder gathers the next segment.
type recorder struct {
	Backup
	writer *writer
	books  atomic.Pointer[reading] // the latest
	// writing outlasts the run, so that its last segment is written.
	writing context.Context
	begun   chan struct{} // closed once the folder has a segment
	tabled  atomic.Bool   // all tables are durable, or there are to be none

	// These belong to the goroutine that follows the feed.
	sealed    *seal.Markers // in the folder, or pending
	ordered   *seal.Markers // likewise
	unsure    []stream.Span // the loose spans of which some group has said nothing
	cursor    string
	clock     feedClock
	rewatched time.Time // for the clock's sake
	caughtUp  bool

	flushing sync.Mutex
	failed   error // a later segment would have a cursor beyond the decisions that were not written

	mu      sync.Mutex
	pending header
	lines   []byte
	news    bool
}

// follow records the feed. A restored seal says that whatever the backup lacks under it was never decided. So a seal is
// recorded only once the feed is complete up to a time after the seal was read. No clocks are compared for that: a
// watch is complete only up to times after it began, so each new seal has the watch begin again, from its cursor.
func (r *recorder) follow(ctx context.Context) error {
	for ctx.Err() == nil && !(r.UntilComplete && r.caughtUp) {
		if err := r.watch(ctx, r.books.Load()); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// watch returns once it is complete, and the books have seals that the earlier reading lacks, or are complete for the
// first time, or its clock is stale. A watch that began before the last table was read says nothing of time, since a table may lack
// a decision whose retirement has yet to come. It returns once they are all there.
func (r *recorder) watch(ctx context.Context, earlier *reading) error {
	var taken *reading
	r.clock = feedClock{began: readClocks()}
	tabled := r.tabled.Load()
	for events, err := range r.Watch(ctx, stream.WatchQuery{Cursor: r.cursor, FromNow: r.cursor == "" && !tabled, Whole: true}) {
		for i := 0; i < len(events) && !tabled; i++ {
			events[i].Complete = time.Time{}
		}
		if err == nil {
			err = r.take(ctx, events)
		}
		if err != nil || tabled != r.tabled.Load() {
			return err
		} else if !slices.ContainsFunc(events, func(e stream.Event) bool { return !e.Complete.IsZero() }) {
			continue
		}
		if taken == nil && earlier != nil {
			taken = r.takeBooks(earlier)
		}
		switch latest := r.books.Load(); {
		case r.UntilComplete && r.caughtUp, latest != taken && (len(r.newSeals(latest)) > 0 || !r.caughtUp && !latest.complete().IsZero()):
			return nil
		case latest != taken:
			taken = r.takeBooks(latest)
		}
		if r.clock.stale(readClocks(), r.rewatched) {
			r.rewatched = time.Now()
			return nil
		}
	}
	return nil
}

func (r *recorder) newSeals(books *reading) []stream.Span {
	return slices.DeleteFunc(slices.Clone(books.sealed), func(s stream.Span) bool { return r.sealed.StageOf(s.Span) == inSet })
}

func (r *recorder) takeBooks(books *reading) *reading {
	seals := r.newSeals(books)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sealed, r.news = r.sealed.Merge(setOf(seals)), true
	r.pending.Sealed, r.pending.Rules, r.pending.rulesRead = append(r.pending.Sealed, seals...), books.rules, r.EncryptTo.Encrypts()
	r.pending.Ordered = append(r.pending.Ordered, stream.SpansOf(books.retired.Since(r.ordered))...)
	r.ordered = r.ordered.Merge(books.retired)
	r.pending.PlainText = r.pending.PlainText || books.plain
	if complete := books.complete(); !complete.IsZero() {
		r.pending.Books, r.caughtUp = complete, true
	}
	return books
}

func (r *recorder) take(ctx context.Context, events []stream.Event) error {
	var lines []byte
	var conflicts []admin.Conflict
	first, reach := r.cursor == "", r.askReach(ctx, events)
	for i := range events {
		if e := &events[i]; e.Kind == stream.DecisionEvent {
			line, err := admin.DecisionOf(*e).MarshalJSON()
			if err != nil {
				return fmt.Errorf("slot %q: %w", e.Slot, err)
			}
			lines = append(append(lines, line...), '\n')
		} else if e.Kind == stream.ConflictEvent {
			found, _ := r.Inspect(ctx, e.Slot) // the choices only help the operator; the name alone holds up a restore
			conflicts = append(conflicts, *cmp.Or(found.Conflict, &admin.Conflict{Slot: e.Slot}))
		}
	}
	r.mu.Lock()
	h := &r.pending
	h.addReach(reach...)
	r.lines, h.Conflicts = append(r.lines, lines...), append(h.Conflicts, conflicts...)
	for i := range events {
		switch e := &events[i]; e.Kind {
		case stream.DecisionEvent:
			h.Decisions++
		case stream.RetiredEvent:
			h.Retired = append(h.Retired, *e.Retired)
		case stream.ConflictEvent:
		case stream.ProgressEvent:
			complete := cmp.Or(r.clock.local(readClocks(), e.Complete), h.Complete)
			if e.Cursor == h.Cursor && complete.Equal(h.Complete) {
				continue // an outage adds no segments
			}
			r.cursor, h.Cursor, h.Complete = e.Cursor, e.Cursor, complete
		}
		r.news = true
	}
	due := len(r.lines) >= maxPending || first && r.cursor != "" && !r.tabled.Load() // the tables wait for that cursor
	r.mu.Unlock()
	if i := slices.IndexFunc(events, func(e stream.Event) bool { return e.Waiting != "" }); i >= 0 {
		r.Waiting(events[i].Waiting)
	}
	if due {
		return r.flush()
	}
	return nil
}

// flush writes what has been gathered.
func (r *recorder) flush() error {
	r.flushing.Lock()
	defer r.flushing.Unlock()
	r.mu.Lock()
	h, lines, news := r.pending, r.lines, r.news
	if h.Cursor == "" && h.Tables.Groups > 0 { // the tables would be read before the feed has begun
		r.mu.Unlock()
		return nil
	}
	r.pending, r.lines, r.news = header{place: h.place}, make([]byte, 0, len(lines)), false
	r.mu.Unlock()
	if news && r.failed == nil && r.EncryptTo.Encrypts() {
		h.Cursor, r.failed = r.WithoutNames(h.Cursor)
	}
	if news && r.failed == nil {
		if r.failed = r.writer.append(r.writing, h, lines); r.failed != nil {
			return r.failed
		} else if r.Saved(h.Complete, h.Decisions); r.writer.latest().last == 1 {
			close(r.begun)
		}
	}
	return r.failed
}
