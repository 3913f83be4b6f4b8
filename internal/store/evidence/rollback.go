package evidence

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The rollback counter is a small file that names the last commit which a node confirmed. It is kept outside the
// data directory, so that it is not lost or restored along with the data. A store that lacks that commit is
// therefore known to be an old copy (judge.go).

// counterValue is what the file holds.
type counterValue struct {
	Stamp
	format uint64
	// boot is the fingerprint of the kernel's boot id, or anyBoot. An unsynced
	// rollback counter may have slipped back in a reboot, so it expires then.
	boot    uint64
	dataDir uint64 // hashOf of the path
}

const (
	// counterFormat does not follow the format of the data, since a conversion keeps the stamps.
	counterFormat = 4
	anyBoot       = 0
	counterSize   = 6 * 8 // fixed, and within a sector, so that one write replaces it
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
func (m *counterValue) expired(opts Options) bool {
	return m.format != counterFormat || m.boot != anyBoot && (opts.Boot == "" || m.boot != hashOf(opts.Boot))
}

func hashOf(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.LittleEndian.Uint64(sum[:])
}

// rollbackCounter is a node's rollback counter. It is named by cluster and node, not by data
// directory, so that a copy started from another path meets the same rollback counter.
type rollbackCounter struct {
	opts Options
	path string
	// found is the rollback counter that Open found, or nil if there was no intact one.
	found *counterValue

	mu   sync.Mutex
	file vfs.File // nil, like lock, after a failure to restore it
	lock io.Closer
	own  counterValue
	buf  [counterSize]byte
}

// openRollbackCounter locks and reads a node's rollback counter. It fails rather than let the node run without
// one: a counter that was not advanced would later make an old copy look current.
func openRollbackCounter(opts Options) (*rollbackCounter, error) {
	// The file's name must never change, or an upgraded node would miss its counter.
	path := filepath.Join(cmp.Or(opts.CounterDir, defaultCounterDir()), fmt.Sprintf("%x-%d.mark", opts.Cluster, opts.Node))
	m := &rollbackCounter{opts: opts, path: path, own: counterValue{format: counterFormat, boot: hashOf(opts.Boot), dataDir: hashOf(opts.DataDir)}}
	if opts.Sync {
		m.own.boot = anyBoot
	}
	if err := m.open(); err != nil {
		return nil, err
	}
	if err := m.load(); err != nil {
		return nil, errors.Join(counterError(err), m.Close())
	}
	return m, nil
}

func (m *rollbackCounter) open() error {
	if err := prepareCounterDir(m.opts, filepath.Dir(m.path)); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(m.path + ".lock")
	if err != nil {
		return fmt.Errorf("cannot lock %s (%w): if node %q is already running on this machine, stop it first", m.path, err, m.opts.NodeName)
	}
	file, err := vfs.Default.OpenReadWrite(m.path)
	if err != nil {
		return errors.Join(counterError(err), lock.Close())
	}
	m.file, m.lock = file, lock
	return nil
}

// restore writes the counter anew if its file has been deleted. For example, logind deletes a user's files in
// /dev/shm at that user's last logout. The next restart would otherwise count as a reboot.
func (m *rollbackCounter) restore() error {
	if _, err := vfs.Default.Stat(m.path); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := errors.Join(m.Close(), m.open()); err != nil {
		return err
	}
	return m.writeDurably()
}

func (m *rollbackCounter) load() error {
	n, err := m.file.ReadAt(m.buf[:], 0)
	if err == nil || err == io.EOF {
		// Sync what was found, because the store records the value that it was judged against. If a loss of power
		// then brought back an earlier value, a sound disk would look like an old copy.
		// It is written again first, in case an earlier sync failed: Linux would then take it for saved.
		if _, err = m.file.WriteAt(m.buf[:n], 0); err == nil {
			err = m.file.Sync()
		}
	}
	m.found = decodeCounter(m.buf[:n])
	return err
}

// begin records the first commit of a lineage. It syncs the file even without Sync, or a loss of power could bring
// back a synced value from an earlier lineage.
func (m *rollbackCounter) begin(at Stamp) error {
	m.own.Stamp = at
	return m.writeDurably()
}

// advance records a commit. It must succeed before anything in that commit is confirmed.
func (m *rollbackCounter) advance(at Stamp) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own.Stamp = at
	return m.write()
}

func (m *rollbackCounter) write() error {
	if m.file == nil {
		return counterError(fs.ErrClosed)
	}
	_, err := m.file.WriteAt(m.own.append(m.buf[:0]), 0)
	if err == nil && m.own.boot == anyBoot {
		err = m.file.Sync()
	}
	return counterError(err)
}

func (m *rollbackCounter) writeDurably() error {
	if err := m.write(); err != nil {
		return err
	}
	return counterError(errors.Join(m.file.Sync(), vfs.SyncDir(vfs.Default, filepath.Dir(m.path))))
}

// Close releases the rollback counter, which stays as it is.
func (m *rollbackCounter) Close() error {
	file, lock := m.file, m.lock
	if m.file, m.lock = nil, nil; file == nil {
		return nil
	}
	return errors.Join(file.Close(), lock.Close())
}

func counterError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot keep the rollback counter that shows the store to be current (%w): make its directory writable, or name another", err)
}

// prepareCounterDir makes the directory for the rollback counter, and fails unless it can be trusted.
func prepareCounterDir(opts Options, dir string) error {
	if opts.Sync && opts.CounterDir == "" {
		return errors.New("a synced rollback counter needs a directory: name one, best on another device than the data")
	}
	if err := checkApart(opts.DataDir, dir); err != nil {
		return err
	}
	if err := failstop.MakeDir(vfs.Default, dir); err != nil {
		return counterError(err)
	}
	if opts.CounterDir == "" {
		return checkPrivate(dir)
	}
	return nil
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
	for _, dir := range failstop.AncestorDirs([]string{filepath.Join(counterDir, "counter")}) {
		if info, _ := os.Stat(dir); dir == dataDir || os.SameFile(info, data) {
			return fmt.Errorf("the rollback counter directory %s is inside the data directory, and would be restored with it: choose one outside", counterDir)
		}
	}
	return nil
}
