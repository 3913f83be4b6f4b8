package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// The rollback counter is a small file that names the last commit which a node confirmed. It is kept outside the
// data directory, so that it is not lost or restored along with the data. A store that lacks that commit is
// therefore known to be an old copy (evidence.go).

// stamp names one commit in one history of a store.
type stamp struct {
	// lineage is a random id that is drawn each time the store is opened. A restored copy therefore starts a
	// branch of its own, and counts of flushes are compared only within one lineage.
	lineage uint64
	flushes uint64
}

// counterValue is what the file holds.
type counterValue struct {
	stamp
	format uint64
	// boot is the fingerprint of the kernel's boot id, or anyBoot. An unsynced
	// rollback counter may have slipped back in a reboot, so it expires then.
	boot    uint64
	dataDir uint64 // hashOf of the path
}

const (
	anyBoot     = 0
	counterSize = 6 * 8 // fixed, and within a sector, so that one write replaces it
)

func (m counterValue) append(b []byte) []byte {
	for _, word := range [...]uint64{m.format, m.lineage, m.flushes, m.boot, m.dataDir} {
		b = wire.AppendWord(b, word)
	}
	return wire.AppendWord(b, uint64(crc32.ChecksumIEEE(b)))
}

// decodeCounter returns nil unless b is an intact rollback counter.
func decodeCounter(b []byte) *counterValue {
	r := wire.NewReader(b)
	m := counterValue{format: r.Word(), stamp: stamp{lineage: r.Word(), flushes: r.Word()}, boot: r.Word(), dataDir: r.Word()}
	if string(m.append(nil)) != string(b) { // which compares the checksum
		return nil
	}
	return &m
}

// expired reports whether the rollback counter is of another format, or may have slipped back in a reboot.
func (m *counterValue) expired(opts RollbackOptions) bool {
	return m.format != opts.Format || m.boot != anyBoot && (opts.Boot == "" || m.boot != hashOf(opts.Boot))
}

func hashOf(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.LittleEndian.Uint64(sum[:])
}

// RollbackOptions says where a rollback counter is and whose it is.
type RollbackOptions struct {
	// Dir is empty for the default, in memory that lasts until the machine reboots.
	Dir string
	// Sync makes each rollback counter durable, so that it counts after a reboot too.
	Sync bool
	Boot string // see bootID

	Cluster  [16]byte
	Node     uint32
	NodeName string
	DataDir  string
	Format   uint64 // of the data
}

// rollbackCounter is a node's rollback counter. It is named by cluster and node, not by data
// directory, so that a copy started from another path meets the same rollback counter.
type rollbackCounter struct {
	// found is the rollback counter that Open found, or nil if there was no intact one.
	found *counterValue
	// expired is set if commits may have been confirmed after Found. A store that has not
	// reached such a rollback counter is still known to be old, but one that has is not known to be current.
	expired bool

	path string
	file vfs.File
	lock io.Closer
	own  counterValue
	buf  [counterSize]byte
}

// openRollbackCounter locks and reads a node's rollback counter. It fails rather than let the node run without
// one: a counter that was not advanced would later make an old copy look current.
func openRollbackCounter(opts RollbackOptions) (*rollbackCounter, error) {
	dataDir, err := filepath.Abs(opts.DataDir)
	if err != nil {
		return nil, err
	}
	dir, err := prepareCounterDir(opts, dataDir)
	if err != nil {
		return nil, err
	}
	// The file's name must never change, or an upgraded node would miss its counter.
	path := filepath.Join(dir, fmt.Sprintf("%x-%d.mark", opts.Cluster, opts.Node))
	m := &rollbackCounter{path: path, own: counterValue{format: opts.Format, boot: hashOf(opts.Boot), dataDir: hashOf(dataDir)}}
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

// elsewhere reports whether the rollback counter that was found is that of another data directory.
func (m *rollbackCounter) elsewhere() bool { return m.found.dataDir != m.own.dataDir }

func (m *rollbackCounter) load(opts RollbackOptions) (err error) {
	if m.file, err = vfs.Default.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	n, err := m.file.ReadAt(m.buf[:], 0)
	if err == nil || err == io.EOF {
		// Sync what was found, because the store records the value that it was judged against. If a loss of power
		// then brought back an earlier value, a sound disk would look like an old copy.
		// It is written again first, in case an earlier sync failed: Linux would then take it for saved.
		if _, err = m.file.WriteAt(m.buf[:n], 0); err == nil {
			err = m.file.Sync()
		}
	}
	if err != nil {
		return errors.Join(err, m.file.Close())
	}
	m.found = decodeCounter(m.buf[:n])
	m.expired = m.found != nil && m.found.expired(opts)
	return nil
}

// begin records the first commit of a lineage. It syncs the file even without Sync, or a loss of power could bring
// back a synced value from an earlier lineage.
func (m *rollbackCounter) begin(at stamp) error {
	if err := m.advance(at); err != nil {
		return err
	}
	return counterError(errors.Join(m.file.Sync(), syncDir(vfs.Default, filepath.Dir(m.path))))
}

// advance records a commit. It must succeed before anything in that commit is confirmed.
func (m *rollbackCounter) advance(at stamp) error {
	m.own.stamp = at
	_, err := m.file.WriteAt(m.own.append(m.buf[:0]), 0)
	if err == nil && m.own.boot == anyBoot {
		err = m.file.Sync()
	}
	return counterError(err)
}

// Close releases the rollback counter, which stays as it is.
func (m *rollbackCounter) Close() error { return errors.Join(m.file.Close(), m.lock.Close()) }

func counterError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot keep the rollback counter that shows the store to be current (%w): make its directory writable, or name another", err)
}

// prepareCounterDir returns the directory for the rollback counter, once it exists and can be trusted.
func prepareCounterDir(opts RollbackOptions, dataDir string) (string, error) {
	if opts.Sync && opts.Dir == "" {
		return "", errors.New("a synced rollback counter needs a directory: name one, best on another device than the data")
	}
	dir := cmp.Or(opts.Dir, defaultCounterDir())
	if err := checkApart(dataDir, dir); err != nil {
		return "", err
	}
	if err := makeDir(vfs.Default, dir); err != nil {
		return "", counterError(err)
	}
	if opts.Dir == "" {
		return dir, checkPrivate(dir)
	}
	return dir, nil
}

// sharedMemory is a variable so that tests can stand in for other users.
var sharedMemory = "/dev/shm"

func defaultCounterDir() string {
	base := sharedMemory
	if _, err := os.Stat(base); err != nil {
		base = os.TempDir()
	}
	return filepath.Join(base, fmt.Sprintf("verdict-%d", os.Getuid()))
}

// checkPrivate is for the default directory, which any user of the machine could
// have made first. Whoever can replace a rollback counter can make an old disk pass for current.
func checkPrivate(dir string) error {
	info, err := os.Lstat(dir)
	if err != nil {
		return counterError(err)
	}
	if owner := ownerOf(info); !info.IsDir() || owner != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s (%v, of user %d) is not a directory that only this user can write, so a rollback counter in it proves nothing: remove it, or name another rollback counter directory", dir, info.Mode(), owner)
	}
	return nil
}

// checkApart fails if the way to the rollback counter leads through the data directory, under whatever name.
func checkApart(dataDir, counterDir string) error {
	data, _ := os.Stat(dataDir)
	for _, dir := range ancestorDirs([]string{filepath.Join(counterDir, "counter")}) {
		if info, _ := os.Stat(dir); dir == dataDir || os.SameFile(info, data) {
			return fmt.Errorf("the rollback counter directory %s is inside the data directory, and would be restored with it: choose one outside", counterDir)
		}
	}
	return nil
}
