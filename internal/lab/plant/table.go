package plant

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// Table is the table that ends bugs/README.md. It is also the record of where to hunt each bug.
type Table struct {
	Rows        map[string]Row // by the bug's name
	path, above string
}

// Row says how the checker caught a bug.
type Row struct {
	Breaks, Rung string
	Steps        int
}

const heading = "| Bug | Breaks | Found in | Steps |\n|---|---|---|--:|\n"

var rowPattern = regexp.MustCompile("^\\| \\*\\*(.+?)\\*\\*: .* \\| (.+) \\| `(.+)` \\| (\\d+) \\|\n?$")

// ReadTable needs a working directory inside Verdict's source.
func ReadTable(ctx context.Context) (*Table, error) {
	root, err := sourceRoot(ctx)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(root, "internal", "lab", "plant", "bugs", "README.md")
	page, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	above, rows, _ := strings.Cut(string(page), heading)
	t := &Table{Rows: map[string]Row{}, path: path, above: above}
	for line := range strings.Lines(rows) {
		cells := rowPattern.FindStringSubmatch(line)
		if cells == nil {
			return nil, fmt.Errorf("%s must end with its table, and this is no row of it: %q", path, line)
		}
		steps, err := strconv.Atoi(cells[4])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		t.Rows[cells[1]] = Row{Breaks: cells[2], Rung: cells[3], Steps: steps}
	}
	return t, nil
}

// Write rewrites the page, without the rows of bugs that no longer exist.
func (t *Table) Write() error {
	bugs, err := Bugs()
	if err != nil {
		return err
	}
	page := []byte(t.above + heading)
	for _, bug := range bugs {
		if row, ok := t.Rows[bug.Name]; ok {
			page = fmt.Appendf(page, "| **%s**: %s | %s | `%s` | %d |\n", bug.Name, bug.Story, row.Breaks, row.Rung, row.Steps)
		}
	}
	return os.WriteFile(t.path, page, 0o644)
}
