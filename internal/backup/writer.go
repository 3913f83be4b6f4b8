package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment a second would be 31 million files a year. So 32 segments of one length are merged into one, and any run
// that reaches fullBytes becomes a segment that is never merged again. A decision is thus written two to six times.
//
// A tool that copies the folder lists it first, and reads the files later. So the parts of a merged segment stay for
// keepParts, and a copy that takes less than that has either the parts or the whole.
const (
	mergeBits = 5
	fullBytes = 256 << 20
	keepParts = 10 * time.Minute
)

// These are written, and then renamed. An empty file takes the name again at once, since cp fails if a file that it has
// listed is gone.
const writeDraft, mergeDraft = ".writing", ".merging"

// writer is the only one to change its folder. One goroutine may append while another merges and prunes.
type writer struct {
	Folder
	cluster string

	mu      sync.Mutex
	chain   []segment
	merging [2]uint64 // the numbers of the latest merge, whose file appears before it is in the chain
}

// openWriter goes on with the backup in a folder, or begins one.
func openWriter(ctx context.Context, f Folder, cluster string) (*writer, error) {
	r, err := f.survey(ctx, func(s *segment) error {
		if err := f.read(s, nil); err != nil || s.size >= fullBytes {
			return err
		}
		return f.check(s)
	})
	switch {
	case err != nil:
		return nil, err
	case r.Cluster != "" && r.Cluster != cluster:
		return nil, fmt.Errorf("%s holds a backup of cluster %s, and this is cluster %s: give each cluster a folder of its own, also after a restore or a recovery", f.Dir, r.Cluster, cluster)
	case r.Damage != nil:
		return nil, fmt.Errorf("%s is damaged: %s. %s", f.Dir, strings.Join(r.Damage, "; "), mendIt)
	}
	// The last writer may have been killed before it synced a name, or the folder's own.
	_ = f.syncDir(f.FS.PathDir(f.path("."))) // the parent need not be readable
	return &writer{Folder: f, cluster: cluster, chain: r.sound}, f.syncDir(f.Dir)
}

const mendIt = "Put those segments back from a copy, or begin a backup in a new folder"

func (f Folder) syncDir(path string) error {
	dir, err := f.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (w *writer) segments() []segment {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.chain)
}

func (w *writer) latest() (s segment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.chain) > 0 {
		s = w.chain[len(w.chain)-1]
	}
	return s
}

// append adds a segment. It fills in the header's format, ids and links.
func (w *writer) append(h header, lines []byte) error {
	if err := w.audit(); err != nil {
		return err
	}
	before := w.latest()
	if h.Backup = before.Backup; before.last == 0 {
		h.Backup = rand.Text()
	}
	h.Format, h.Cluster, h.Follows, h.End = format, w.cluster, before.End, rand.Text()
	var body bytes.Buffer
	if len(lines) > 0 {
		_ = compress(&body, lines) // a buffer takes everything
	}
	h.Bytes = int64(body.Len())
	s := segment{first: before.last + 1, last: before.last + 1, header: h}
	err := w.publish(&s, writeDraft, func(to io.Writer) error {
		_, err := body.WriteTo(to)
		return err
	})
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.chain = append(w.chain, s)
	}
	return err
}

// audit fails unless the path still leads to every segment of the chain, and to no rival of them. A new segment's time
// speaks for all the earlier ones, which a job that expires old files, or a volume that is unmounted, may have taken away.
func (w *writer) audit() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.chain {
		s := w.chain[i]
		info, err := w.FS.Stat(w.path(s.name()))
		if err == nil && (info.Size() != s.size || !info.ModTime().Equal(s.modified)) {
			err = w.check(&s)
		}
		if err != nil {
			return w.explain(&s, err)
		}
		w.chain[i].modified = s.modified
	}
	all, err := w.list()
	rest := w.chain
	for _, s := range all {
		for len(rest) > 0 && rest[0].last < s.first {
			rest = rest[1:]
		}
		if own := len(rest) > 0 && (rest[0].sum == s.sum || rest[0].covers(&s)); !own && w.merging != [2]uint64{s.first, s.last} {
			return fmt.Errorf("%w: %s is of another backup. Begin a backup in a new folder", ErrDamaged, w.path(s.name()))
		}
	}
	return err
}

// publish writes a segment durably, and fills in its sum, size and time.
func (w *writer) publish(s *segment, draft string, body func(io.Writer) error) error {
	err := w.writeDraft(s, w.path(draft), body)
	if err == nil {
		err = w.FS.Rename(w.path(draft), w.path(s.name()))
	}
	if empty, err := w.FS.Create(w.path(draft), vfs.WriteCategoryUnspecified); err == nil { // which also frees a failed draft's space
		empty.Close()
	}
	if err == nil {
		err = w.syncDir(w.Dir)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("the disk of %s is full (%w). What was backed up is sound: make room, and run the same command again", w.Dir, err)
	}
	return err
}

func (w *writer) writeDraft(s *segment, path string, body func(io.Writer) error) (err error) {
	line, err := json.Marshal(s.header)
	if err != nil {
		return err
	}
	file, err := w.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if real, ok := file.(interface{ Chmod(fs.FileMode) error }); ok {
		_ = real.Chmod(0o600) // it holds the winners' keys; but not every file system has modes
	}
	sum := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(sum, file), 256<<10) // in this order, since a vfs.File may change what it is given
	if err := compress(out, append(line, '\n')); err != nil {
		return err
	} else if err := body(out); err != nil {
		return err
	} else if err := out.Flush(); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s.sum, s.size, s.modified = sumOf(sum), info.Size(), info.ModTime()
	return file.Sync()
}

// nextMerge returns the bounds of a run of segments that is due to be merged. They are equal if there is none.
func nextMerge(chain []segment) (from, to int) {
	level := func(i int) int { return (bits.Len64(chain[i].last-chain[i].first+1) - 1) / mergeBits }
	small, alike, size := 0, 0, int64(0) // where the small segments begin, and those of one level
	for i := range chain {
		if chain[i].size >= fullBytes {
			small, alike, size = i+1, i+1, 0
			continue
		} else if level(i) != level(alike) {
			alike = i
		}
		if size += chain[i].size; size >= fullBytes+fullBytes/16 { // a merge drops headers, and its result should be full
			return small, i + 1
		} else if i+1-alike == 1<<mergeBits {
			return alike, i + 1
		}
	}
	return 0, 0
}

// merge does all the merges that are due.
func (w *writer) merge(ctx context.Context) error {
	for ctx.Err() == nil {
		chain := w.segments()
		from, to := nextMerge(chain)
		if from == to {
			break
		}
		merged := segment{first: chain[from].first, last: chain[to-1].last, header: join(chain[from:to])}
		w.mu.Lock()
		w.merging = [2]uint64{merged.first, merged.last}
		w.mu.Unlock()
		if err := w.publish(&merged, mergeDraft, func(out io.Writer) error { return w.copyBodies(out, chain[from:to]) }); err != nil {
			return err
		}
		w.mu.Lock()
		w.chain = slices.Replace(w.chain, from, to, merged)
		w.mu.Unlock()
	}
	return nil
}

func (w *writer) copyBodies(to io.Writer, parts []segment) error {
	for _, part := range parts {
		err := w.read(&part, func(members *bufio.Reader) error {
			_, err := members.WriteTo(to)
			return err
		})
		if err != nil {
			return w.explain(&part, err)
		}
	}
	return nil
}

func (w *writer) explain(s *segment, err error) error {
	if errors.Is(err, errChecksum) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s: %w. %s", ErrDamaged, w.path(s.name()), err, mendIt)
	}
	return err
}

// prune deletes the parts of the segments that were merged before a time, once it has read those back.
// It leaves any file whose header does not show it to be such a part.
func (w *writer) prune(before time.Time) error {
	all, err := w.list()
	for i := 0; i+1 < len(all) && err == nil; i++ {
		merged := &all[i]
		if !merged.covers(&all[i+1]) {
			continue
		}
		if info, err := w.FS.Stat(w.path(merged.name())); err != nil {
			return w.explain(merged, err)
		} else if info.ModTime().After(before) {
			continue
		}
		for err = w.explain(merged, w.check(merged)); err == nil && i+1 < len(all) && merged.covers(&all[i+1]); i++ {
			if part := &all[i+1]; w.read(part, nil) == nil && merged.hasPart(part) {
				err = w.FS.Remove(w.path(part.name()))
			}
		}
	}
	return err
}
