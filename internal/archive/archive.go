// Package archive keeps the files of a backup, in a folder or in S3-compatible storage, and encrypts them.
//
// A file is written once and whole, and there is no rename, append or lock, since object stores have none.
package archive

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/vfs"
)

// Archive is a flat set of files. It may be used from many goroutines and processes at once.
//
// A failure of a bucket that proves nothing is a [PassingError].
type Archive interface {
	// Prepare is a writer's first call. It makes durable what a killed writer has left. In a bucket, where only the names of
	// their files keep writers apart, it returns an id that all writers get, and no other place has. In a folder it returns none.
	Prepare(ctx context.Context) (id string, _ error)
	// List returns the files whose names begin with prefix, sorted by name. Only Get can show that one is absent.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Get opens a file. Its error is fs.ErrNotExist if there is none.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// Put stores what fill writes, durably. No reader ever sees a part of it, and nothing is stored if fill fails.
	// Its error is fs.ErrExist if the name is taken, so of two writers one wins. After any other, the file may be there.
	Put(ctx context.Context, name string, fill func(io.Writer) error) error
	// Delete removes a file, if there is one.
	Delete(ctx context.Context, name string) error
	// String says where the archive is, and shows no secret.
	String() string
}

// Object is a file of an archive.
type Object struct {
	Name     string
	Size     int64
	Modified time.Time // by the storage's clock
}

// IsS3 reports whether Open takes a location for a bucket, and not for a path.
func IsS3(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// Open returns the archive at a path, or at s3://BUCKET/PREFIX by the environment's AWS_ variables. It touches neither yet.
func Open(location string) (Archive, error) {
	if IsS3(location) {
		return InBucket(location, os.Getenv)
	}
	return InFolder(vfs.Default, location), nil
}

// isName reports whether a file may have this name. Those that begin with a dot or a tilde are this package's own.
func isName(name string) bool {
	return name != "" && name[0] != '.' && name[0] != '~' && !strings.ContainsAny(name, `/\`)
}

func checkName(name string) error {
	if !isName(name) {
		return fmt.Errorf("%q cannot name a file of an archive", name)
	}
	return nil
}
