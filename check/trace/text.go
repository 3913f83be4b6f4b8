package trace

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	firstLine  = "trace, version 1"
	notePrefix = "| "
	longest    = 16 << 20 // bytes in a line
)

// ErrCorrupt is wrapped by the error for text that is not a whole trace.
var ErrCorrupt = errors.New("corrupt trace")

// String returns the trace as text:
//
//	trace, version 1
//	system:  two-phase commit
//	broken:  atomicity
//	because: a committed, but b aborted
//
//	  1. leader: begin  [9f86d081]
//	       | sends to a, b: prepare
//	  2. a <- leader: prepare  [60303ae2]
//	end 5c1e04b7
//
// The last line holds a checksum, so that damage is not mistaken for a fix.
// Whoever edits a trace by hand deletes the checksum, and may delete hashes.
func (t *Trace) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\nsystem:  %s\nbroken:  %s\nbecause: %s\n\n", firstLine, quote(t.System), t.Property, t.Detail)
	for i, step := range t.Steps {
		fmt.Fprintf(&b, "%3d. %v", i+1, step)
		if step.State != "" {
			fmt.Fprintf(&b, "  [%s]", step.State)
		}
		b.WriteByte('\n')
		for _, note := range step.Notes {
			fmt.Fprintf(&b, "       %s%s\n", notePrefix, quote(note))
		}
	}
	fmt.Fprintf(&b, "end %s\n", t.checksum())
	return b.String()
}

// quote writes as a Go string what would not come back from a line as it is. All else stays plain.
func quote(text string) string {
	if text == "" || text != strings.TrimSpace(text) || strings.ContainsAny(text, "\n\r") || !utf8.ValidString(text) || unquote(text) != text {
		return strconv.Quote(text)
	}
	return text
}

// unquote undoes quote, and leaves alone quotation marks that quote would not have written.
func unquote(written string) string {
	if text, err := strconv.Unquote(written); err == nil && quote(text) == written {
		return text
	}
	return written
}

// checksum covers all that a replay depends on.
func (t *Trace) checksum() string {
	sum := crc32.NewIEEE()
	fmt.Fprintln(sum, t.System, t.Property)
	for _, step := range t.Steps {
		fmt.Fprintln(sum, step, step.State)
	}
	return fmt.Sprintf("%08x", sum.Sum32())
}

// Load reads the trace in a file.
func Load(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	t, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Parse reads what [Trace.String] wrote.
func Parse(r io.Reader) (*Trace, error) {
	p := parser{lines: bufio.NewScanner(r)}
	p.lines.Buffer(nil, longest)
	err := p.parse()
	if failed := p.lines.Err(); errors.Is(failed, bufio.ErrTooLong) {
		err = failed
	} else if failed != nil {
		return nil, failed
	}
	if err != nil {
		return nil, fmt.Errorf("%w: line %d: %v", ErrCorrupt, max(p.number, 1), err)
	}
	return &p.trace, nil
}

type parser struct {
	lines  *bufio.Scanner
	number int
	trace  Trace
}

// next returns the next line that is not blank, or "" at the end.
func (p *parser) next() string {
	for p.lines.Scan() {
		p.number++
		if line := strings.TrimSpace(p.lines.Text()); line != "" {
			return line
		}
	}
	return ""
}

func (p *parser) parse() error {
	if strings.TrimPrefix(p.next(), "\uFEFF") != firstLine {
		return fmt.Errorf("a trace starts with %q", firstLine)
	}
	for _, field := range []struct {
		label string
		value *string
	}{{"system:", &p.trace.System}, {"broken:", &p.trace.Property}, {"because:", &p.trace.Detail}} {
		rest, ok := strings.CutPrefix(p.next(), field.label)
		if !ok {
			return fmt.Errorf("expected a line that starts with %q", field.label)
		}
		*field.value = strings.TrimSpace(rest)
	}
	p.trace.System = unquote(p.trace.System)
	for {
		line := p.next()
		if sum, last := strings.CutPrefix(line, "end"); last {
			return p.end(strings.TrimSpace(sum))
		}
		if err := p.step(line); err != nil {
			return err
		}
	}
}

var stepLine = regexp.MustCompile(`^\d+\. ([^:]+?)(?: <- ([^:]+))?: (.+?)(?:  \[(\w{8})\])?$`)

func (p *parser) step(line string) error {
	steps := p.trace.Steps
	if line == "" {
		return errors.New(`it is cut short: there is no "end" line`)
	}
	if note, ok := strings.CutPrefix(line, notePrefix); ok && len(steps) > 0 {
		steps[len(steps)-1].Notes = append(steps[len(steps)-1].Notes, unquote(note))
		return nil
	}
	parts := stepLine.FindStringSubmatch(line)
	if parts == nil {
		return fmt.Errorf(`expected "1. NODE: ACTION" or "1. NODE <- SENDER: MESSAGE", not %.60q`, line)
	}
	p.trace.Steps = append(steps, Step{Node: parts[1], From: parts[2], Input: unquote(parts[3]), State: parts[4]})
	return nil
}

func (p *parser) end(sum string) error {
	switch {
	case len(p.trace.Steps) == 0:
		return errors.New("it has no steps")
	case sum != "" && sum != p.trace.checksum():
		return errors.New(`the checksum does not match; if you edited the trace, leave only "end" on this line`)
	case p.next() != "":
		return errors.New(`there is more after the "end" line`)
	}
	return nil
}
