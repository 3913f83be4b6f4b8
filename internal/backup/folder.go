package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Folder is where a backup is kept, on a disk or in a bucket. Files whose names are not those of a backup are left alone.
type Folder struct {
	archive.Archive
	// Keys decrypt it. Without them, an encrypted backup shows only whether it is sound, and up to when it is complete.
	Keys archive.Keys
}

// At returns the folder at a path.
func At(dir string) Folder { return Folder{Archive: archive.InFolder(vfs.Default, dir)} }

// unreachableError is a failure to get a file that says nothing about the file.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// isDamage reports whether a failed read shows a fault of the backup. To take any other failure for one would let
// --accept-damage leave out sound files.
func isDamage(err error) bool {
	return err != nil && !errors.As(err, new(unreachableError)) && !errors.Is(err, archive.ErrNoKey)
}

// file remembers its first failure, which a decoder may report as something else.
type file struct {
	io.ReadCloser
	ctx     context.Context
	failure error
}

func (f Folder) open(ctx context.Context, name string) (*file, error) {
	opened, err := f.Get(ctx, name)
	if err != nil {
		return nil, judge(ctx, err)
	}
	return &file{ReadCloser: opened, ctx: ctx}, nil
}

func (f *file) Read(p []byte) (n int, err error) {
	if err = cmp.Or(f.failure, f.ctx.Err()); err == nil {
		n, err = f.ReadCloser.Read(p)
	}
	if err != nil && err != io.EOF {
		f.failure = judge(f.ctx, err)
		return n, f.failure
	}
	return n, err
}

// judge takes only a file that is gone for damage, or one that a disk cannot read.
func judge(ctx context.Context, err error) error {
	_, passing := errors.AsType[archive.PassingError](err)
	if !passing && ctx.Err() == nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)) {
		return err
	}
	return unreachableError{err}
}

// twice repeats a read that has found wrong bytes, which may have been changed on their way.
func twice(read func() error) error {
	if err := read(); !isDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return read()
}

var errUnlisted = errors.New("the storage has it, and does not list it yet")

// unlisted asks for a file that a listing lacks. Its error is fs.ErrNotExist only if the file is absent, and errUnlisted if it is there.
func (f Folder) unlisted(ctx context.Context, name string) error {
	file, err := f.open(ctx, name)
	if err == nil {
		file.Close()
		err = unreachableError{archive.PassingError{Err: errUnlisted}}
	} else if isDamage(err) && errors.Is(err, fs.ErrNotExist) {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s: %w", name, err)
}

func (f Folder) put(ctx context.Context, name string, fill func(io.Writer) error) error {
	err := f.Put(ctx, name, fill)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("the disk of %s is full (%w). What was backed up is sound: make room, and run the same command again", f, err)
	}
	return err
}

// list returns the segments in order, each merged one before its parts.
func (f Folder) list(ctx context.Context) ([]segment, error) {
	listed, err := f.List(ctx, "")
	return segmentsAmong(listed), err
}

// gapListings is how many listings of a bucket must lack a segment, whose name nothing else tells.
const gapListings = 4

// listSurely is list, and asks again for the segments of any gap.
func (f Folder) listSurely(ctx context.Context) ([]segment, error) {
	all, err := f.list(ctx)
	for times := 1; err == nil && times < gapListings && archive.IsS3(f.String()); times++ {
		gaps, highest := gapsAmong(all)
		if gaps == nil {
			break
		} else if !sleep.For(ctx, storagePause) {
			return nil, ctx.Err()
		}
		all, err = f.list(ctx)
		all = slices.DeleteFunc(all, func(s segment) bool { return s.first > highest }) // which may follow a newer gap
	}
	return all, err
}

// gapsAmong also returns the highest number of any segment.
func gapsAmong(all []segment) (gaps []string, highest uint64) {
	for _, s := range all {
		if s.first > highest+1 {
			gaps = append(gaps, fmt.Sprintf("segments %d to %d are missing", highest+1, s.first-1))
		}
		highest = max(highest, s.last)
	}
	return gaps, highest
}

func segmentsAmong(listed []archive.Object) (all []segment) {
	for _, o := range listed {
		if s, ok := parseName(o.Name); ok {
			s.size, s.modified = o.Size, o.Modified
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(a.sum, b.sum))
	})
	return all
}

// Report says what a folder holds.
type Report struct {
	Cluster   string `json:"cluster"`
	Segments  int    `json:"segments"`
	Tables    int    `json:"tables,omitempty"`
	Encrypted bool   `json:"encrypted,omitempty"`
	Bytes     int64  `json:"bytes"`
	Decisions int    `json:"decisions"` // with repeats
	// Complete, unless zero, is a time such that the folder has every decision which a client was told before it.
	Complete time.Time `json:"complete,omitzero"`
	// Books is the same for the seals and the retention rules.
	Books time.Time `json:"books,omitzero"`
	// Conflicts are the slots that the cluster has decided twice.
	Conflicts []string `json:"conflicts,omitempty"`
	// Damage names each file that is missing, unsound or of another backup. The two times count only the sound
	// segments that follow each other from the first, and none if a table is damaged.
	Damage []string `json:"damage,omitempty"`

	sound     []segment
	unsound   []unsound
	tables    []table // by set and group, with those that have a fault
	unopened  bool    // it is encrypted, and no key was given
	unbroken  int     // so many of them follow each other from the first
	broken    bool    // those are not the whole backup
	mixed     bool    // some segments are of another backup
	rules     []admin.Retention
	trims     admin.Trims // once a restore has looked for their batches
	late      admin.LateClaims
	conflicts []admin.Conflict
	winners   map[string]admin.Decision // one decision of each owner, and a doubted one if there is any
}

// Status reads only the names, the headers and the indexes, so it finds no damage further into a file.
func (f Folder) Status(ctx context.Context) (Report, error) {
	return f.survey(ctx, false, func(s *segment) error { return f.read(ctx, s, nil) })
}

// Verify reads every byte that a restore would, and parses every decision that it can decrypt.
func (f Folder) Verify(ctx context.Context) (Report, error) { return f.verify(ctx, true, nil) }

// verify reads only the header of a segment that was checked before.
func (f Folder) verify(ctx context.Context, wholeTables bool, checked func(*segment) bool) (Report, error) {
	winners := map[string]admin.Decision{}
	note := func(d admin.Decision) error {
		if winners[d.Owner].Format4 != paxos.Doubted {
			winners[d.Owner] = d
		}
		return nil
	}
	report, err := f.survey(ctx, wholeTables, func(s *segment) error {
		if checked != nil {
			err := f.read(ctx, s, nil)
			if s.checked = checked(s); err != nil || s.checked {
				return err
			}
		}
		return f.parse(ctx, s, func(d admin.Decision) error {
			s.hasClaims = s.hasClaims || isOfClaim(d.Slot)
			return note(d)
		})
	})
	for _, t := range report.tables {
		for owner, w := range t.summary.Winners {
			_ = note(w.decision(owner)) // which never fails
		}
	}
	report.winners = winners
	return report, err
}

// sorting divides a folder's segments. Each list has the latest first.
type sorting struct {
	Folder
	check   func(*segment) error
	failure error // that is no damage

	chain   []segment // sound, and covered by no sound one
	strays  []segment // sound, and covered by one of another backup
	unsound []unsound
}

type unsound struct {
	segment
	fault error
}

// sift notes a failure that is no damage.
func (o *sorting) sift(err error) error {
	if !isDamage(err) {
		o.failure = cmp.Or(o.failure, err)
	}
	return err
}

// take sorts a listing. An unsound segment gives way to its parts, if the folder still has any.
func (o *sorting) take(ctx context.Context, listed []segment) {
	var runs [][]segment // each is a segment, and then those that it covers
	for _, s := range listed {
		if last := len(runs) - 1; last >= 0 && runs[last][0].covers(&s) {
			runs[last] = append(runs[last], s)
		} else {
			runs = append(runs, []segment{s})
		}
	}
	for _, run := range slices.Backward(runs) { // a running backup will merge the latest segments away
		whole, parts := run[0], run[1:]
		if o.failure = cmp.Or(o.failure, ctx.Err()); o.failure != nil {
			return
		} else if fault := o.sift(o.check(&whole)); fault != nil {
			o.take(ctx, parts)
			o.unsound = append(o.unsound, unsound{whole, fault})
			continue
		}
		o.chain = append(o.chain, whole)
		unread := o.readHeaders(ctx, parts)
		for i, part := range parts { // one that cannot be read is not needed, and may just have been pruned
			if o.sift(unread[i]) != nil || whole.hasPart(&part) {
				continue
			} else if fault := o.sift(o.check(&part)); fault != nil {
				o.unsound = append(o.unsound, unsound{part, fault})
			} else {
				o.strays = append(o.strays, part)
			}
		}
	}
}

// readHeaders reads many at once, since a backup that may not delete keeps a part for each second.
func (f Folder) readHeaders(ctx context.Context, parts []segment) []error {
	errs := make([]error, len(parts))
	var reading errgroup.Group
	reading.SetLimit(tablesAtOnce())
	for i := range parts {
		reading.Go(func() error {
			errs[i] = f.read(ctx, &parts[i], nil)
			return nil
		})
	}
	_ = reading.Wait() // errs has them
	return errs
}

// survey takes a segment for sound if it passes check, which must read its header. With wholeTables it reads their data too.
func (f Folder) survey(ctx context.Context, wholeTables bool, check func(*segment) error) (r Report, _ error) {
	all, err := f.listSurely(ctx)
	if err != nil {
		return r, err
	}
	found := sorting{Folder: f, check: func(s *segment) error { return twice(func() error { return check(s) }) }}
	if found.take(ctx, all); found.failure != nil {
		return r, found.failure
	}
	var named uint64
	r.Damage, named = gapsAmong(all)
	for _, s := range slices.Backward(found.unsound) {
		r.Damage = append(r.Damage, fmt.Sprintf("%s: %v", s.name(), s.fault))
	}
	var before segment
	for _, s := range slices.Backward(found.chain) {
		r.Cluster = cmp.Or(r.Cluster, s.Cluster)
		gap := s.first > before.last+1
		mixed := s.Cluster != r.Cluster || s.first <= before.last || !gap && s.Follows != before.End
		r.broken, before = r.broken || gap || mixed, s
		if r.add(s, mixed); !r.broken {
			r.Complete, r.Books, r.unbroken = s.Complete, s.Books, len(r.sound)
		}
	}
	r.broken, r.rules = r.broken || named > before.last, join(r.sound).Rules
	for _, s := range found.strays {
		r.add(s, true)
	}
	r.unsound = found.unsound
	if err := r.addTables(ctx, f, wholeTables); err != nil {
		return r, err
	}
	r.findConflicts()
	return r, nil
}

func (r *Report) findConflicts() {
	together := join(r.sound)
	r.conflicts, r.Conflicts = nil, nil
	for _, t := range r.tables {
		for _, c := range t.summary.Conflicts {
			together.addConflict(c)
		}
	}
	retired := together.retiredNames()
	for _, c := range together.Conflicts {
		if !retired(c.Slot) {
			r.conflicts, r.Conflicts = append(r.conflicts, c), append(r.Conflicts, c.Slot)
		}
	}
}

// addTables follows the segments, so that it finds every table which one of those counts on. Only mixed backups have several sets.
func (r *Report) addTables(ctx context.Context, f Folder, whole bool) error {
	seen := map[tableSet]bool{{}: true}
	for _, s := range r.sound {
		r.Encrypted = r.Encrypted || s.Encrypted
		if r.unopened = r.Encrypted && !f.Keys.Decrypts(); seen[s.Tables] {
			continue
		}
		seen[s.Tables] = true
		if err := r.addSet(ctx, f, s.place, whole); err != nil {
			return err
		}
	}
	return nil
}

func (r *Report) addSet(ctx context.Context, f Folder, of place, whole bool) error {
	owed := slices.ContainsFunc(r.sound, func(s segment) bool { return s.Tables == of.Tables && !s.Complete.IsZero() })
	tables, err := f.findTables(ctx, of.Tables, owed, whole)
	if err != nil {
		return err
	}
	damaged := func(why string) {
		r.Damage = append(r.Damage, why)
		r.Complete, r.Books, r.unbroken, r.broken = time.Time{}, time.Time{}, 0, true
	}
	for i := range tables {
		if t := &tables[i]; t.fault == nil {
			r.Tables, r.Bytes, r.Decisions = r.Tables+1, r.Bytes+t.Bytes, r.Decisions+t.Decisions
		} else if owed || t.files != nil || !errors.Is(t.fault, fs.ErrNotExist) {
			damaged(t.fault.Error())
		}
	}
	sum := sumOfTables(tables)
	if !slices.ContainsFunc(tables, isDamaged) && slices.ContainsFunc(r.sound, func(s segment) bool { return s.Tables == of.Tables && s.TableSum != "" && s.TableSum != sum }) {
		damaged(errRewritten.Error())
	}
	if r.tables = append(r.tables, tables...); !whole {
		return nil
	}
	return f.salvage(ctx, r.tables[len(r.tables)-len(tables):], of.Encrypted)
}

// add takes a sound segment, which may be of another backup than the one before it.
func (r *Report) add(s segment, mixed bool) {
	if r.mixed = r.mixed || mixed; s.Cluster != r.Cluster {
		r.Damage = append(r.Damage, fmt.Sprintf("%s: it is of cluster %s, and the first segment is of %s", s.name(), s.Cluster, r.Cluster))
		return
	} else if mixed { // its decisions are the cluster's all the same, but some before them may be in neither backup
		r.Damage = append(r.Damage, s.name()+": it does not follow the segment before it, so two backups have been mixed")
	}
	r.sound = append(r.sound, s)
	r.Segments, r.Bytes, r.Decisions = len(r.sound), r.Bytes+s.size, r.Decisions+s.Decisions
}

// Stamp returns a time as backups and restores state it. It rounds down.
func Stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02T15:04:05.000Z")
}

// String returns the report for a terminal.
func (r Report) String() string {
	tables := ""
	if r.Tables > 0 {
		tables = fmt.Sprint(r.Tables, " tables and ")
	}
	text := fmt.Sprintf("A backup of cluster %s: %d decisions, repeats included, in %s%d segments of %d bytes in all.\n", r.Cluster, r.Decisions, tables, r.Segments, r.Bytes)
	if r.unopened {
		text += "It is encrypted, and without --identity nothing shows that a key still opens it.\n"
	}
	for _, damage := range r.Damage {
		text += "DAMAGED: " + damage + ".\n"
	}
	for _, slot := range r.Conflicts {
		text += fmt.Sprintf("The cluster has decided slot %q twice.\n", slot)
	}
	switch {
	case !r.Complete.IsZero():
		text += "It is complete up to " + Stamp(r.Complete) + ".\n"
	case !r.broken:
		text += "It is INCOMPLETE: its first copy of all decisions has not ended.\n"
	default:
		text += "It is complete up to no time.\n"
	}
	if !r.Books.IsZero() {
		text += "Its seals and retention rules are as of " + Stamp(r.Books) + ".\n"
	}
	return text
}
