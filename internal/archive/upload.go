package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A part is held in memory until it is stored. S3 takes 10,000 of them, so each 500 parts add this much to the size
	// of the next, and a file may have 800 GiB.
	partBytes = 8 << 20
	// writerKey marks an object with the Put that made it, which can then tell a lost answer from a lost race.
	writerKey = "Verdict-Writer"
	// guardName is written twice, to see that the server refuses a name that is taken.
	guardName = ".conditional-writes"
)

func (b *bucket) Put(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := checkName(name); err != nil {
		return err
	} else if err := b.checkGuard(ctx); err != nil {
		return err
	}
	return b.put(ctx, name, fill)
}

// checkGuard fails on a server that ignores If-None-Match, where two writers would overwrite each other.
func (b *bucket) checkGuard(ctx context.Context) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for tries := 0; !b.guarded; tries++ {
		if tries == 2 {
			return fmt.Errorf("the storage at %s ignores If-None-Match, so two writers could overwrite each other; upgrade it, or use a folder", b)
		}
		err := b.put(ctx, guardName, func(io.Writer) error { return nil })
		if b.guarded = errors.Is(err, fs.ErrExist); err != nil && !b.guarded {
			return err
		}
	}
	return nil
}

func (b *bucket) put(ctx context.Context, name string, fill func(io.Writer) error) error {
	u := upload{ctx: ctx, to: b, name: name, key: b.prefix + name, writer: rand.Text()}
	defer u.abandon()
	if err := fill(&u); err != nil {
		return err
	} else if u.err != nil {
		return u.err
	}
	return b.explain("put", name, u.finish())
}

// upload sends a small file in one request, and a large one in parts. The library repeats a request that fails.
type upload struct {
	ctx               context.Context
	to                *bucket
	name, key, writer string

	pending []byte
	id      string // of the upload in parts, while one is open
	parts   []minio.CompletePart
	err     error
}

func (u *upload) options() minio.PutObjectOptions {
	// Content-MD5 guards the bytes, and every server knows it.
	return minio.PutObjectOptions{UserMetadata: map[string]string{writerKey: u.writer}, DisableContentSha256: true}
}

func (u *upload) checksum() string {
	sum := md5.Sum(u.pending)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (u *upload) Write(p []byte) (written int, _ error) {
	for written < len(p) && u.err == nil {
		if room := partBytes*(1+len(u.parts)/500) - len(u.pending); room > 0 {
			n := min(room, len(p)-written)
			u.pending = append(u.pending, p[written:written+n]...)
			written += n
		} else {
			u.err = u.to.explain("put", u.name, u.sendPart())
		}
	}
	return written, u.err
}

func (u *upload) sendPart() (err error) {
	if u.id == "" {
		if u.id, err = u.to.s3.NewMultipartUpload(u.ctx, u.to.name, u.key, u.options()); err != nil {
			return err
		}
	}
	number := len(u.parts) + 1
	part, err := u.to.s3.PutObjectPart(u.ctx, u.to.name, u.key, u.id, number, bytes.NewReader(u.pending), int64(len(u.pending)),
		minio.PutObjectPartOptions{Md5Base64: u.checksum(), DisableContentSha256: true})
	u.parts, u.pending = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag}), u.pending[:0]
	return err
}

func (u *upload) finish() (err error) {
	if u.id == "" {
		ifAbsent := u.options()
		ifAbsent.SetMatchETagExcept("*")
		_, err = u.to.s3.PutObject(u.ctx, u.to.name, u.key, bytes.NewReader(u.pending), int64(len(u.pending)), u.checksum(), "", ifAbsent)
	} else if err = u.sendPart(); err == nil {
		var ifAbsent minio.PutObjectOptions
		ifAbsent.SetMatchETagExcept("*")
		if _, err = u.to.s3.CompleteMultipartUpload(u.ctx, u.to.name, u.key, u.id, u.parts, ifAbsent); err == nil {
			u.id = ""
		}
	}
	if minio.ToErrorResponse(err).StatusCode/100 != 4 {
		return err
	}
	// A request whose answer was lost is refused when it is repeated, and so may be one that raced with another's.
	there, statErr := u.to.s3.StatObject(u.ctx, u.to.name, u.key, minio.StatObjectOptions{})
	switch {
	case statErr == nil && there.UserMetadata[writerKey] == u.writer:
		return nil
	case statErr == nil:
		return fs.ErrExist
	case minio.ToErrorResponse(err).Code == minio.PreconditionFailed:
		return fmt.Errorf("cannot tell whose file it is: %w", statErr)
	}
	return err
}

// abandon frees the parts of an upload that did not end.
func (u *upload) abandon() {
	if u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), 5*time.Second)
		defer cancel()
		_ = u.to.s3.AbortMultipartUpload(ctx, u.to.name, u.key, u.id) // parts that are left cost space, but no reader sees them
	}
}
