package admin

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	strict "github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// An export begins with a header and ends with a trailer, so that one which was cut at the end of a line does not
// pass for whole. A cluster that was restored from it would decide the missing slots again.
//
//	{"verdict_export":"header","cluster":"5f0c…","prefix":"payment/"}
//	{"slot":"payment/1","value":"capture","owner":"billing","key":"7"}
//	{"verdict_export":"trailer","lines":1}
//
// A line may also be a Note. Where a group was skipped there is a gap, and such an export does not pass for whole either.
// Decisions outside any header and trailer, as another system writes them, are taken as they are.

// frame is a header, a trailer or a gap.
type frame struct {
	Kind    string `json:"verdict_export"`
	Cluster string `json:"cluster,omitempty"`
	Prefix  string `json:"prefix,omitempty"`
	Lines   int    `json:"lines,omitempty"` // between the two
	Group   string `json:"group,omitempty"` // of a gap
}

const header, trailer, gap = "header", "trailer", "gap"

// Frames returns the header and the trailer for so many lines, to be written as JSON.
func Frames(cluster string, lines int) (first, last any) {
	return frame{Kind: header, Cluster: cluster}, frame{Kind: trailer, Lines: lines}
}

// frameOf returns the zero frame for any other line.
func frameOf(text []byte) (f frame) {
	if !bytes.Contains(text, []byte(`"verdict_export"`)) || strict.Unmarshal(text, &f, strict.RejectUnknownMembers(true)) != nil {
		return frame{}
	}
	return f
}

// maxLine has room for the largest decision with every byte escaped.
const maxLine = 1 << 20

// Line is a decision of a file.
type Line struct {
	Number int    // from 1
	Text   []byte // valid until the next
	Decision
	fields line  // as they were given
	note   *Note // in place of the Decision
	// cluster and prefix are those of the export which holds the line.
	cluster, prefix string
	// exported is set between a header and its trailer.
	exported bool
}

// hasLongKey reports whether an export gives a key that is too long for a client. That needs a stated owner, to tell it from
// a mistake, and release 0.2.0 exported it without one.
func (l Line) hasLongKey() bool { return l.exported && len(l.Key) > topology.MaxKey }

// toSend returns the decision in a form that the nodes of every release read.
func (l Line) toSend() []byte {
	fields := l.fields
	if l.hasLongKey() {
		fields = l.line()
	}
	if fields.At = fields.At.UTC(); fields.At.UnixMilli() <= 0 { // RFC 3339 lacks some zones, and the years before 0
		fields.At = time.Time{}
	}
	text, _ := strict.Marshal(fields) // it was read from JSON
	return text
}

// toLoad returns the decision that a node makes of toSend.
func (l Line) toLoad() Decision {
	if l.hasLongKey() {
		l.OwnerUnstated = l.line().Owner == nil
	}
	return l.Decision
}

var errHalfCharacter = errors.New(`it is not valid UTF-16, or has the character U+FFFD, which stands for one that was lost. If that is meant, write it as \ufffd`)

const salvageAdvice = `export again. To import what it has, take out its header, its trailer, any gaps and its lines with "sealed", ` +
	`since a seal calls each missing slot undecided for ever: grep -v -e '^{"verdict_export"' -e '^{"sealed"' FILE`

var errCutShort = errors.New("the export has a header and no trailer, so it was cut short and lacks decisions: " + salvageAdvice)

// ReadLines yields the decisions that follow the first skip lines of a file. If that is not whole, it ends with an error.
func ReadLines(from io.Reader, skip int) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for l, err := range readLines(from, skip, func([]byte) {}, func(string) {}) {
			if (l.note == nil || err != nil) && !yield(l, err) {
				return
			}
		}
	}
}

// readLines also yields every note, skipped or not, and gives the text of each decision that it skips to skipped, and the cluster of each header to headed.
func readLines(from io.Reader, skip int, skipped func(text []byte), headed func(cluster string)) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		raw := bufio.NewReaderSize(from, 64<<10)
		mark, err := raw.Peek(2)
		if err != nil && err != io.EOF {
			yield(Line{}, err)
			return
		}
		wide := string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
		in := bufio.NewScanner(transform.NewReader(raw, unicode.BOMOverride(transform.Nop)))
		in.Buffer(nil, maxLine)
		var l Line
		var frames framing
		looseSeal := 0 // the number of a line with a seal that is in no export
		for in.Scan() {
			l.Number, l.Text = l.Number+1, bytes.TrimSpace(in.Bytes())
			isDecision, err := frames.next(l.Text)
			if l.cluster, l.prefix = frames.cluster, frames.prefix; frames.open && frames.lines == 0 {
				headed(l.cluster)
			}
			if l.note, l.exported = nil, frames.open; wide && bytes.Contains(l.Text, []byte("\ufffd")) {
				err = errHalfCharacter // the decoder has no way to fail, and puts that in place of half a surrogate pair
			} else if isDecision && isNote(l.Text) {
				if l.note, err = parseNote(l.Text); err == nil && !yield(l, nil) {
					return
				} else if err == nil && l.note.Sealed != nil && !l.exported {
					looseSeal = l.Number
				}
			} else if isDecision && l.Number > skip {
				if l.fields, err = l.parse(l.Text); err == nil && !yield(l, nil) {
					return
				} else if err != nil && bytes.Contains(l.Text, []byte(`\\`)) && mayBeDoubled(l.Text) {
					err = fmt.Errorf("%w. %s", err, copyAdvice)
				}
			} else if isDecision {
				skipped(l.Text)
			}
			if err != nil {
				yield(l, fmt.Errorf("line %d: %w", l.Number, err))
				return
			}
		}
		switch err := in.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			yield(l, fmt.Errorf("line %d is longer than any decision: give one JSON object on each line", l.Number+1))
		case err != nil:
			yield(l, err)
		case l.Number < skip:
			yield(l, fmt.Errorf("there are only %d lines, and %d were to be skipped: is this the same file, and all of it?", l.Number, skip))
		case frames.open:
			yield(l, errCutShort)
		case frames.gaps != nil:
			yield(l, fmt.Errorf("the export skipped the groups %s, so it lacks their decisions: %s", strings.Join(frames.gaps, ", "), salvageAdvice))
		case looseSeal > 0:
			yield(l, fmt.Errorf(`line %d has a seal, but no header and trailer show that all its decisions are here. `+
				`Take out the lines with "sealed", and run 'verdict seal' once every decision is imported`, looseSeal))
		case !frames.anyLine:
			yield(l, errors.New("the input is empty, as when an export fails before it begins"))
		}
	}
}

// framing checks that headers and trailers match.
type framing struct {
	anyLine bool
	open    bool   // a header awaits its trailer
	lines   int    // since the header
	prefix  string // of the open header,
	cluster string // as is this
	gaps    []string
}

func (f *framing) next(text []byte) (isDecision bool, err error) {
	if len(text) == 0 {
		return false, nil
	}
	f.anyLine = true
	switch found := frameOf(text); {
	case found.Kind == header && f.open:
		return false, errCutShort
	case found.Kind == header:
		f.open, f.lines, f.prefix, f.cluster = true, 0, found.Prefix, found.Cluster
	case found.Kind == gap:
		f.gaps = append(f.gaps, found.Group)
	case found.Kind != trailer && bytes.HasPrefix(text, []byte(`{"verdict_export"`)):
		return false, errors.New("the header or trailer has been edited, or does not end with a line feed: use the file as it was exported")
	case found.Kind != trailer:
		f.lines++
		return true, nil
	case !f.open:
		return false, errors.New("the export has a trailer and no header, so it has lost its beginning")
	case found.Lines != f.lines:
		return false, fmt.Errorf("the export had %d decisions, and now has %d: %s", found.Lines, f.lines, salvageAdvice)
	default:
		f.open, f.prefix, f.cluster = false, "", ""
	}
	return false, nil
}
