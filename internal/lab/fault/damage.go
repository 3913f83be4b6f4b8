package fault

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// truncate keeps only a share of the newest write-ahead log.
func truncate(n *local.Node, f workload.Fault) error {
	files, err := dataFiles(n)
	if err != nil {
		return err
	}
	logs := slices.DeleteFunc(files, func(f dataFile) bool { return filepath.Ext(f.path) != ".log" })
	if len(logs) == 0 {
		return nil // the node was killed before it had written anything
	}
	newest := slices.MaxFunc(logs, func(a, b dataFile) int { return a.ModTime().Compare(b.ModTime()) })
	return os.Truncate(newest.path, int64(f.Share*float64(newest.Size())))
}

// rot flips one bit, which lies a share of the way through the node's files.
// Each file counts the same, so the small ones that describe the rest get their turn.
func rot(n *local.Node, f workload.Fault) error {
	files, err := dataFiles(n)
	if err != nil || len(files) == 0 {
		return err
	}
	index, within := math.Modf(f.Share * float64(len(files)))
	path := files[int(index)].path
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	bit := int(within * float64(8*len(content)))
	content[bit/8] ^= 1 << (bit % 8)
	return os.WriteFile(path, content, 0o600)
}

type dataFile struct {
	fs.FileInfo
	path string
}

// dataFiles lists what a stopped node stores, leaving out empty files.
func dataFiles(n *local.Node) (files []dataFile, err error) {
	if n.Running() {
		return nil, fmt.Errorf("cannot damage node %s while it runs: kill or stop it first", n.Name)
	}
	err = filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, dataFile{info, path})
		}
		return err
	})
	return files, err
}
