package docs

import (
	"io/fs"
	"iter"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// tree is the repository, by paths from its root.
type tree struct {
	paths  []string
	pages  map[string]page
	source string // all its Go
}

func readTree(t *testing.T) tree {
	found, err := readTreeOnce()
	if err != nil || len(found.pages["README.md"].links) == 0 || len(found.pages["README.md"].code) == 0 {
		t.Fatal("cannot read the README's links and code:", err)
	}
	return found
}

var readTreeOnce = sync.OnceValues(func() (tree, error) {
	root, found := os.DirFS(".."), tree{pages: map[string]page{}}
	var source strings.Builder
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && (name == ".git" || entry.Name() == "node_modules" || strings.HasPrefix(name, ".verdict")) {
			return fs.SkipDir
		}
		found.paths = append(found.paths, name)
		var text []byte
		switch path.Ext(name) {
		case ".md":
			text, err = fs.ReadFile(root, name)
			found.pages[name] = parsePage(string(text))
		case ".go":
			text, err = fs.ReadFile(root, name)
			source.Write(text)
		}
		return err
	})
	found.source = source.String()
	return found, err
})

// currentCode yields each piece of code with the name of its page. It leaves out
// the journal, which rightly speaks of things that have since been removed.
func (t tree) currentCode() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for name, page := range t.pages {
			for _, code := range page.code {
				if !strings.HasPrefix(name, "journal/") && !yield(name, code) {
					return
				}
			}
		}
	}
}

// page is what a Markdown file refers to, and what can be referred to in it.
type page struct {
	links   []string // within the repository
	anchors []string
	code    []string // spans, and lines of blocks
}

var (
	block       = regexp.MustCompile("(?m)^```.*\n(?s:.*?)^```$|\n\n(?:    .*\n)+")
	span        = regexp.MustCompile("`([^`]+)`")
	link        = regexp.MustCompile(`\]\(([^):]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func parsePage(text string) (p page) {
	for _, b := range block.FindAllString(text, -1) {
		p.code = append(p.code, linesOf(b)...)
	}
	prose := block.ReplaceAllString(text, "\n\n")
	for _, m := range span.FindAllStringSubmatch(prose, -1) {
		p.code = append(p.code, strings.Join(strings.Fields(m[1]), " "))
	}
	for _, m := range link.FindAllStringSubmatch(span.ReplaceAllString(prose, ""), -1) {
		p.links = append(p.links, m[1])
	}
	for _, m := range heading.FindAllStringSubmatch(prose, -1) {
		p.anchors = append(p.anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return p
}

// linesOf returns a block's lines, or just those after a prompt if it shows output too.
func linesOf(block string) (lines []string) {
	var typed []string
	for line := range strings.Lines(strings.ReplaceAll(block, "\\\n", " ")) {
		lines = append(lines, strings.TrimSpace(line))
		if command, ok := strings.CutPrefix(lines[len(lines)-1], "$ "); ok {
			typed = append(typed, command)
		}
	}
	if len(typed) > 0 {
		return typed
	}
	return lines
}
