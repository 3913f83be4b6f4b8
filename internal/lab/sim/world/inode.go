package main

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An inode keeps what a program sees apart from what a loss of power would leave. It promises
// no more than POSIX: a sync of a file saves its bytes and not its name, a sync of a directory
// saves its names, and of the rest any sectors and any changes of name may survive.

const sectorBytes = 512

type inode struct {
	number, changed uint64 // as st_ino and st_ctime

	data, savedData []byte
	unsavedWrites   []extent
	badSector       extent // reading it fails, for good

	names, savedNames map[string]*inode // nil for a file
	unsavedNames      []renaming
}

type extent struct{ from, to int }

// renaming is one atomic change of a directory. Either name may be empty.
type renaming struct {
	from, to string
	inode    *inode
}

func (r renaming) apply(names map[string]*inode) {
	if delete(names, r.from); r.to != "" {
		names[r.to] = r.inode
	}
}

// inodeClock numbers inodes and their changes.
var inodeClock uint64

func newFile() *inode {
	inodeClock++
	return &inode{number: inodeClock, changed: inodeClock}
}

func newDirectory() *inode {
	n := newFile()
	n.names, n.savedNames = map[string]*inode{}, map[string]*inode{}
	return n
}

func (n *inode) touch() {
	inodeClock++
	n.changed = inodeClock
}

func (n *inode) rename(r renaming) {
	n.touch()
	r.apply(n.names)
	n.unsavedNames = append(n.unsavedNames, r)
}

func (n *inode) write(b []byte, at int) {
	n.touch()
	n.data = writeAt(n.data, b, at)
	n.unsavedWrites = append(n.unsavedWrites, extent{at, at + len(b)})
}

func writeAt(file, b []byte, at int) []byte {
	if grow := at + len(b) - len(file); grow > 0 {
		file = append(file, make([]byte, grow)...)
	}
	copy(file[at:], b)
	return file
}

// save makes so many of the oldest unsaved changes durable, and shows each write to saved.
func (n *inode) save(writes, names int, saved func([]byte)) {
	writes, names = min(writes, len(n.unsavedWrites)), min(names, len(n.unsavedNames))
	for _, e := range n.unsavedWrites[:writes] {
		n.savedData = writeAt(n.savedData, n.data[e.from:e.to], e.from)
		saved(n.data[e.from:e.to])
	}
	for _, r := range n.unsavedNames[:names] {
		r.apply(n.savedNames)
	}
	n.unsavedWrites, n.unsavedNames = n.unsavedWrites[writes:], n.unsavedNames[names:]
}

// losePower leaves of a tree what was saved, and some of the rest.
func (n *inode) losePower(r *rand.Rand) {
	share, inOrder, lost := []float64{0, 0, 0.5, 0.9, 1}[r.IntN(5)], r.IntN(2) == 0, false
	survives := func() bool {
		lost = lost && inOrder || r.Float64() >= share
		return !lost
	}
	for _, e := range n.unsavedWrites {
		for from := e.from; from < e.to; from += sectorBytes - from%sectorBytes {
			if survives() {
				n.savedData = writeAt(n.savedData, n.data[from:min(e.to, from+sectorBytes-from%sectorBytes)], from)
			}
		}
	}
	for _, change := range n.unsavedNames {
		if survives() {
			change.apply(n.savedNames)
		}
	}
	n.data, n.names, n.unsavedWrites, n.unsavedNames = bytes.Clone(n.savedData), maps.Clone(n.savedNames), nil, nil
	for _, name := range n.list() {
		n.names[name].losePower(r)
	}
}

// copy returns a tree as a program sees it, in new inodes. Like cp, it saves nothing unless told to.
func (n *inode) copy(saved bool) *inode {
	c := newFile()
	if n.names == nil {
		c.write(n.data, 0)
	} else {
		c = newDirectory()
	}
	for _, name := range n.list() {
		c.rename(renaming{to: name, inode: n.names[name].copy(saved)})
	}
	if saved {
		c.save(len(c.unsavedWrites), len(c.unsavedNames), func([]byte) {})
	}
	return c
}

// image returns a tree as a copy block for block has it: saved, and in the same inodes.
func (n *inode) image() *inode {
	c := &inode{number: n.number, changed: n.changed, data: bytes.Clone(n.data), savedData: bytes.Clone(n.data)}
	if n.names != nil {
		c.names = map[string]*inode{}
		for _, name := range n.list() {
			c.names[name] = n.names[name].image()
		}
		c.savedNames = maps.Clone(c.names)
	}
	return c
}

func (n *inode) list() []string { return slices.Sorted(maps.Keys(n.names)) }

// files returns the paths of those in a tree that are not empty.
func (n *inode) files(path string) (paths []string) {
	if len(n.data) > 0 {
		return []string{path}
	}
	for _, name := range n.list() {
		if name != ".probe" { // which holds nothing
			paths = append(paths, n.names[name].files(path+"/"+name)...)
		}
	}
	return paths
}

// info is an inode's vfs.FileInfo at one moment.
type info struct {
	name            string
	size            int64
	directory       bool
	number, changed uint64
}

func (n *inode) info(name string) vfs.FileInfo {
	return info{name, int64(len(n.data)), n.names != nil, n.number, n.changed}
}

func (i info) Name() string           { return i.name }
func (i info) Size() int64            { return i.size }
func (i info) IsDir() bool            { return i.directory }
func (i info) ModTime() time.Time     { return time.Time{} }
func (i info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i info) Mode() fs.FileMode {
	if i.directory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
