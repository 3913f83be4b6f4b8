package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/admin"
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

// covers reports whether part was merged into s.
func (s *segment) covers(part *segment) bool {
	return s.first <= part.first && part.last <= s.last && s.last-s.first > part.last-part.first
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
	// Damage names each segment that is missing or unsound. The two times count only the segments before the first.
	Damage []string `json:"damage,omitempty"`

	sound     []segment
	unbroken  int // so many of them come before any damage
	conflicts []admin.Conflict
}

// Status reads only the names and the headers, so it finds no damage further into a file.
func (f Folder) Status(ctx context.Context) (Report, error) { return f.survey(ctx, 0) }

// Verify reads every byte that a restore would.
func (f Folder) Verify(ctx context.Context) (Report, error) { return f.survey(ctx, 1<<63-1) }

// survey checks the whole of each segment that is smaller than checkBelow.
func (f Folder) survey(ctx context.Context, checkBelow int64) (r Report, _ error) {
	all, err := f.list()
	if err != nil {
		return r, err
	}
	var chain []segment
	for _, s := range all {
		if len(chain) == 0 || !chain[len(chain)-1].covers(&s) {
			chain = append(chain, s)
		}
	}
	faults := make([]error, len(chain))
	for i := range slices.Backward(chain) { // a running backup will merge the latest segments away
		if faults[i] = f.read(&chain[i], nil); faults[i] == nil && chain[i].size < checkBelow {
			faults[i] = f.check(&chain[i])
		}
		if ctx.Err() != nil {
			return r, ctx.Err()
		}
	}
	before, linked := &segment{}, true
	for i := range chain {
		s := &chain[i]
		if s.first > before.last+1 {
			r.Damage, linked = append(r.Damage, fmt.Sprintf("segments %d to %d are missing", before.last+1, s.first-1)), false
		}
		switch {
		case faults[i] != nil:
		case s.Cluster != cmp.Or(r.Cluster, s.Cluster):
			faults[i] = fmt.Errorf("it is of cluster %s, and the earlier segments are of %s", s.Cluster, r.Cluster)
		case s.first <= before.last || linked && s.Follows != before.End:
			// Its decisions are the cluster's all the same, but some before them may be in neither backup.
			r.Damage = append(r.Damage, s.name()+": it does not follow the segment before it, so two backups have been mixed")
		}
		if before, linked = s, faults[i] == nil; linked {
			r.add(s)
		} else {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %v", s.name(), faults[i]))
		}
	}
	together := join(r.sound)
	retired := setOf(together.Retired)
	for _, c := range together.Conflicts {
		if retired.Stage(c.Slot) != inSet {
			r.conflicts, r.Conflicts = append(r.conflicts, c), append(r.Conflicts, c.Slot)
		}
	}
	return r, nil
}

func (r *Report) add(s *segment) {
	r.Cluster, r.sound = s.Cluster, append(r.sound, *s)
	r.Segments, r.Bytes, r.Decisions = len(r.sound), r.Bytes+s.size, r.Decisions+s.Decisions
	if r.Damage == nil {
		r.Complete, r.Books, r.unbroken = s.Complete, s.Books, len(r.sound)
	}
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
	case r.Damage == nil:
		text += "It is INCOMPLETE: its first copy of all decisions has not ended.\n"
	default:
		text += "It is complete up to no time.\n"
	}
	if !r.Books.IsZero() {
		text += "Its seals and retention rules are as of " + Stamp(r.Books) + ".\n"
	}
	return text
}
