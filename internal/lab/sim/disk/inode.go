package disk

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// An inode keeps what a program sees apart from what a loss of power would leave. It promises
// no more than POSIX: a sync of a file saves its bytes and not its name, a sync of a directory
// saves its names, and of the rest any sectors and any changes of name may survive.

const SectorBytes = 512

type Inode struct {
	Number, changed uint64 // as st_ino and st_ctime

	Data, SavedData []byte
	UnsavedWrites   []Extent
	BadSector       Extent // reading it fails, for good

	Names, SavedNames map[string]*Inode // nil for a file
	UnsavedNames      []Renaming
}

type Extent struct{ From, To int }

// Renaming is one atomic change of a directory. Either name may be empty.
type Renaming struct {
	from, To string
	Inode    *Inode
}

func (r Renaming) apply(names map[string]*Inode) {
	if delete(names, r.from); r.To != "" {
		names[r.To] = r.Inode
	}
}

// InodeClock numbers inodes and their changes.
var InodeClock uint64

func newFile() *Inode {
	InodeClock++
	return &Inode{Number: InodeClock, changed: InodeClock}
}

func NewDirectory() *Inode {
	n := newFile()
	n.Names, n.SavedNames = map[string]*Inode{}, map[string]*Inode{}
	return n
}

func (n *Inode) Touch() {
	InodeClock++
	n.changed = InodeClock
}

func (n *Inode) Rename(r Renaming) {
	n.Touch()
	r.apply(n.Names)
	n.UnsavedNames = append(n.UnsavedNames, r)
}

func (n *Inode) Write(b []byte, at int) {
	n.Touch()
	n.Data = writeAt(n.Data, b, at)
	n.UnsavedWrites = append(n.UnsavedWrites, Extent{at, at + len(b)})
}

func writeAt(file, b []byte, at int) []byte {
	if grow := at + len(b) - len(file); grow > 0 {
		file = append(file, make([]byte, grow)...)
	}
	copy(file[at:], b)
	return file
}

// Save makes so many of the oldest unsaved changes durable, and shows each write to saved.
func (n *Inode) Save(writes, names int, saved func([]byte)) {
	writes, names = min(writes, len(n.UnsavedWrites)), min(names, len(n.UnsavedNames))
	for _, e := range n.UnsavedWrites[:writes] {
		n.SavedData = writeAt(n.SavedData, n.Data[e.From:e.To], e.From)
		saved(n.Data[e.From:e.To])
	}
	for _, r := range n.UnsavedNames[:names] {
		r.apply(n.SavedNames)
	}
	n.UnsavedWrites, n.UnsavedNames = n.UnsavedWrites[writes:], n.UnsavedNames[names:]
}

// LosePower leaves of a tree what was saved, and some of the rest.
func (n *Inode) LosePower(r *rand.Rand) {
	share, inOrder, lost := []float64{0, 0, 0.5, 0.9, 1}[r.IntN(5)], r.IntN(2) == 0, false
	survives := func() bool {
		lost = lost && inOrder || r.Float64() >= share
		return !lost
	}
	for _, e := range n.UnsavedWrites {
		for from := e.From; from < e.To; from += SectorBytes - from%SectorBytes {
			if survives() {
				n.SavedData = writeAt(n.SavedData, n.Data[from:min(e.To, from+SectorBytes-from%SectorBytes)], from)
			}
		}
	}
	for _, change := range n.UnsavedNames {
		if survives() {
			change.apply(n.SavedNames)
		}
	}
	n.Data, n.Names, n.UnsavedWrites, n.UnsavedNames = bytes.Clone(n.SavedData), maps.Clone(n.SavedNames), nil, nil
	for _, name := range n.list() {
		n.Names[name].LosePower(r)
	}
}

// Copy returns a tree as a program sees it, in new inodes. Like cp, it saves nothing unless told to.
func (n *Inode) Copy(saved bool) *Inode {
	c := newFile()
	if n.Names == nil {
		c.Write(n.Data, 0)
	} else {
		c = NewDirectory()
	}
	for _, name := range n.list() {
		c.Rename(Renaming{To: name, Inode: n.Names[name].Copy(saved)})
	}
	if saved {
		c.Save(len(c.UnsavedWrites), len(c.UnsavedNames), func([]byte) {})
	}
	return c
}

// Image returns a tree as a copy block for block has it: saved, and in the same inodes.
func (n *Inode) Image() *Inode {
	c := &Inode{Number: n.Number, changed: n.changed, Data: bytes.Clone(n.Data), SavedData: bytes.Clone(n.Data)}
	if n.Names != nil {
		c.Names = map[string]*Inode{}
		for _, name := range n.list() {
			c.Names[name] = n.Names[name].Image()
		}
		c.SavedNames = maps.Clone(c.Names)
	}
	return c
}

func (n *Inode) list() []string { return slices.Sorted(maps.Keys(n.Names)) }

// Files returns the paths of those in a tree that are not empty.
func (n *Inode) Files(path string) (paths []string) {
	if len(n.Data) > 0 {
		return []string{path}
	}
	for _, name := range n.list() {
		if name != ".probe" { // which holds nothing
			paths = append(paths, n.Names[name].Files(path+"/"+name)...)
		}
	}
	return paths
}

// info is an inode's fs.FileInfo at one moment.
type info struct {
	name            string
	size            int64
	directory       bool
	number, changed uint64
}

func (n *Inode) info(name string) fs.FileInfo {
	return info{name, int64(len(n.Data)), n.Names != nil, n.Number, n.changed}
}

func (i info) Name() string { return i.name }

func (i info) Size() int64 { return i.size }

func (i info) IsDir() bool { return i.directory }

func (i info) ModTime() time.Time { return time.Time{} }

func (i info) Mode() fs.FileMode {
	if i.directory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
