package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	strict "github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Page is a node's answer to a request for a group's decisions.
type Page struct {
	Cluster   string     `json:"cluster"` // the id of the answering node's cluster
	Decisions []Decision `json:"decisions"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	// Retired covers the decisions that are left out.
	Retired []stream.Span `json:"retired,omitempty"`
	// HalfRetired has the spans of [stream.HalfRetiredAbove].
	HalfRetired []stream.Span `json:"half_retired,omitempty"`
	// Notes, on the first page of the first group, are the seals that were finished before it was read, and the rules.
	Notes []Note `json:"notes,omitempty"`
	// Unheard, beside the notes, has the groups that have not confirmed them. Only a caller that accepts gaps gets such a page.
	Unheard []uint32 `json:"unheard,omitempty"`
	Next    string   `json:"next,omitempty"` // empty on the last page
}

// ForJSON returns a value that has the same JSON as the page, and takes less work to encode: what a
// MarshalJSON returns is scanned once more.
func (p Page) ForJSON() any {
	lines := make([]line, len(p.Decisions))
	for i, d := range p.Decisions {
		lines[i] = d.line()
	}
	return struct {
		Page
		Decisions []line `json:"decisions"`
	}{p, lines}
}

// decodePage is decode with the faster library.
func decodePage(body []byte, err error) (page Page, _ error) {
	if err == nil {
		err = strict.Unmarshal(body, &page)
	}
	return page, err
}

// Position is how far an export has come. Decisions are in order of group and
// then of name, so the last one written is all that it takes to resume.
type Position struct {
	Group   uint32
	After   string
	Written int
	// Conflicts counts the lines, besides those Written, of slots that were decided more than once.
	Conflicts int
	// Skipped counts the groups that were left out, wholly or in part.
	Skipped int
	// Beside is where ToFile has put an export with gaps, if its path was taken.
	Beside  string
	begun   bool          // the header is written
	notes   int           // lines
	retired *seal.Markers // of which a note is written
	half    []stream.Span // that wait for a note
}

// Exporter writes out the decisions of a cluster. Each page that it fetches is read from a majority of its group.
type Exporter struct {
	Map    *topology.Map
	Prefix string // of the slots to export
	// Fetch returns the page of a group that follows a slot.
	Fetch    func(ctx context.Context, group uint32, prefix, after string) (Page, error)
	Progress func(Position)
	// Books is that of a [Client].
	Books func(context.Context) (Books, error)
	// Ahead is how many further groups are fetched beside the one that is being written.
	Ahead int
	// Skip, if set, is told of each group that is unavailable, and the export goes on without that group.
	Skip func(group uint32, why error)
}

// Export writes the decisions from a position on, and returns where it stopped.
// Without Skip it stops at the first group that fails, for a gap would go unnoticed.
func (e Exporter) Export(ctx context.Context, at Position, to io.Writer) (Position, error) {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	if !at.begun {
		if err := lines.Encode(e.header()); err != nil {
			return at, err
		}
		at.begun = true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := Lookahead[Page]{Groups: len(e.Map.Groups), Fetch: func(ctx context.Context, group uint32, after string) (Page, error) {
		return e.Fetch(ctx, group, e.Prefix, after)
	}}
	skipped := map[uint32]bool{}
	skip := func(group uint32, why error) error {
		if skipped[group] {
			return nil
		}
		e.Skip(group, why)
		skipped[group], at.Skipped = true, at.Skipped+1
		return lines.Encode(frame{Kind: gap, Group: fmt.Sprint(group)})
	}
	for int(at.Group) < len(e.Map.Groups) {
		ahead := e.Ahead
		if at.Group == 0 && at.After == "" {
			ahead = 0 // no group may be read before the seals are
		}
		page, err := pages.Page(ctx, at.Group, at.After, ahead)
		if _, unavailable := errors.AsType[UnavailableError](err); unavailable && e.Skip != nil && ctx.Err() == nil {
			if err := skip(at.Group, err); err != nil {
				return at, err
			}
			at.Group, at.After = at.Group+1, ""
			continue
		} else if err != nil {
			return at, err
		}
		if page.Cluster != e.Map.Cluster.String() {
			return at, fmt.Errorf("the endpoints belong to two clusters, %s and %s: give those of one", e.Map.Cluster, page.Cluster)
		}
		for _, group := range page.Unheard {
			if err := skip(group, errors.New("it has no majority that has confirmed its seals")); err != nil {
				return at, err
			}
		}
		if page, err = e.withHalfRetired(ctx, &at, page); err != nil {
			return at, err
		} else if err := at.writeNotes(lines, page); err != nil {
			return at, err
		}
		// Conflicts are written before decisions. Recover stops reading at one, so a resumed export repeats this page, and
		// its conflicts are still counted.
		for _, c := range page.Conflicts {
			if err := lines.Encode(c); err != nil {
				return at, err
			}
			at.Conflicts++
		}
		for _, d := range page.Decisions {
			if err := lines.Encode(d.line()); err != nil {
				return at, err
			}
		}
		if err := out.Flush(); err != nil {
			return at, err
		}
		at.Written += len(page.Decisions)
		if at.After = page.Next; page.Next == "" {
			at.Group++
		}
		e.Progress(at)
	}
	if err := at.writeNotes(lines, at.lastRetirements(e.Prefix)); err != nil {
		return at, err
	}
	return at, cmp.Or(lines.Encode(frame{Kind: trailer, Lines: at.Written + at.Conflicts + at.notes}), out.Flush())
}

// writeNotes writes a retired span only once, though every group names it.
func (at *Position) writeNotes(lines *json.Encoder, page Page) error {
	notes, news := slices.Clone(page.Notes), []seal.Marker(nil)
	for _, span := range page.Retired {
		if at.retired.StageOf(span.Span) != seal.Retired {
			notes, news = append(notes, Note{Retired: &span}), append(news, seal.Marker{Span: span.Span, Stage: seal.Retired})
		}
	}
	at.retired, at.notes = at.retired.With(news...), at.notes+len(notes)
	for _, note := range notes {
		if err := lines.Encode(note); err != nil {
			return err
		}
	}
	return nil
}

// SparingStopped returns the Fetch of an exporter with Skip. It gives each group that is stopped now one try, and not the client's whole Timeout.
func (c *Client) SparingStopped(ctx context.Context) (func(context.Context, uint32, string, string) (Page, error), error) {
	view, err := c.Overview(ctx)
	return func(ctx context.Context, group uint32, prefix, after string) (Page, error) {
		path := exportPath(group, prefix, after) + "&gaps=true"
		if address := c.chosen.Load(); address != nil && view.Groups[group].Health == Stopped {
			page, err := decodePage(c.Call(ctx, http.MethodGet, *address, path, nil))
			if err != nil {
				err = UnavailableError{err}
			}
			return page, err
		}
		return decodePage(c.callAny(ctx, http.MethodGet, path, nil))
	}, err
}

func (e Exporter) header() frame {
	return frame{Kind: header, Cluster: e.Map.Cluster.String(), Prefix: e.Prefix}
}

// Recover reads what an interrupted export wrote. It returns the position after
// the last good decision, and the number of bytes up to there.
func (e Exporter) Recover(from io.Reader) (at Position, size int64, err error) {
	var read int64
	for in, notes := bufio.NewReader(from), 0; ; {
		text, err := in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return at, size, err
		}
		var d Decision
		switch read += int64(len(text)); {
		case err == nil && !at.begun && frameOf(text) == e.header():
			at.begun = true
		case err == nil && at.begun && isNote(text) && json.Unmarshal(text, new(Note)) == nil:
			notes++
			continue // the page that follows the last decision has its notes again
		case err == nil && at.begun && json.Unmarshal(text, &d) == nil:
			at.Group, at.After, at.Written, at.notes = e.Map.Locate(d.Slot).Group, d.Slot, at.Written+1, notes
		default:
			return at, size, nil
		}
		size = read
	}
}

// ToFile exports to a file, which appears only once it is complete. Until then it writes
// beside it, under a name that only an export of the same cluster and prefix would resume.
//
// A lock keeps other exports from that name. Nothing else heeds the lock, so in the end the file is moved out of
// everyone's way and compared with what was written.
func (e Exporter) ToFile(ctx context.Context, path string, resume bool) (at Position, err error) {
	partial := fmt.Sprintf("%s.%08x.partial", path, crc32.ChecksumIEEE([]byte(e.Map.Cluster.String()+e.Prefix)))
	unlock, err := lockPartial(partial, path)
	if err != nil {
		return at, err
	}
	defer unlock()
	if _, err := os.Stat(partial + outdated); !errors.Is(err, fs.ErrNotExist) {
		if err := removePartial(partial); err != nil {
			return at, err
		}
	}
	written := sha256.New()
	if at, err = e.toPartial(ctx, partial, resume, written); err != nil {
		return at, err
	}
	private := partial + "." + rand.Text()
	if err := os.Rename(partial, private); err != nil {
		return at, err
	}
	defer func() { _ = os.Remove(private) }() // one with a gap must not be resumed
	defer func() { _ = os.Remove(partial + outdated) }()
	if err := checkSum(private, written.Sum(nil)); err != nil {
		return at, err
	}
	if _, err := os.Lstat(path); at.Skipped > 0 && !errors.Is(err, fs.ErrNotExist) { // it may be the last copy of the skipped groups
		at.Beside = path + ".incomplete-" + rand.Text()[:8]
	}
	return at, vfs.RenameDurably(private, cmp.Or(at.Beside, path))
}

func lockPartial(partial, path string) (unlock func(), err error) {
	if unlock, err = Lock(partial + ".lock"); err != nil {
		return nil, fmt.Errorf("%w: if another export is writing %s, wait for it or stop it", err, path)
	}
	return unlock, nil
}

// outdated ends the name of an empty file, which says that the partial file beside it must not be resumed.
const outdated = ".outdated"

// DiscardPartial removes what interrupted exports to a file have left. A new export does so before anything that may
// fail. Otherwise its resumption would go on from an older one's place, and lack what was decided between the two.
// The file of an export that still runs is only marked as outdated, and DiscardPartial then fails.
func DiscardPartial(path string) error {
	dir, name := filepath.Split(path)
	entries, err := os.ReadDir(cmp.Or(dir, "."))
	if err != nil {
		return err
	}
	isPartial := regexp.MustCompile(`^\.[0-9a-f]{8}\.partial$`).MatchString
	for _, entry := range entries {
		if suffix, ok := strings.CutPrefix(entry.Name(), name); ok && isPartial(suffix) {
			err = errors.Join(err, discard(path+suffix, path))
		}
	}
	return err
}

func discard(partial, path string) error {
	unlock, err := lockPartial(partial, path)
	if err != nil {
		return errors.Join(err, writeEmpty(partial+outdated))
	}
	defer unlock()
	return removePartial(partial)
}

// removePartial needs the lock. It first empties the file, since a crash may undo a removal.
func removePartial(partial string) error {
	if err := writeEmpty(partial); err != nil {
		return err
	}
	if err := os.Remove(partial + outdated); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Remove(partial)
}

func writeEmpty(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// toPartial exports to a file and syncs it. It gives sum all that the file should then hold.
func (e Exporter) toPartial(ctx context.Context, path string, resume bool, sum io.Writer) (at Position, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return at, err
	}
	var kept int64
	if resume {
		at, kept, err = e.Recover(file)
	}
	if err == nil {
		err = file.Truncate(kept)
	}
	if err == nil {
		_, err = io.CopyN(sum, io.NewSectionReader(file, 0, kept), kept)
	}
	if err == nil {
		// Not by appending: if the file is cut meanwhile, this leaves zeros, at which Recover stops.
		at, err = e.Export(ctx, at, io.MultiWriter(io.NewOffsetWriter(file, kept), sum))
	}
	return at, errors.Join(err, file.Sync(), file.Close())
}

func checkSum(path string, want []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), want) {
		return errors.New("something else changed the file while it was being written, so it has been removed")
	}
	return nil
}
