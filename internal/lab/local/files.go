package local

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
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
func (n *Node) Snapshot() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() && !n.paused {
		if err := n.signal(sigstop); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, n.signal(sigcont)) }()
	}
	// SIGSTOP lets a system call under way finish, so a file may still vanish.
	for range 10 {
		if err = TakeImage(n.Data, n.snapshotDir()); !os.IsNotExist(err) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

// Restore puts the latest snapshot back on a stopped node, as if block for block: only its rollback counter can tell.
func (n *Node) Restore() error {
	return n.whileStopped("restore", func() error {
		if _, err := os.Stat(n.snapshotDir()); err != nil {
			return fmt.Errorf("take a snapshot first: %w", err)
		}
		return errors.Join(PutImageBack(n.snapshotDir(), n.Data), os.RemoveAll(n.stateDir()))
	})
}

// Corrupt flips a few bytes of a stopped node's largest data file. Which ones
// depends only on the file's size.
func (n *Node) Corrupt() error {
	return n.whileStopped("corrupt", func() error {
		files, err := dataFiles(n)
		if len(files) == 0 {
			return cmp.Or(err, fmt.Errorf("%s holds no data", n.Data))
		}
		path := slices.MaxFunc(files, func(a, b dataFile) int { return cmp.Compare(a.Size(), b.Size()) }).path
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

// TakeImage copies a data directory so that PutImageBack can stand in for a disk that is restored block for block.
// A store knows a copy by the inodes of its seal and its logs, so the image keeps those alive, as hard links.
func TakeImage(dir, image string) error {
	if err := os.RemoveAll(image); err != nil {
		return err
	}
	if err := os.CopyFS(filepath.Join(image, "files"), os.DirFS(dir)); err != nil {
		return err
	}
	return eachKnownFile(image, func(name, inode string) error {
		return cmp.Or(os.MkdirAll(filepath.Dir(inode), 0o700), os.Link(filepath.Join(dir, name), inode))
	})
}

// PutImageBack makes dir what it was when the image was taken, in a way that the store cannot tell from its files.
func PutImageBack(image, dir string) error {
	if err := replaceDir(dir, filepath.Join(image, "files")); err != nil {
		return err
	}
	return eachKnownFile(image, func(name, inode string) error {
		path := filepath.Join(dir, name)
		content, err := os.ReadFile(path)
		if err == nil && (filepath.Ext(name) == ".log" || strings.Contains(filepath.Base(name), ".at-")) {
			err = writeOver(inode, content)
		}
		return errors.Join(err, os.Remove(path), os.Link(inode, path))
	})
}

// writeOver puts back the bytes of a store's log or progress file. Zeros replace the rest, since the store would notice a
// truncation. It writes only the blocks that differ, since the store would notice a filled hole too.
func writeOver(path string, content []byte) error {
	const block = 4 << 10
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	now, err := io.ReadAll(file)
	content = append(content, make([]byte, max(0, len(now)-len(content)))...)
	for at := 0; at < len(content) && err == nil; at += block {
		if part := content[at:min(at+block, len(content))]; !bytes.HasPrefix(now[min(at, len(now)):], part) {
			_, err = file.WriteAt(part, int64(at))
		}
	}
	return errors.Join(err, file.Close())
}

// eachKnownFile visits the seals and logs of an image, with the place of the link to each.
func eachKnownFile(image string, visit func(name, inode string) error) error {
	return fs.WalkDir(os.DirFS(filepath.Join(image, "files")), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".log" && !isSeal(name) {
			return err
		}
		return visit(name, filepath.Join(image, "inodes", name))
	})
}

func isSeal(path string) bool { return strings.HasPrefix(filepath.Base(path), "SEAL-") }

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// truncate keeps only a share of the newest write-ahead log.
func truncate(n *Node, f workload.Fault) error {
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
func rot(n *Node, f workload.Fault) error {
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

// dataFiles lists what a stopped node stores, leaving out empty files, the seal, the probe and the lists of blocks, which hold no data.
func dataFiles(n *Node) (files []dataFile, err error) {
	err = filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || isSeal(path) || entry.Name() == ".probe" || filepath.Ext(path) == ".blocks" {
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
