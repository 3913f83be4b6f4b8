// Package record holds what clients sent and got back, one request to a line.
package record

import (
	"bufio"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Op is what a request asks for.
type Op string

// The requests that a record holds.
const (
	Propose Op = "propose"
	Read    Op = "read"
	Ready   Op = "ready"
)

// Status is an HTTP status, or says why there was none. Other protocols are mapped to HTTP's.
type Status int

// The statuses of the contract, and the ways to get none.
const (
	Decided     Status = 200
	Won         Status = 201
	Undecided   Status = 404
	Overloaded  Status = 429
	Unavailable Status = 503

	Broken    Status = 1 // the connection was refused or lost
	TimedOut  Status = 2 // the recorder gave up
	Unsent    Status = 3 // the recorder had no socket to send it on
	Malformed Status = 4 // the answer was not in the form that the contract gives it
)

// Tells says whether the answer carries the slot's decision.
func (s Status) Tells() bool { return s == Decided || s == Won }

// Answers says whether the request got what it asked for.
func (s Status) Answers() bool { return s.Tells() || s == Undecided }

// Refuses says whether the node turned the request down.
func (s Status) Refuses() bool { return s == Overloaded || s == Unavailable }

func (s Status) String() string {
	if s >= Broken && s <= Malformed {
		return [...]string{"broken", "timed-out", "unsent", "malformed"}[s-Broken]
	}
	return strconv.Itoa(int(s))
}

// AnyNode stands for the node of a request whose client chose its own.
const AnyNode = "*"

// ReadBack stands for the door of the requests that follow the load.
const ReadBack = "read-back"

// Call is one request.
type Call struct {
	Op               Op
	Slot, Key, Value string
	Wait             time.Duration
}

// Answer is what came of it. Body is the decided value, or else the reason.
type Answer struct {
	Status Status
	Body   string
}

// Entry is one request with its answer. Times count from the Unix epoch, on a clock that does not jump.
type Entry struct {
	Start, End time.Duration
	Door, Node string
	Call
	Answer
}

func (e Entry) String() string {
	return fmt.Sprintf("%.3f +%v %s at %s: %s %q key %q value %q: %v %q",
		e.Start.Seconds(), (e.End - e.Start).Round(time.Millisecond), e.Door, e.Node, e.Op, e.Slot, e.Key, e.Value, e.Status, e.Body)
}

// Writer appends entries to a record. It is safe for concurrent use.
type Writer struct {
	mu  sync.Mutex
	out *bufio.Writer
}

// NewWriter returns a Writer, which must be flushed.
func NewWriter(w io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(w, 1<<20)} }

// Add writes an entry as fields between tabs. Flush reports any error.
func (w *Writer) Add(e Entry) {
	line := fmt.Sprintf("%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", e.Start, e.End, e.Wait, e.Status, e.Door, e.Node, e.Op,
		url.QueryEscape(e.Slot), url.QueryEscape(e.Key), url.QueryEscape(e.Value), url.QueryEscape(e.Body))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out.WriteString(line)
}

// Flush ends the record.
func (w *Writer) Flush() error { return w.out.Flush() }

// Load reads a whole record.
func Load(r io.Reader) ([]*Entry, error) {
	var entries []*Entry
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		e, err := parse(lines.Text())
		if err != nil {
			return nil, fmt.Errorf("line %d of the record: %w", len(entries)+1, err)
		}
		entries = append(entries, e)
	}
	return entries, lines.Err()
}

func parse(line string) (e *Entry, err error) {
	fields := strings.Split(line, "\t")
	if len(fields) != 11 {
		return nil, fmt.Errorf("%d fields, want 11", len(fields))
	}
	e = &Entry{Door: fields[4], Node: fields[5], Call: Call{Op: Op(fields[6])}}
	var numbers [4]int64
	for i, text := range []*string{&e.Slot, &e.Key, &e.Value, &e.Body} {
		if numbers[i], err = strconv.ParseInt(fields[i], 10, 64); err != nil {
			return nil, err
		}
		if *text, err = url.QueryUnescape(fields[7+i]); err != nil {
			return nil, err
		}
	}
	e.Start, e.End, e.Wait, e.Status = time.Duration(numbers[0]), time.Duration(numbers[1]), time.Duration(numbers[2]), Status(numbers[3])
	return e, nil
}
