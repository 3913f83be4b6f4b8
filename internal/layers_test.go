package internal

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// diagram is the picture in docs/architecture.md.
type diagram struct {
	boxes  map[string]string   // by folder
	arrows map[string][]string // from box to boxes
}

var (
	boxLine   = regexp.MustCompile(`(?m)^ +(\w+)\["<b>(.+)</b>`)
	arrowLine = regexp.MustCompile(`(?m)^ +(\w+(?: --> \w+)+)$`)
)

func readDiagram(t *testing.T) diagram {
	page, err := os.ReadFile("../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	d := diagram{boxes: map[string]string{}, arrows: map[string][]string{}}
	for _, match := range boxLine.FindAllStringSubmatch(string(page), -1) {
		for name := range strings.SplitSeq(match[2], ", ") {
			d.boxes[folderNamed(t, name)] = match[1]
		}
	}
	for _, match := range arrowLine.FindAllStringSubmatch(string(page), -1) {
		for chain := strings.Split(match[1], " --> "); len(chain) > 1; chain = chain[1:] {
			d.arrows[chain[0]] = append(d.arrows[chain[0]], chain[1])
		}
	}
	return d
}

func folderNamed(t *testing.T, name string) string {
	for _, folder := range []string{"internal/" + name, name} {
		if _, err := os.Stat("../" + folder); err == nil {
			return folder
		}
	}
	t.Fatalf("the diagram shows %s, and there is no such folder", name)
	return ""
}

// boxOf returns the box of a folder, or of its nearest parent that has one, or "".
func (d diagram) boxOf(folder string) string {
	for folder != "." && d.boxes[folder] == "" {
		folder = path.Dir(folder)
	}
	return d.boxes[folder]
}

func (d diagram) leads(from, to string) bool {
	return from == to || slices.ContainsFunc(d.arrows[from], func(next string) bool { return d.leads(next, to) })
}

// imported returns the boxes that a file imports. Tests may import anything.
func (d diagram) imported(f file) (boxes []string) {
	for _, path := range f.imports() {
		if folder, ours := strings.CutPrefix(path, module); ours && !f.isTest() && d.boxOf(folder) != "" {
			boxes = append(boxes, d.boxOf(folder))
		}
	}
	return boxes
}

func (d diagram) breaches(f file) (breaches []string) {
	from := d.boxOf(path.Dir(f.name))
	if from == "" {
		return []string{"is in no box of the diagram in docs/architecture.md"}
	}
	for _, to := range d.imported(f) {
		if !d.leads(from, to) {
			breaches = append(breaches, "imports "+to+", and in docs/architecture.md no arrows lead there from "+from)
		}
	}
	return breaches
}

var drawn = []string{"check", "client", "cmd", "internal/admin", "internal/backup", "internal/cluster", "internal/core", "internal/lab", "internal/model",
	"internal/node", "internal/process", "internal/proxy", "internal/recovery", "internal/server", "internal/store", "internal/transport"}

func TestPackagesImportOnlyAlongTheDiagramsArrows(t *testing.T) {
	layered := rule(readDiagram(t).breaches)
	layered.holdsFor(t, readSource(t, drawn...))

	for name, forbidden := range map[string]string{
		"client/new.go":           "internal/store",
		"internal/model/new.go":   "internal/node",
		"internal/server/new.go":  "internal/lab/local", // a node would hold a switch for faults
		"internal/node/new.go":    "internal/server",
		"internal/store/new.go":   "internal/transport/peer",
		"internal/undrawn/new.go": "internal/core/wire",
	} {
		layered.catches(t, name, `import "`+module+forbidden+`"`)
	}
}

func TestEveryArrowOfTheDiagramIsAnImport(t *testing.T) {
	d, imports := readDiagram(t), map[[2]string]bool{}
	for _, f := range readSource(t, drawn...) {
		for _, to := range d.imported(f) {
			imports[[2]string{d.boxOf(path.Dir(f.name)), to}] = true
		}
	}
	for from, targets := range d.arrows {
		for _, to := range targets {
			if !imports[[2]string{from, to}] {
				t.Errorf("docs/architecture.md draws %s --> %s, and there is no such import", from, to)
			}
		}
	}
}

func TestOnlyTheReaderOfFormat4AndTheLabImportPebble(t *testing.T) {
	pebble := []string{"github.com/cockroachdb/pebble", module + "internal/store/format4/pebbledb", module + "internal/vfs/pebblefs"}
	allowed := []string{"internal/store/format4/pebbledb/", "internal/vfs/pebblefs/", "internal/lab/"}
	confined := rule(func(f file) (breaches []string) {
		for _, path := range f.imports() {
			if !f.isTest() && hasAnyPrefix(path, pebble) && !hasAnyPrefix(f.name, allowed) {
				breaches = append(breaches, "imports "+path)
			}
		}
		return breaches
	})
	confined.holdsFor(t, readSource(t, "internal", "client"))
	confined.catches(t, "internal/store/new.go", `import "github.com/cockroachdb/pebble/v2/vfs"`)
}

func hasAnyPrefix(s string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s, prefix) })
}
