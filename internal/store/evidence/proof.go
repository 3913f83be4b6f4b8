package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// A node whose store hangs or is full keeps the stamps that it hears beside its counters, so that its proof against other
// nodes outlasts a restart. A stamp was durable at its owner before anyone heard it, and so disproves no honest disk.
// These files may therefore be old, torn, missing or restored: that costs only proof.

// HeldStamp is a stamp that a peer has given.
type HeldStamp struct {
	Peer uint32
	stamps.Stamp
}

const (
	// heldBytes divides a sector, and ends in a checksum. So a torn write leaves whole stamps.
	heldBytes = 32
	// proofBytes is the least size of a file, which has its room from before the disk fills.
	proofBytes = 4 << 10
)

// ProofFile is one place for such stamps.
type ProofFile struct {
	path string
	// trusted reports whether no other user can have written the file. It may wait for the disk.
	trusted func() bool
}

// ProofFiles returns a node's places, without touching a disk. The first is beside the rollback counter, and the others outlast a reboot.
func ProofFiles(opts Options) []ProofFile {
	name, dir := fmt.Sprintf("%x-%d.proof", opts.Cluster, opts.Node), cmp.Or(opts.CounterDir, defaultCounterDir())
	files := []ProofFile{{filepath.Join(dir, name), func() bool { return opts.CounterDir != "" || checkPrivate(dir) == nil }}}
	for _, dir := range opts.StateDirs {
		files = append(files, ProofFile{filepath.Join(dir, name), func() bool { return CanKeepState(opts.DataDir, dir) }})
	}
	return files
}

func (h HeldStamp) append(b []byte) []byte {
	b = wire.AppendWord(wire.AppendWord(wire.AppendWord(b, uint64(h.Peer)<<32|uint64(h.Nonce)), h.Disk), h.Number)
	return wire.AppendWord(b, xxhash.Sum64(b[len(b)-(heldBytes-8):]))
}

// Read returns the stamps that can be read.
func (f ProofFile) Read() (held []HeldStamp) {
	if !f.trusted() {
		return nil
	}
	content, _ := failstop.ReadFile(vfs.Default, f.path)
	for b := range slices.Chunk(content, heldBytes) {
		r := wire.NewReader(b)
		first := r.Word()
		h := HeldStamp{uint32(first >> 32), stamps.Stamp{Nonce: uint32(first), Disk: r.Word(), Number: r.Word()}}
		if string(h.append(nil)) == string(b) {
			held = append(held, h)
		}
	}
	return held
}

// Write replaces the stamps in place, and makes them durable if there are any.
func (f ProofFile) Write(held []HeldStamp) error {
	if !f.trusted() {
		return nil
	}
	file, err := vfs.Default.OpenReadWrite(f.path)
	if err != nil {
		return err
	}
	var b []byte
	for _, h := range held {
		b = h.append(b)
	}
	b = append(b, make([]byte, proofBytes-len(b)%proofBytes)...)
	if _, err = file.WriteAt(b, 0); err == nil && len(held) > 0 {
		err = errors.Join(file.Sync(), vfs.SyncDir(vfs.Default, filepath.Dir(f.path)))
	}
	return errors.Join(err, file.Close())
}
