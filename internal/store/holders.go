package store

import (
	"os"
	"path/filepath"
	"slices"
)

// LockHolders returns the directories that hold the names by which paths are reached:
// those above each, and those above the target of each symbolic link on the way.
func LockHolders(paths []string) (dirs []string) {
	seen := map[string]bool{}
	for pending := slices.Clone(paths); len(pending) > 0; pending = pending[1:] {
		path, err := filepath.Abs(pending[0])
		dir := filepath.Dir(path)
		if err != nil || seen[path] || dir == path {
			continue
		}
		seen[path], dirs, pending = true, append(dirs, dir), append(pending, dir)
		if target, err := os.Readlink(path); err == nil {
			if real, err := filepath.EvalSymlinks(dir); err == nil && !filepath.IsAbs(target) {
				target = filepath.Join(real, target)
			}
			pending = append(pending, target)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}
