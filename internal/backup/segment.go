// Package backup keeps a cluster's feed in a folder, and fills a new cluster from such a folder.
//
//   - segment.go: one file of the folder
//   - folder.go: which files make up the backup, and whether it is sound
//   - record.go: follows the feed, and writes a segment each second
//   - books.go: reads the seals and rules, and says as of when they are complete
//   - writer.go: adds segments durably, and merges small ones
//   - restore.go: imports the segments into a closed cluster
//
// A segment is never changed, and has its name only once it is durable. It holds the cursor that follows its decisions,
// so the segments are all the state that there is. Any run of them from the first is a backup as of some time.
package backup

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A segment is a gzip file of JSON lines. Its first gzip member is the header. The other members hold decisions as an
// export has them, so a merge copies those without unpacking them. Its name has the numbers of the first and the last
// write that it covers, and the beginning of the file's SHA-256:
//
//	000000000033-000000000064-9f86d081884c7d659a2feaa0c55ad015.jsonl.gz

const format = 1

// header is the first line of a segment. It also stands for a run of segments: see join.
type header struct {
	Format  int    `json:"verdict_backup"`
	Cluster string `json:"cluster"`
	// Backup is random, and the same in all of a folder's segments. A folder that release 0.2.0 began has none.
	Backup string `json:"backup,omitempty"`
	// End is random, and Follows is the End of the segment before. So segments of two backups never pass for one.
	Follows string `json:"follows,omitempty"`
	End     string `json:"end"`
	// Decisions counts the other lines, among which a slot may come more than once.
	Decisions int `json:"decisions"`
	// Bytes is the length of the other gzip members. Release 0.2.0 left it out, and it is then taken from the file.
	Bytes int64 `json:"bytes,omitempty"`

	// These are what the segment adds to the earlier ones.
	Retired   []stream.Span    `json:"retired,omitempty"`
	Reach     []Reach          `json:"reach,omitempty"`
	Ordered   []stream.Span    `json:"ordered,omitempty"` // retirements with a receipt, which a loose span may hide in Retired
	Unasked   []stream.Span    `json:"unasked,omitempty"` // of the segments that were merged into this one
	Sealed    []stream.Span    `json:"sealed,omitempty"`
	Conflicts []admin.Conflict `json:"conflicts,omitempty"`

	place
}

// place is where the backup stands at the end of a segment.
type place struct {
	// Complete is as in the feed, and zero until the first copy of all decisions has ended.
	Complete time.Time `json:"complete,omitzero"`
	// Books is a time such that the backup has every seal and rule from before it, by the clock of the backup's machine.
	Books  time.Time         `json:"books,omitzero"`
	Rules  []admin.Retention `json:"rules,omitempty"`
	Cursor string            `json:"cursor"`
	// PlainText is set once the cluster has said that it has run without TLS. It stands for the "doubted" that lines of release 0.2.0 lack.
	PlainText bool `json:"plain_text,omitempty"`
}

// join returns the header of some segments together.
func join(segments []segment) (h header) {
	if len(segments) == 0 {
		return h
	}
	last := segments[len(segments)-1]
	h = header{Format: format, Cluster: last.Cluster, Backup: last.Backup, Follows: segments[0].Follows, End: last.End, place: last.place}
	for _, s := range segments {
		h.Decisions, h.Bytes = h.Decisions+s.Decisions, h.Bytes+s.Bytes
		h.Retired, h.Sealed = append(h.Retired, s.Retired...), append(h.Sealed, s.Sealed...)
		h.addReach(s.Reach...)
		h.Unasked, h.Ordered = append(h.Unasked, s.unasked()...), append(h.Ordered, s.Ordered...)
		for _, c := range s.Conflicts {
			h.addConflict(c)
		}
	}
	h.Retired, h.Sealed = stream.SpansOf(setOf(h.Retired)), stream.SpansOf(setOf(h.Sealed)) // a watermark covers all its earlier steps
	h.Unasked, h.Ordered = stream.SpansOf(setOf(h.Unasked)), stream.SpansOf(setOf(h.Ordered))
	return h
}

func (h *header) addConflict(c admin.Conflict) {
	if i := slices.IndexFunc(h.Conflicts, func(known admin.Conflict) bool { return known.Slot == c.Slot }); i < 0 {
		h.Conflicts = append(h.Conflicts, c)
	} else if len(c.Choices) > len(h.Conflicts[i].Choices) {
		h.Conflicts[i] = c
	}
}

// inSet is the stage of every span in the result of setOf, which serves only as a set of names.
const inSet = seal.Retired

func setOf(spans []stream.Span) *seal.Markers { return stream.SetOf(spans, inSet) }

// segment is a file. Its size, time and header are set once it has been read.
type segment struct {
	first, last uint64
	sum         string
	size        int64
	modified    time.Time
	header
}

const suffix = ".jsonl.gz"

var segmentName = regexp.MustCompile(`^([0-9]{12})-([0-9]{12})-([0-9a-f]{32})` + regexp.QuoteMeta(suffix) + `$`)

func (s *segment) name() string {
	return fmt.Sprintf("%012d-%012d-%s%s", s.first, s.last, s.sum, suffix)
}

func parseName(name string) (s segment, ok bool) {
	parts := segmentName.FindStringSubmatch(name)
	if parts == nil {
		return s, false
	}
	s.first, _ = strconv.ParseUint(parts[1], 10, 64) // twelve digits fit
	s.last, _ = strconv.ParseUint(parts[2], 10, 64)
	s.sum = parts[3]
	return s, true
}

// covers reports whether part has numbers that were merged into s.
func (s *segment) covers(part *segment) bool {
	return s.first <= part.first && part.last <= s.last && s.last-s.first > part.last-part.first
}

// hasPart reports, from the two headers, whether a segment that s covers is of the same backup.
func (s *segment) hasPart(part *segment) bool {
	return part.Cluster == s.Cluster && part.Backup == s.Backup &&
		(part.first > s.first || part.Follows == s.Follows) && (part.last < s.last || part.End == s.End)
}

func sumOf(h hash.Hash) string { return fmt.Sprintf("%.16x", h.Sum(nil)) }

// compress writes one gzip member.
func compress(to io.Writer, text []byte) error {
	z, _ := gzip.NewWriterLevel(to, gzip.BestSpeed) // the level is valid
	if _, err := z.Write(text); err != nil {
		return err
	}
	return z.Close()
}

var errChecksum = errors.New("it does not match the checksum in its name, so it was cut short or damaged")

// read fills in a segment's size and header. Unless body is nil, it then gives that the other gzip members, and checks the
// whole file.
func (f Folder) read(s *segment, body func(members *bufio.Reader) error) error {
	file, err := f.FS.Open(f.path(s.name()))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	sum, rest := sha256.New(), &io.LimitedReader{R: file, N: info.Size()}
	in := bufio.NewReader(io.TeeReader(rest, sum))
	s.size, s.modified = info.Size(), info.ModTime()
	s.header, err = readHeader(in)
	if left := rest.N + int64(in.Buffered()); s.Bytes == 0 {
		s.Bytes = left
	} else if err == nil && s.Bytes != left {
		return errChecksum
	}
	if err == nil && body == nil {
		return nil
	} else if err == nil {
		err = body(in)
	}
	if _, unread := io.Copy(io.Discard, in); unread != nil {
		return unread
	} else if sumOf(sum) != s.sum {
		return errChecksum
	}
	return err
}

// check is read with nothing to do but to check the file.
func (f Folder) check(s *segment) error { return f.read(s, func(*bufio.Reader) error { return nil }) }

func readHeader(in *bufio.Reader) (h header, _ error) {
	z, err := gzip.NewReader(in)
	if err != nil {
		return h, err
	}
	z.Multistream(false)
	line, err := io.ReadAll(z)
	if err == nil {
		err = json.Unmarshal(line, &h)
	}
	if h.Format > format {
		return header{}, fmt.Errorf("it has format %d, and this release reads format %d; upgrade verdict", h.Format, format)
	}
	return h, err
}

// readLines is read for the text of a segment's decisions, if it has any.
func (f Folder) readLines(s *segment, use func(lines io.Reader) error) error {
	return f.read(s, func(members *bufio.Reader) error {
		if s.Decisions == 0 {
			return nil
		}
		lines, err := gzip.NewReader(members)
		if err != nil {
			return err
		}
		return use(lines)
	})
}

// unpack writes a segment's decisions.
func (f Folder) unpack(s segment, to io.Writer) error {
	return f.readLines(&s, func(lines io.Reader) error {
		_, err := io.Copy(to, lines)
		return err
	})
}

// parse is check, and also reads each decision as a restore does.
func (f Folder) parse(s *segment, visit func(admin.Decision) error) error {
	return f.readLines(s, func(lines io.Reader) error {
		count := 0
		for l, err := range admin.ReadLines(lines, 0) {
			if count++; err != nil {
				return err
			} else if err := visit(l.Decision); err != nil {
				return err
			}
		}
		if count != s.Decisions {
			return fmt.Errorf("it has %d decisions, and its header says %d", count, s.Decisions)
		}
		return nil
	})
}
