package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// mark says which commit a node last confirmed. It is kept outside the data
// directory, so that it is not lost or restored along with it.
type mark struct {
	stamp
	// boot is the fingerprint of the kernel's boot id, or anyBoot. An unsynced
	// mark may have slipped back in a reboot, so it counts only until then.
	boot    uint64
	dataDir uint64 // fingerprint of the path
}

const (
	anyBoot  = 0
	markSize = 6 * 8 // fixed, and within a sector, so that one write replaces it
)

func (m mark) append(b []byte) []byte {
	for _, word := range [...]uint64{FormatVersion, m.lineage, m.flushes, m.boot, m.dataDir} {
		b = wire.AppendWord(b, word)
	}
	return wire.AppendWord(b, uint64(crc32.ChecksumIEEE(b)))
}

// decodeMark returns nil unless b is a mark that counts in this boot.
func decodeMark(b []byte, bootID string) *mark {
	r := wire.NewReader(b)
	r.Word() // the version, which the comparison below covers, like the checksum
	m := mark{stamp: stamp{lineage: r.Word(), flushes: r.Word()}, boot: r.Word(), dataDir: r.Word()}
	if string(m.append(nil)) != string(b) {
		return nil
	}
	if m.boot != anyBoot && (bootID == "" || m.boot != fingerprint(bootID)) {
		return nil
	}
	return &m
}

func fingerprint(s string) uint64 {
	sum := sha256.Sum256([]byte(s))
	return binary.LittleEndian.Uint64(sum[:])
}

// markFile is a node's mark. It is named by cluster and node, not by data
// directory, so that a copy started from another path meets the same mark.
type markFile struct {
	file  *os.File
	lock  io.Closer
	found *mark // what Open must compare the store with; nil if nothing counts
	own   mark
	buf   [markSize]byte
}

// currentBoot is a variable so that tests can reboot.
var currentBoot = bootID

// openMark fails rather than run without a mark: one that was left standing
// still would vouch for an old copy later.
func openMark(opts Options) (*markFile, error) {
	if opts.SyncMark && opts.MarkDir == "" {
		return nil, errors.New("a synced mark needs a directory: name one, best on another device than the data")
	}
	dir := opts.MarkDir
	if dir == "" {
		dir = defaultMarkDir()
	}
	dataDir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return nil, err
	}
	if err := checkApart(dataDir, dir); err != nil {
		return nil, err
	}
	if err := makeDir(vfs.Default, dir); err != nil {
		return nil, markError(err)
	}
	if opts.MarkDir == "" {
		if err := checkPrivate(dir); err != nil {
			return nil, err
		}
	}
	path := filepath.Join(dir, fmt.Sprintf("%x-%d.mark", opts.Cluster, opts.Node))
	m := &markFile{own: mark{boot: fingerprint(currentBoot()), dataDir: fingerprint(dataDir)}}
	if opts.SyncMark {
		m.own.boot = anyBoot
	}
	if m.lock, err = vfs.Default.Lock(path + ".lock"); err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): if node %q is already running on this machine, stop it first", path, err, opts.NodeName)
	}
	if err := m.load(path); err != nil {
		return nil, errors.Join(markError(err), m.lock.Close())
	}
	return m, nil
}

// sharedMemory is a variable so that tests can stand in for other users.
var sharedMemory = "/dev/shm"

func defaultMarkDir() string {
	base := sharedMemory
	if _, err := os.Stat(base); err != nil {
		base = os.TempDir()
	}
	return filepath.Join(base, fmt.Sprintf("verdict-%d", os.Getuid()))
}

// checkPrivate is for the default directory, which any user of the machine could
// have made first. Whoever can replace a mark can make an old disk pass for current.
func checkPrivate(dir string) error {
	info, err := os.Lstat(dir)
	if err != nil {
		return markError(err)
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; !info.IsDir() || int(owner) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s (%v, of user %d) is not a directory that only this user can write, so a mark in it proves nothing: remove it, or name another mark directory", dir, info.Mode(), owner)
	}
	return nil
}

func checkApart(dataDir, markDir string) error {
	markDir, err := filepath.Abs(markDir)
	if err != nil {
		return err
	}
	if rel, err := filepath.Rel(dataDir, markDir); err == nil && filepath.IsLocal(rel) {
		return fmt.Errorf("the mark directory %s is inside the data directory, and would be restored with it: choose one outside", markDir)
	}
	return nil
}

func (m *markFile) load(path string) (err error) {
	if m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	n, err := m.file.ReadAt(m.buf[:], 0)
	if err != nil && err != io.EOF {
		return errors.Join(err, m.file.Close())
	}
	m.found = decodeMark(m.buf[:n], currentBoot())
	return nil
}

// begin writes the first mark of a life. It syncs even an unsynced mark, or a
// power loss could bring back a synced one from an earlier life.
func (m *markFile) begin(at stamp) error {
	if err := m.advance(at); err != nil {
		return err
	}
	return markError(errors.Join(m.file.Sync(), syncDir(vfs.Default, filepath.Dir(m.file.Name()))))
}

// advance must succeed before anything in the commit at is confirmed.
func (m *markFile) advance(at stamp) error {
	m.own.stamp = at
	_, err := m.file.WriteAt(m.own.append(m.buf[:0]), 0)
	if err == nil && m.own.boot == anyBoot {
		err = m.file.Sync()
	}
	return markError(err)
}

func (m *markFile) close() error { return errors.Join(m.file.Close(), m.lock.Close()) }

func markError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot keep the mark that shows the store to be current (%w): make its directory writable, or name another", err)
}
