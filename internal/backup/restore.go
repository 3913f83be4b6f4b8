package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// A restore has batchesPerNode under way for each endpoint, so that no node idles while a batch is parsed or answered.
	batchesPerNode, maxBatches = 3, 64
	// saveEvery paces the records of progress, each of which is a version of the cluster's map.
	saveEvery = 5 * time.Second
)

// Restore is one run of "verdict restore". It loads the tables, and gives the segments to an [admin.Importer] as one export.
type Restore struct {
	Folder
	Cluster *admin.Client
	// Verbatim is as in [admin.Keys].
	Verbatim bool
	// AcceptDamage restores what is sound in a damaged folder. The result is complete only up to the first damage.
	AcceptDamage bool
	// Undated is needed only for some backups with a retention step of release 0.2.0: see [header.doubts].
	Undated admin.UndatedNames
	// Share is the first, but in [Restore.Help]. It does not go with AcceptDamage.
	Share Share

	// Verified is given the folder's report before anything is loaded.
	Verified func(Report)
	// Progress is told how many of the report's decisions are done with.
	Progress func(done int)
	// Differs is told of each slot that the cluster has decided otherwise than the backup, or has sealed without a decision.
	Differs func(slot string)
	// LeftOut, unless nil, is told of the claims that the backup has only a part of.
	LeftOut func(admin.LateClaims)
	// Waiting is told which other share the run waits for.
	Waiting func(why string)
}

// These keep a restore from being whole, until an operator has acted.
var (
	ErrDamaged  = errors.New("the backup is damaged")
	ErrConflict = errors.New("some slots have two decisions")
)

// Run returns the cluster's state once the restore is whole. It goes on where an earlier run has stopped.
func (r Restore) Run(ctx context.Context) (topology.Restore, error) {
	state, err := r.run(ctx)
	if err != nil && strings.Contains(err.Error(), topology.ErrOtherRun.Error()) { // it may be the last request of a run that was stopped
		return r.run(ctx)
	}
	return state, err
}

func (r Restore) run(ctx context.Context) (state topology.Restore, _ error) {
	layout, err := r.Cluster.CurrentMap(ctx)
	if err != nil {
		return state, err
	}
	state = topology.Restore{Stage: topology.RestoreLoading, Loaded: withWord(layout.Restore.Loaded, topology.Replacing, "")}
	if !layout.Restore.Closed() { // before the hours that a large folder takes to verify
		return state, layout.Restore.CheckNext(state)
	}
	if r.AcceptDamage {
		state.Loaded = withWord(state.Loaded, checkedWord, "")
	}
	wholeTables := r.AcceptDamage || strings.Contains(layout.Restore.TablesWord(), damageWord) // so that a run without the flag leaves that word alone
	report, err := r.accept(r.verify(ctx, wholeTables, r.checkedBy(state.Loaded)))
	if err != nil {
		return state, err
	}
	if r.AcceptDamage {
		if err := report.salvageSegments(ctx, r.Folder); err != nil {
			return state, err
		}
	}
	state.Source = report.Cluster
	if err := layout.Restore.CheckNext(state); err != nil {
		return state, err
	}
	if report.trims, err = r.findTrims(ctx, report); err != nil {
		return state, err
	}
	for _, note := range report.notes() {
		if err := note.CheckFor(layout, false); err != nil {
			return state, fmt.Errorf("nothing was loaded: %w", err)
		}
	}
	if err := r.checkDecisions(ctx, report, layout); err != nil {
		return state, fmt.Errorf("nothing was loaded: %w", err)
	} else if err := r.checkSettled(ctx, report.conflicts); err != nil {
		return state, err
	}
	if layout.Restore.Source != "" {
		if kept, err := r.checkKept(ctx, report); err != nil {
			return state, fmt.Errorf("nothing was loaded: %w", err)
		} else if kept { // an earlier run may have left those out
			state.Loaded = wordIn(state.Loaded, topology.LoadingTables)
		}
	}
	tables, err := r.newTableLoad(ctx, report, layout)
	if err != nil {
		return state, err
	}
	if report.late, err = r.findLateClaims(ctx, report); err != nil {
		return state, err
	}
	if last := report.sound[len(report.sound)-1]; report.Damage == nil {
		state.Loaded = withWord(state.Loaded, checkedWord, fmt.Sprint(r.checkedWord(&last), last.last))
	}
	if _, err := r.Cluster.SetRestore(ctx, state); err != nil {
		return state, err
	}
	l := &loading{Restore: r, report: report, tables: tables, state: state, saved: time.Now()}
	if err := l.load(ctx, layout); err != nil {
		if errors.Is(err, errChanged) {
			_ = l.save(ctx, checkedWord, "") // without it, the next run ends in the same way, unless it has --accept-damage
		}
		return state, err
	}
	if len(report.late.Parts) > 0 && r.LeftOut != nil {
		r.LeftOut(report.late)
	}
	l.state.Stage, l.state.Complete = topology.RestoreWhole, Stamp(report.Complete)
	return r.Cluster.SetRestore(ctx, l.state)
}

// The words of [topology.Restore.Loaded] are [tableLoad.mark], what an earlier run has checked, and the places of [loading.advance].
const checkedWord = "checked/"

func wordIn(loaded, prefix string) string {
	for word := range strings.FieldsSeq(loaded) {
		if strings.HasPrefix(word, prefix) {
			return word
		}
	}
	return ""
}

// withWord replaces the word that has a prefix, and keeps that of the tables in front.
func withWord(loaded, prefix, word string) string {
	words := slices.DeleteFunc(strings.Fields(loaded), func(w string) bool { return strings.HasPrefix(w, prefix) })
	if prefix == topology.LoadingTables {
		return strings.TrimSpace(word + " " + strings.Join(words, " "))
	}
	return strings.TrimSpace(strings.Join(words, " ") + " " + word)
}

// checkedWord is followed by the number of the last segment that has passed the checks, with these options.
func (r Restore) checkedWord(s *segment) string {
	return fmt.Sprintf("%s%s/%s/%t/", checkedWord, s.Backup, r.Undated, r.Verbatim)
}

// checkedBy returns the test for a segment that need not be checked again, or nil. Each is still held to its checksum as it is loaded.
func (r Restore) checkedBy(loaded string) func(*segment) bool {
	word := wordIn(loaded, checkedWord)
	if word == "" {
		return nil
	}
	return func(s *segment) bool {
		digits, same := strings.CutPrefix(word, r.checkedWord(s))
		last, _ := strconv.ParseUint(digits, 10, 64) // zero skips none
		return same && s.last <= last
	}
}

// CheckFound returns an error if the report is of a folder without any segment.
func (f Folder) CheckFound(r Report) error {
	if r.Segments+len(r.Damage) == 0 {
		return fmt.Errorf("%s holds no segment of a backup", f)
	}
	return nil
}

// accept fails unless a report is of a backup that may be loaded.
func (r Restore) accept(report Report, err error) (Report, error) {
	if err != nil {
		return report, err
	} else if err := r.CheckFound(report); err != nil {
		return report, err
	}
	switch r.Verified(report); {
	case report.Segments == 0:
		return report, fmt.Errorf("%w, and has no sound segment", ErrDamaged)
	case report.unopened:
		return report, errors.New("the backup is encrypted, so nothing was loaded: give its private key with --identity FILE")
	case report.mixed && !r.AcceptDamage:
		return report, fmt.Errorf("%w: two backups are mixed in it, so nothing was loaded. Copy the one that you want into an empty folder. "+
			"If there is no other copy, --accept-damage restores the segments of cluster %s, and no others", ErrDamaged, report.Cluster)
	case report.broken && !r.AcceptDamage: // an unsound segment whose parts are all there lacks nothing
		return report, fmt.Errorf("%w, so nothing was loaded. Copy those files again. If no copy has them, --accept-damage restores the others", ErrDamaged)
	case !report.broken && report.Complete.IsZero():
		return report, errors.New("the backup was never complete, so decisions of any time may be missing, and nothing was loaded")
	}
	return report, nil
}

// keys says that a line of a backup that names no owner has none.
func (r Restore) keys(all header) admin.Keys {
	return admin.Keys{Plain: true, Verbatim: r.Verbatim, Doubt: all.PlainText}
}

// omitted returns the test for the slots whose decisions are not to be loaded.
func (r Restore) omitted(report Report) func(slot string) bool {
	all := report.restored()
	retired, doubts := all.retiredNames(), all.doubts()
	return func(slot string) bool {
		return retired(slot) || report.late.Omits(slot) || slices.Contains(report.Conflicts, slot) || r.Undated == admin.RetireUndated && doubts != nil && doubts(slot) != nil
	}
}

// checkDecisions fails if a decision that is to be loaded is in doubt, or the cluster would refuse it. It reads the folder again only if there is
// a sign of that, since the decision in question may be retired.
func (r Restore) checkDecisions(ctx context.Context, report Report, layout *topology.Map) error {
	all := join(report.sound)
	checkKey, err := r.Cluster.KeyCheck(ctx, r.keys(all))
	if err != nil {
		return err
	}
	omit, doubts := r.omitted(report), all.doubts()
	suspect := doubts != nil && r.Undated == "" || slices.ContainsFunc(report.sound, func(s segment) bool { return s.salvaged })
	check := func(d admin.Decision) error { return cmp.Or(ctx.Err(), d.CheckFor(layout), checkKey(ctx, d)) }
	for _, d := range report.winners {
		suspect = suspect || check(d) != nil
	}
	if !suspect {
		return nil
	}
	return r.each(ctx, report, false, func(d admin.Decision) error {
		if omit(d.Slot) {
			return nil
		}
		d.Owner = strings.Clone(d.Owner) // which checkKey remembers
		if doubts != nil && r.Undated == "" {
			return cmp.Or(doubts(d.Slot), check(d))
		}
		return check(d)
	})
}

// each shows the decisions of the tables and the segments, each only for the length of the call. It passes over what an earlier run
// has checked, unless again is set.
func (r Restore) each(ctx context.Context, report Report, again bool, visit func(admin.Decision) error) (err error) {
	for i := 0; i < len(report.tables) && err == nil && (again || !report.sound[0].checked); i++ {
		err = r.scan(ctx, &report.tables[i], visit)
	}
	for i := 0; i < len(report.sound) && err == nil; i++ {
		if s := &report.sound[i]; again || !s.checked {
			err = r.parse(ctx, s, visit)
		}
	}
	return err
}

func looseAmong(spans []stream.Span) *seal.Markers {
	return setOf(slices.DeleteFunc(spans, func(span stream.Span) bool { return !span.IsLoose() }))
}

// checkKept reports whether a decision that is to be loaded has outlived a step of release 0.2.0. It fails if an earlier run has ordered that step to be finished.
func (r Restore) checkKept(ctx context.Context, report Report) (kept bool, _ error) {
	steps, omit := looseAmong(join(report.sound).Retired), r.omitted(report)
	if len(stream.SpansOf(steps)) == 0 {
		return false, nil
	}
	read, err := r.Cluster.Books(ctx)
	ordered := retention.Contents(read).Retirements()
	for _, order := range read.UnderWay { // it ends even though its run has stopped
		if order.Retire {
			ordered = append(ordered, order.Span)
		}
	}
	if finished := looseAmong(ordered); err == nil {
		err = r.each(ctx, report, true, func(d admin.Decision) error {
			if steps.Stage(d.Slot) != inSet || omit(d.Slot) {
				return ctx.Err()
			} else if kept = true; finished.Stage(d.Slot) == inSet && r.Undated != admin.RetireUndated {
				return fmt.Errorf("an earlier run has finished a retention step of release 0.2.0 here, so %q and other names without a date are retired for ever. "+
					"To keep them, restore into a new cluster. To go on without them, give --undated-names=retire", d.Slot)
			}
			return nil
		})
	}
	return kept, err
}

// checkSettled fails unless an operator has dealt with each slot that the old cluster had decided twice.
func (r Restore) checkSettled(ctx context.Context, conflicts []admin.Conflict) error {
	if len(conflicts) == 0 {
		return nil
	}
	ordered, err := r.Cluster.Books(ctx)
	if err != nil {
		return err
	}
	var open strings.Builder
	for _, c := range conflicts {
		found, err := r.Cluster.Inspect(ctx, c.Slot)
		if err != nil {
			return err
		}
		if found.Decision == nil && !slices.ContainsFunc(ordered.Receipts, func(r retention.Receipt) bool { return r.Retire && r.Span.Contains(c.Slot) }) {
			open.WriteString(c.String())
		}
	}
	if open.Len() > 0 {
		return fmt.Errorf("%w in the backup, so nothing was loaded:\n%sIn the new cluster, 'verdict import' the decision to keep for each, or retire it. Then run this again", ErrConflict, &open)
	}
	return nil
}

// loading is the import of a verified folder.
type loading struct {
	Restore
	report Report
	tables *tableLoad
	state  topology.Restore

	segments, decisions  int    // that are wholly loaded
	lastEnd, lastFullEnd string // of those segments
	saved                time.Time
	differing            int
}

func (l *loading) load(ctx context.Context, layout *topology.Map) error {
	skipped := l.loadedBefore()
	l.advance(skipped)
	l.tables.advanced = func() { l.Progress(l.tables.done + skipped) }

	all := join(l.report.sound)
	head, tail := l.frame(all)
	nodes, turn := l.Cluster.Spread(), new(atomic.Uint32)
	importer := admin.Importer{
		AtOnce:  min(batchesPerNode*len(nodes), maxBatches),
		Omit:    l.omitted(l.report),
		Undated: admin.KeepUndated, // of what Omit leaves
		First:   l.loadTables,
		Apply:   l.Cluster.ApplyNote,
		Held:    l.Cluster.Held,
		Send: func(ctx context.Context, batch []byte) (admin.Imported, error) {
			return nodes[turn.Add(1)%uint32(len(nodes))].Import(ctx, batch, l.keys(all))
		},
		Progress: func(line, _ int, result admin.Imported) { l.loaded(ctx, line-len(head), result) },
	}
	if layout.FillsGapsAtOpening() {
		importer.NameLogs = l.Cluster.NameLogs
	}
	export, into := io.Pipe()
	unread := make(chan error, 1)
	go func() {
		err := l.write(ctx, into, head, tail)
		unread <- err
		into.CloseWithError(err)
	}()
	_, err := importer.Import(ctx, export, len(head)+skipped)
	_ = export.Close() // which ends the writing, and never fails
	if cause := <-unread; cause != nil && !errors.Is(cause, io.ErrClosedPipe) {
		return cause
	}
	return cmp.Or(err, differ(l.differing))
}

func differ(slots int) error {
	if slots == 0 {
		return nil
	}
	return fmt.Errorf("%w: for those that were printed, this cluster held something else than the backup. Retire them here, or restore into a new cluster", ErrConflict)
}

func (l *loading) save(ctx context.Context, prefix, word string) error {
	if prefix == topology.LoadingTables {
		l.state.Loaded = withWord(l.state.Loaded, topology.Replacing, topology.Replacing+l.state.TablesWord())
	}
	l.state.Loaded = withWord(l.state.Loaded, prefix, word)
	_, err := l.Cluster.SetRestore(ctx, l.state)
	return err
}

// loadTables is the [admin.Importer.First]. If it stops early, the cluster goes on refusing imports: a load may have reached only a minority.
func (l *loading) loadTables(ctx context.Context, logs oncelog.LongLogs, kept func(slot string)) error {
	t := l.tables
	if len(t.lacking(t.before)) > 0 {
		run := rand.Text()[:8]
		period := "@" + cmp.Or(l.state.TablesPeriod(), run)
		if err := l.save(ctx, topology.LoadingTables, t.mark()+t.accepted()+t.announced()+"/"+run+period); err != nil {
			return err
		} else if err := t.run(ctx); err != nil {
			return err
		} else if damage := t.damage.Load(); damage != nil && (t.unsure || l.Share.Among > 1) {
			return fmt.Errorf("%w into a new cluster", *damage)
		} else if damage != nil {
			return errors.Join(*damage, l.save(ctx, topology.LoadingTables, t.subject+atRest+period))
		} else if t.differing > 0 && l.Share.Among > 1 {
			return differ(t.differing)
		} else if err := t.awaitOthers(ctx); err != nil {
			return err
		}
	}
	if l.differing += t.differing; l.state.TakesTables() {
		if err := l.save(ctx, topology.LoadingTables, ""); err != nil {
			return err
		}
	}
	steps := looseAmong(join(l.report.sound).Retired)
	for i := range l.report.tables {
		for slot, count := range l.report.tables[i].summary.Logs {
			logs.Add(slot, paxos.Record{}, count)
		}
		if steps.Len() == 0 {
			continue
		}
		err := l.scan(ctx, &l.report.tables[i], func(d admin.Decision) error {
			if steps.Stage(d.Slot) == inSet && !t.omit(d.Slot) {
				kept(strings.Clone(d.Slot))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

var errChanged = fmt.Errorf("%w, and has changed since it was verified", ErrDamaged)

// notes leaves out a seal that follows any damage, since decisions under it may be missing.
func (r Report) notes() (notes []admin.Note) {
	for _, span := range r.restored().Retired {
		notes = append(notes, admin.Note{Retired: &span})
	}
	for _, span := range join(r.sound[:r.unbroken]).Sealed {
		notes = append(notes, admin.Note{Sealed: &span})
	}
	for _, rule := range r.rules {
		notes = append(notes, admin.Note{Retention: &rule})
	}
	return notes
}

// frame returns the lines that come before the decisions, and the one after them.
func (l *loading) frame(all header) (head []any, tail any) {
	for _, note := range l.report.notes() {
		head = append(head, note)
	}
	first, tail := admin.Frames(all.Cluster, len(head)+all.Decisions)
	return slices.Insert(head, 0, first), tail
}

func (l *loading) write(ctx context.Context, to io.Writer, head []any, tail any) error {
	lines := json.NewEncoder(to)
	for _, line := range head {
		if err := lines.Encode(line); err != nil {
			return err
		}
	}
	for _, s := range l.report.sound {
		var err error
		if !s.salvaged {
			err = l.check(ctx, &s) // again: hours may have passed, and no import can be undone
		}
		if err == nil {
			err = l.unpack(ctx, s, to)
		}
		if isDamage(err) && !errors.Is(err, io.ErrClosedPipe) {
			return fmt.Errorf("%w: %s: %w", errChanged, s.name(), err)
		} else if err != nil {
			return err
		}
	}
	return lines.Encode(tail)
}

// advance notes that so many decisions of the segments are loaded. It names up to three places, since a running backup may merge small
// segments away before the next run: the End of the last full segment, the End of the last segment, and FIRST-END:COUNT for the
// segment that is under way. Each stands for all that comes before it, since every segment names the one that it follows.
func (l *loading) advance(done int) {
	within := ""
	for settled := l.report.settled(); l.segments < settled; l.segments++ {
		s := &l.report.sound[l.segments]
		if l.decisions+s.Decisions > done {
			within = fmt.Sprint(s.within(), done-l.decisions)
			break
		}
		if l.decisions, l.lastEnd = l.decisions+s.Decisions, s.End; s.size >= fullBytes {
			l.lastFullEnd = s.End
		}
	}
	words := []string{wordIn(l.state.Loaded, topology.LoadingTables), wordIn(l.state.Loaded, checkedWord), l.lastFullEnd, l.lastEnd, within}
	l.state.Loaded = strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
	l.Progress(l.tables.done + done)
}

func (s *segment) within() string { return fmt.Sprint(s.first, "-", s.End, ":") }

// loadedBefore returns how many decisions an earlier run is known to have loaded.
func (l *loading) loadedBefore() (done int) {
	places, before := strings.Fields(l.state.Loaded), 0
	for _, s := range l.report.sound[:l.report.unbroken] {
		for _, place := range places {
			if place == s.End {
				done = before + s.Decisions
			} else if digits, within := strings.CutPrefix(place, s.within()); within {
				count, _ := strconv.Atoi(digits) // zero skips none of the segment
				done = before + count
			}
		}
		before += s.Decisions
	}
	return done
}

func (l *loading) loaded(ctx context.Context, done int, result admin.Imported) {
	for _, slot := range result.Conflicts {
		l.Differs(slot)
	}
	if l.differing += len(result.Conflicts); l.differing > 0 {
		l.Progress(l.tables.done + done)
		return // a run that skipped this batch would pass for whole
	}
	if l.advance(done); time.Since(l.saved) >= saveEvery {
		_, _ = l.Cluster.SetRestore(ctx, l.state) // without it, the next run only does more
		l.saved = time.Now()
	}
}
