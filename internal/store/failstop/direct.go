package failstop

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/vfs"
)

// directAlign is what a read that bypasses the cache is aligned to, and directBytes its size.
const directAlign, directBytes = 4 << 10, 256 << 10

// Uncached returns a file whose ReadAt shows what the device holds, and leaves the kernel's cache as it is. If such a
// read fails, or the file system has none, it empties the cache and leaves the reading to file. It is for one goroutine.
func Uncached(file vfs.File) vfs.File { return uncached(file, false) }

func uncached(file vfs.File, keepCache bool) vfs.File {
	if !setDirect(file, true) {
		DropCached(file)
		return file
	}
	b := make([]byte, directBytes+directAlign)
	return &directFile{File: file, keepCache: keepCache, aligned: b[-uintptr(unsafe.Pointer(&b[0]))%directAlign:][:directBytes]}
}

// directFile reads ahead, since the kernel does not.
type directFile struct {
	vfs.File
	aligned  []byte // nil once a read has failed
	from, to int64  // the part of the file that it holds
	// keepCache has a bad sector reported at once. Without its cached page, a write to a part of it would fail.
	keepCache bool
}

func (f *directFile) ReadAt(b []byte, offset int64) (done int, err error) {
	for done < len(b) && f.aligned != nil {
		at := offset + int64(done)
		if at < f.from || at >= f.to {
			f.from = at - at%directAlign
			n, err := readOnce(f.File, f.aligned, f.from)
			if f.to = f.from + int64(n); f.keepCache && isUnreadable(err) {
				return done, err
			}
		}
		if at < f.to {
			done += copy(b[done:], f.aligned[at-f.from:f.to-f.from])
			continue
		}
		f.aligned = nil
		setDirect(f.File, false)
		DropCached(f.File)
	}
	if done < len(b) {
		return f.File.ReadAt(b, offset)
	}
	return done, nil
}

// CheckUncached shows check a file as the device holds it. It calls pace after each read.
// It returns ErrDamaged only if the file could be read.
func CheckUncached(disk vfs.FS, path string, pace func(bytes int), check func(*io.SectionReader) bool) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r := &pacedReader{ReaderAt: uncached(file, true), pace: pace}
	if check(io.NewSectionReader(r, 0, info.Size())) {
		return nil
	}
	return cmp.Or(r.failure, fmt.Errorf("%w: %s is not as it was written", ErrDamaged, path))
}

type pacedReader struct {
	io.ReaderAt
	pace    func(bytes int)
	failure error
}

func (r *pacedReader) ReadAt(b []byte, offset int64) (int, error) {
	n, err := r.ReaderAt.ReadAt(b, offset)
	if r.pace(len(b)); err != nil && err != io.EOF {
		r.failure = err
	}
	return n, err
}

// PassesChecksum reads so many bytes, and reports whether their checksum follows them.
func PassesChecksum(r io.Reader, bytes int64) bool {
	var stored uint64
	sum := xxhash.New()
	_, err := io.CopyN(sum, r, bytes)
	return err == nil && binary.Read(r, binary.LittleEndian, &stored) == nil && stored == sum.Sum64()
}
