package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// FORMERLY package rollback counter keeps a note of the last commit that a node confirmed. The note is outside
// the data directory, so that it is not lost or restored along with it, and a store
// that has not reached it is known to be an old copy (store/evidence.go).

// Stamp names one commit in one history of a store.
type Stamp struct {
	// Lineage is drawn afresh each time the store is opened. A restored copy therefore
	// starts a branch of its own, and Flushes are compared only within one.
	Lineage uint64
	Flushes uint64
}

// counterValue is what the file holds.
type counterValue struct {
	Stamp
	format uint64
	// boot is the fingerprint of the kernel's boot id, or anyBoot. An unsynced
	// rollback counter may have slipped back in a reboot, so it expires then.
	boot    uint64
	dataDir uint64 // rollbackFingerprint of the path
}

const (
	anyBoot     = 0
	counterSize = 6 * 8 // fixed, and within a sector, so that one write replaces it
)

func (m counterValue) append(b []byte) []byte {
	for _, word := range [...]uint64{m.format, m.Lineage, m.Flushes, m.boot, m.dataDir} {
		b = wire.AppendWord(b, word)
	}
	return wire.AppendWord(b, uint64(crc32.ChecksumIEEE(b)))
}

// decodeCounter returns nil unless b is an intact rollback counter.
func decodeCounter(b []byte) *counterValue {
	r := wire.NewReader(b)
	m := counterValue{format: r.Word(), Stamp: Stamp{Lineage: r.Word(), Flushes: r.Word()}, boot: r.Word(), dataDir: r.Word()}
	if string(m.append(nil)) != string(b) { // which compares the checksum
		return nil
	}
	return &m
}

// expired reports whether the rollback counter is of another format, or may have slipped back in a reboot.
func (m *counterValue) expired(opts RollbackOptions) bool {
	return m.format != opts.Format || m.boot != anyBoot && (opts.Boot == "" || m.boot != rollbackFingerprint(opts.Boot))
}

func rollbackFingerprint(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.LittleEndian.Uint64(sum[:])
}

// RollbackOptions says where a rollback counter is and whose it is.
type RollbackOptions struct {
	// Dir is empty for the default, in memory that lasts until the machine reboots.
	Dir string
	// Sync makes each rollback counter durable, so that it counts after a reboot too.
	Sync bool
	Boot string // see BootID

	Cluster  [16]byte
	Node     uint32
	NodeName string
	DataDir  string
	Format   uint64 // of the data
}

// RollbackCounter is a node's rollback counter. It is named by cluster and node, not by data
// directory, so that a copy started from another path meets the same rollback counter.
type RollbackCounter struct {
	// Found is the rollback counter that Open found, or nil if there was no intact one.
	Found *counterValue
	// Expired is set if commits may have been confirmed after Found. A store that has not
	// reached such a rollback counter is still known to be old, but one that has is not known to be current.
	Expired bool

	path string
	file vfs.File
	lock io.Closer
	own  counterValue
	buf  [counterSize]byte
}

// OpenRollbackCounter locks and reads a node's rollback counter. It fails rather than run without one: a rollback counter
// that was left standing still would vouch for an old copy later.
func OpenRollbackCounter(opts RollbackOptions) (*RollbackCounter, error) {
	dataDir, err := filepath.Abs(opts.DataDir)
	if err != nil {
		return nil, err
	}
	dir, err := prepareDir(opts, dataDir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("%x-%d.mark", opts.Cluster, opts.Node))
	m := &RollbackCounter{path: path, own: counterValue{format: opts.Format, boot: rollbackFingerprint(opts.Boot), dataDir: rollbackFingerprint(dataDir)}}
	if opts.Sync {
		m.own.boot = anyBoot
	}
	if m.lock, err = vfs.Default.Lock(path + ".lock"); err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): if node %q is already running on this machine, stop it first", path, err, opts.NodeName)
	}
	if err := m.load(opts); err != nil {
		return nil, errors.Join(counterError(err), m.lock.Close())
	}
	return m, nil
}

// Elsewhere reports whether the rollback counter that was found is that of another data directory.
func (m *RollbackCounter) Elsewhere() bool { return m.Found.dataDir != m.own.dataDir }

func (m *RollbackCounter) load(opts RollbackOptions) (err error) {
	if m.file, err = vfs.Default.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	n, err := m.file.ReadAt(m.buf[:], 0)
	if err == nil || err == io.EOF {
		// The store notes which rollback counter it was judged against. If a loss of power then brought
		// back an earlier one, a sound disk would pass for an old copy.
		err = m.file.Sync()
	}
	if err != nil {
		return errors.Join(err, m.file.Close())
	}
	m.Found = decodeCounter(m.buf[:n])
	m.Expired = m.Found != nil && m.Found.expired(opts)
	return nil
}

// Begin writes the first rollback counter of a lineage. It syncs even an unsynced rollback counter, or a
// power loss could bring back a synced one from an earlier lineage.
func (m *RollbackCounter) Begin(at Stamp) error {
	if err := m.Advance(at); err != nil {
		return err
	}
	return counterError(errors.Join(m.file.Sync(), SyncDir(vfs.Default, filepath.Dir(m.path))))
}

// Advance records a commit. It must succeed before anything in that commit is confirmed.
func (m *RollbackCounter) Advance(at Stamp) error {
	m.own.Stamp = at
	_, err := m.file.WriteAt(m.own.append(m.buf[:0]), 0)
	if err == nil && m.own.boot == anyBoot {
		err = m.file.Sync()
	}
	return counterError(err)
}

// Close releases the rollback counter, which stays as it is.
func (m *RollbackCounter) Close() error { return errors.Join(m.file.Close(), m.lock.Close()) }

func counterError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot keep the rollback counter that shows the store to be current (%w): make its directory writable, or name another", err)
}
