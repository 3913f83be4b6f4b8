package local

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// Wipe empties a stopped node's data directory.
func (n *Node) Wipe() error {
	return n.whileStopped("wipe", func() error {
		if err := os.RemoveAll(n.Data); err != nil {
			return err
		}
		return os.Mkdir(n.Data, 0o700)
	})
}

// Snapshot copies the node's data aside, in place of any earlier copy. A
// running node is paused meanwhile.
func (n *Node) Snapshot() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() && !n.paused {
		if err := n.signal(sigstop); err != nil {
			return err
		}
		defer n.signal(sigcont)
	}
	// SIGSTOP lets a system call under way finish, so a file may still vanish.
	var err error
	for range 10 {
		if err = replaceDir(n.snapshotDir(), n.Data); !os.IsNotExist(err) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

// Restore puts the latest snapshot back on a stopped node.
func (n *Node) Restore() error {
	return n.whileStopped("restore", func() error {
		if _, err := os.Stat(n.snapshotDir()); err != nil {
			return fmt.Errorf("take a snapshot first: %w", err)
		}
		return replaceDir(n.Data, n.snapshotDir())
	})
}

// Corrupt flips a few bytes of a stopped node's largest data file. Which ones
// depends only on the file's size.
func (n *Node) Corrupt() error {
	return n.whileStopped("corrupt", func() error {
		path, err := largestFile(n.Data)
		if err != nil {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		random := rand.New(rand.NewPCG(uint64(len(content)), 0))
		for range 8 {
			content[random.IntN(len(content))] ^= byte(1 + random.IntN(255))
		}
		return os.WriteFile(path, content, 0o600)
	})
}

func (n *Node) snapshotDir() string { return n.Data + ".snapshot" }

func (n *Node) whileStopped(verb string, change func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() {
		return fmt.Errorf("cannot %s node %s while it runs: kill or stop it first", verb, n.Name)
	}
	if err := change(); err != nil {
		return fmt.Errorf("%s node %s: %w", verb, n.Name, err)
	}
	return nil
}

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

func largestFile(dir string) (string, error) {
	var largest string
	var size int64
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > size {
			largest, size = path, info.Size()
		}
		return err
	})
	if err == nil && size == 0 {
		err = fmt.Errorf("%s holds no data", dir)
	}
	return largest, err
}
