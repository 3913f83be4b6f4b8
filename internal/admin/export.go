package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// Page is a node's answer to a request for a group's decisions.
type Page struct {
	Cluster   string     `json:"cluster"` // the id of the node's
	Decisions []Decision `json:"decisions"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	Next      string     `json:"next,omitempty"` // empty on the last page
}

// Position is how far an export has come. Decisions are in order of group and
// then of name, so the last one written is all that it takes to resume.
type Position struct {
	Group   uint32
	After   string
	Written int
	// Conflicts counts the lines, besides those Written, of slots that were decided more than once.
	Conflicts int
}

// Exporter writes out the decisions of a cluster.
type Exporter struct {
	Map    *topology.Map
	Prefix string // of the slots to export
	// Fetch returns the page of a group that follows a slot.
	Fetch    func(ctx context.Context, group uint32, prefix, after string) (Page, error)
	Progress func(Position)
}

// Export writes the decisions from a position on, and returns where it stopped.
// It stops at the first group that fails, for a gap would go unnoticed.
func (e Exporter) Export(ctx context.Context, at Position, to io.Writer) (Position, error) {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	for int(at.Group) < len(e.Map.Groups) {
		page, err := e.Fetch(ctx, at.Group, e.Prefix, at.After)
		if err != nil {
			return at, err
		}
		if page.Cluster != e.Map.Cluster.String() {
			return at, fmt.Errorf("the endpoints belong to two clusters, %s and %s: give those of one", e.Map.Cluster, page.Cluster)
		}
		// Recover stops at a conflict, so a resumed export repeats the page and counts it again.
		for _, c := range page.Conflicts {
			if err := lines.Encode(c); err != nil {
				return at, err
			}
			at.Conflicts++
		}
		for _, d := range page.Decisions {
			if err := lines.Encode(d); err != nil {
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
	return at, nil
}

// Recover reads what an interrupted export wrote. It returns the position after
// the last good line, and the number of bytes up to there.
func (e Exporter) Recover(from io.Reader) (at Position, size int64, err error) {
	for in := bufio.NewReader(from); ; {
		text, err := in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return at, size, err
		}
		var d Decision
		if err == io.EOF || json.Unmarshal(text, &d) != nil {
			return at, size, nil
		}
		at = Position{Group: e.Map.Locate(d.Slot).Group, After: d.Slot, Written: at.Written + 1}
		size += int64(len(text))
	}
}

// ToFile exports to a file, which appears only once it is complete. Until then it writes
// beside it, under a name that only an export of the same cluster and prefix would resume.
func (e Exporter) ToFile(ctx context.Context, path string, resume bool) (at Position, err error) {
	partial := fmt.Sprintf("%s.%08x.partial", path, crc32.ChecksumIEEE([]byte(e.Map.Cluster.String()+e.Prefix)))
	file, err := os.OpenFile(partial, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return at, err
	}
	defer file.Close()
	var kept int64
	if resume {
		at, kept, err = e.Recover(file)
	}
	if err == nil {
		err = file.Truncate(kept)
	}
	if err == nil {
		at, err = e.Export(ctx, at, file)
	}
	if err = errors.Join(err, file.Sync()); err != nil {
		return at, err
	}
	return at, access.RenameDurably(partial, path)
}
