// Package plant builds Verdict with a known bug in it, to show that a test can
// fail. The bug is laid over the real source at build time (go build -overlay),
// so the product holds no switch that could turn one on.
//
// Each bug is a file in bugs/: a paragraph that tells it, then a diff without
// line numbers.
//
//	An acceptor votes on a ballot below its promise.
//
//	--- internal/core/paxos/record.go
//	 func (r Record) Accept(b Ballot, p Proposal) (Record, bool) {
//	-	if b.Less(r.Promised) {
//	+	if b.Less(r.Voted) {
//
// Every "--- FILE" line starts a hunk. Its unchanged and removed lines must
// occur exactly once in FILE, white space aside, or planting fails.
package plant

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed bugs/*.diff
var files embed.FS

// Bug is one mistake that could be made in Verdict's source.
type Bug struct {
	Name  string
	Story string // what the code does wrong
	hunks []hunk
}

// hunk replaces the lines before by the lines after.
type hunk struct {
	file          string
	before, after []string
}

// Bugs returns every known bug, sorted by name.
func Bugs() ([]Bug, error) {
	paths, err := fs.Glob(files, "bugs/*.diff")
	if err != nil {
		return nil, err
	}
	bugs := make([]Bug, len(paths))
	for i, file := range paths {
		if bugs[i], err = Find(strings.TrimSuffix(path.Base(file), ".diff")); err != nil {
			return nil, err
		}
	}
	return bugs, nil
}

// Find returns the known bug of that name.
func Find(name string) (Bug, error) {
	text, err := files.ReadFile("bugs/" + name + ".diff")
	if err != nil {
		return Bug{}, fmt.Errorf("no bug is called %q; list them with: go run ./cmd/plant", name)
	}
	return Parse(name, string(text))
}

// Load returns the bug in a .diff file, or else the known bug of that name.
func Load(name string) (Bug, error) {
	if filepath.Ext(name) != ".diff" {
		return Find(name)
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return Bug{}, err
	}
	return Parse(strings.TrimSuffix(filepath.Base(name), ".diff"), string(text))
}

// Parse reads a bug in the format that the package's comment describes.
func Parse(name, text string) (Bug, error) {
	parts := strings.Split(text, "\n--- ")
	bug := Bug{Name: name, Story: squeeze(parts[0])}
	if bug.Story == "" || len(parts) == 1 {
		return Bug{}, fmt.Errorf("bug %s: want a description, then a line \"--- FILE\" and a diff", name)
	}
	if strings.Contains(text, "\n@@ ") {
		return Bug{}, fmt.Errorf("bug %s: this is git's form of diff; keep only \"--- FILE\" and the changed lines, as internal/lab/plant/bugs/README.md shows", name)
	}
	for _, part := range parts[1:] {
		h, err := parseHunk(part)
		if err != nil {
			return Bug{}, fmt.Errorf("bug %s: %w", name, err)
		}
		bug.hunks = append(bug.hunks, h)
	}
	return bug, nil
}

func parseHunk(text string) (hunk, error) {
	lines := strings.Split(strings.TrimRight(text, "\n"), "\n")
	h := hunk{file: lines[0]}
	for _, line := range lines[1:] {
		switch {
		case strings.HasPrefix(line, "-"):
			h.before = append(h.before, line[1:])
		case strings.HasPrefix(line, "+"):
			h.after = append(h.after, line[1:])
		default:
			h.before, h.after = append(h.before, line), append(h.after, line)
		}
	}
	if len(h.before) == 0 || slices.Equal(h.before, h.after) {
		return hunk{}, fmt.Errorf("a hunk for %s must quote some lines and change some", h.file)
	}
	return h, nil
}

// apply returns source with the hunk's change made.
func (h hunk) apply(source string) (string, error) {
	lines := strings.Split(source, "\n")
	same := func(a, b string) bool { return squeeze(a) == squeeze(b) }
	var matches []int
	for i := 0; i+len(h.before) <= len(lines); i++ {
		if slices.EqualFunc(lines[i:i+len(h.before)], h.before, same) {
			matches = append(matches, i)
		}
	}
	if len(matches) != 1 {
		return "", fmt.Errorf("%s has %d places like this, not one:\n%s", h.file, len(matches), strings.Join(h.before, "\n"))
	}
	return strings.Join(slices.Replace(lines, matches[0], matches[0]+len(h.before), h.after...), "\n"), nil
}

// squeeze makes every run of white space one space, and trims the ends.
func squeeze(s string) string { return strings.Join(strings.Fields(s), " ") }
