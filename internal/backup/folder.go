package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Folder is where a backup is kept. Files whose names are not those of segments are left alone.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// At returns the folder at a path.
func At(dir string) Folder { return Folder{vfs.Default, dir} }

func (f Folder) path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// list returns the segments in order, each merged one before its parts.
func (f Folder) list() (all []segment, _ error) {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		if s, ok := parseName(name); ok {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(a.sum, b.sum))
	})
	return all, err
}

// Report says what a folder holds.
type Report struct {
	Cluster   string `json:"cluster"`
	Segments  int    `json:"segments"`
	Bytes     int64  `json:"bytes"`
	Decisions int    `json:"decisions"` // with repeats
	// Complete, unless zero, is a time such that the folder has every decision which a client was told before it.
	Complete time.Time `json:"complete,omitzero"`
	// Books is the same for the seals and the retention rules.
	Books time.Time `json:"books,omitzero"`
	// Conflicts are the slots that the cluster has decided twice.
	Conflicts []string `json:"conflicts,omitempty"`
	// Damage names each segment that is missing, unsound or of another backup. The two times count only the sound
	// segments that follow each other from the first.
	Damage []string `json:"damage,omitempty"`

	sound     []segment
	unbroken  int  // so many of them follow each other from the first
	broken    bool // those are not the whole backup
	mixed     bool // some segments are of another backup
	rules     []admin.Retention
	conflicts []admin.Conflict
	winners   map[string]admin.Decision // one decision of each owner, and a doubted one if there is any
}

// Status reads only the names and the headers, so it finds no damage further into a file.
func (f Folder) Status(ctx context.Context) (Report, error) {
	return f.survey(ctx, func(s *segment) error { return f.read(s, nil) })
}

// Verify reads every byte that a restore would, and parses every decision.
func (f Folder) Verify(ctx context.Context) (Report, error) {
	winners := map[string]admin.Decision{}
	report, err := f.survey(ctx, func(s *segment) error {
		return f.parse(s, func(d admin.Decision) error {
			if winners[d.Owner].Format4 != paxos.Doubted {
				winners[d.Owner] = d
			}
			return nil
		})
	})
	report.winners = winners
	return report, err
}

// sorting divides a folder's segments. Each list has the latest first.
type sorting struct {
	Folder
	check func(*segment) error

	chain   []segment // sound, and covered by no sound one
	strays  []segment // sound, and covered by one of another backup
	unsound []unsound
}

type unsound struct {
	segment
	fault error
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
		if ctx.Err() != nil {
			return
		} else if fault := o.check(&whole); fault != nil {
			o.take(ctx, parts)
			o.unsound = append(o.unsound, unsound{whole, fault})
			continue
		}
		o.chain = append(o.chain, whole)
		for _, part := range parts { // one that cannot be read is not needed, and may just have been pruned
			if o.read(&part, nil) != nil || whole.hasPart(&part) {
				continue
			} else if fault := o.check(&part); fault != nil {
				o.unsound = append(o.unsound, unsound{part, fault})
			} else {
				o.strays = append(o.strays, part)
			}
		}
	}
}

// survey takes a segment for sound if it passes check, which must read its header.
func (f Folder) survey(ctx context.Context, check func(*segment) error) (r Report, _ error) {
	all, err := f.list()
	if err != nil {
		return r, err
	}
	found := sorting{Folder: f, check: check}
	if found.take(ctx, all); ctx.Err() != nil {
		return r, ctx.Err()
	}
	var named uint64 // the highest number of any file
	for _, s := range all {
		if s.first > named+1 {
			r.Damage = append(r.Damage, fmt.Sprintf("segments %d to %d are missing", named+1, s.first-1))
		}
		named = max(named, s.last)
	}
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
	together := join(r.sound)
	retired := together.retiredNames()
	for _, c := range together.Conflicts {
		if !retired(c.Slot) {
			r.conflicts, r.Conflicts = append(r.conflicts, c), append(r.Conflicts, c.Slot)
		}
	}
	return r, nil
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
	text := fmt.Sprintf("A backup of cluster %s: %d decisions, repeats included, in %d segments of %d bytes in all.\n", r.Cluster, r.Decisions, r.Segments, r.Bytes)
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
