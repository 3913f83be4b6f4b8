// Package probe finds out whether a store's disk still answers.
package probe

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
)

// diskProbeName is a file in the data directory whose contents mean nothing. Every release overlooks a name with a dot.
const diskProbeName = ".probe"

// Probe finds out whether the disk still answers. It uses a file of its own, so that no commit waits for it on a
// slow disk. A failure of that file is only advice, and does not fail the store. It is not safe for concurrent use.
type Probe struct {
	dir                *datadir.Dir
	checkRoom, syncLog func() error  // of the store
	file               vfs.File      // nil until it has been written, and after a failure
	block              [4 << 10]byte // random, and more than a file system keeps with an inode
}

// New returns a Probe of the disk that holds dir, which the caller must close.
func New(dir *datadir.Dir, checkRoom, syncLog func() error) *Probe {
	p := &Probe{dir: dir, checkRoom: checkRoom, syncLog: syncLog}
	for i := range p.block {
		p.block[i] = byte(rand.Uint32())
	}
	return p
}

// Write writes a block and syncs it. It returns ErrFull if a commit would.
func (p *Probe) Write() error {
	if err := p.checkRoom(); err != nil {
		return err
	}
	began := time.Now()
	if err := p.writeBlock(); err != nil || time.Since(began) > wal.SlowSync {
		return err
	}
	return p.syncLog() // a vote needs that very file, and on a quick disk no commit waits long for this
}

func (p *Probe) writeBlock() (err error) {
	if dir := p.dir; p.file == nil {
		p.file, err = dir.FS.Create(dir.FS.PathJoin(dir.Path, diskProbeName))
	}
	if err == nil {
		_, err = p.file.WriteAt(p.block[:], 0)
	}
	if err == nil {
		err = p.file.SyncData()
	}
	return p.conclude(err)
}

// Read reads that block from the device, and not from the kernel's cache. It writes it first if need be.
func (p *Probe) Read() error {
	if p.file == nil {
		if err := p.writeBlock(); err != nil {
			return err
		}
	}
	failstop.DropCached(p.file)
	_, err := p.file.ReadAt(p.block[:], 0)
	return p.conclude(err)
}

// conclude gives the file up after a failure, since only its own sector may be at fault.
func (p *Probe) conclude(err error) error {
	if err == nil {
		return nil
	}
	return failstop.ExplainFull(errors.Join(err, p.Close()))
}

// Close leaves the file where it is.
func (p *Probe) Close() error {
	file := p.file
	if p.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
