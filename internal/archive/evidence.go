package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/verdict-project/verdict/internal/sleep"
)

// This file alone decides what the answers of a bucket mean. A server that is stopping lists nothing, a gateway without a route says
// 404, and a write that overlaps another gets 409. So only these count:
//
//   - A listing is whole if it reaches the marker, which sorts after every file. It may still lack the latest files.
//   - A file is absent if the storage says NoSuchKey several times, and a whole listing lacks it each time. To keys that may list
//     only under a prefix, it may say AccessDenied instead.
//   - A name is taken if the storage says PreconditionFailed, and then shows another writer's file.
//
// Every other failure is a PassingError.

// PassingError is a failure that says nothing about any file. The same call may succeed later.
type PassingError struct {
	Err error
	// Denied is set if the storage has refused the keys or the bucket. A server that is starting does that too.
	Denied bool
}

func (e PassingError) Error() string { return e.Err.Error() }
func (e PassingError) Unwrap() error { return e.Err }

const (
	// markerName is an empty file that every writer tries to make. It also shows that the server refuses a name that is taken.
	markerName = "~end-of-listing"
	// An answer that would be final is asked for so many times, with evidencePause between them.
	evidenceNeeded = 3
	evidencePause  = 300 * time.Millisecond
)

var errPartialListing = errors.New("the storage's listing lacks files that it has")

// failed names the file of a request that has proved nothing.
func (b *bucket) failed(op, name string, err error) error {
	if err == nil {
		return nil
	}
	said := minio.ToErrorResponse(err)
	denied := said.StatusCode == http.StatusUnauthorized || said.StatusCode == http.StatusForbidden ||
		slices.Contains([]string{minio.NoSuchBucket, "ExpiredToken", "InvalidToken", "AuthorizationHeaderMalformed", "PermanentRedirect"}, said.Code)
	return PassingError{b.about(op, name, err), denied}
}

func (b *bucket) about(op, name string, err error) error {
	return &fs.PathError{Op: op, Path: b.String() + "/" + name, Err: err}
}

func says(err error, code string) bool { return minio.ToErrorResponse(err).Code == code }

// ownAnswers reads each answer to its end, unless it is a file, and fails unless a refusal is in the words of S3. The library repeats a
// request that fails, but not one whose answer is cut short. And it makes up a code, such as NoSuchKey, for a refusal that has none.
type ownAnswers struct{ http.RoundTripper }

func (t ownAnswers) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(r)
	if err != nil || r.Method == http.MethodGet && r.URL.RawQuery == "" && answer.StatusCode/100 == 2 {
		return answer, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		return nil, err
	} else if answer.StatusCode/100 == 4 && r.Method != http.MethodHead && !bytes.Contains(body, []byte("<Code>")) {
		return nil, fmt.Errorf("something other than the storage has answered %s", answer.Status)
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

// checkListing fails if there is a sign that a listing has ended early. A copy of a folder has no marker, nor has a backup of release 0.4.0.
func (b *bucket) checkListing(ctx context.Context, files int, marked bool) error {
	if marked || files > 0 {
		b.seenFiles.Store(true)
	}
	if marked {
		b.seenMarker.Store(true)
		return nil
	}
	if b.writes.Load() { // the prefix may have been emptied, which only a new marker can show
		if _, err := b.mark(ctx); err != nil {
			return err
		}
	} else if !b.seenMarker.Load() && (files > 0 || !b.seenFiles.Load()) {
		if found, err := b.findMarker(ctx); err != nil || !found {
			return err
		}
	}
	return b.failed("list", "", errPartialListing)
}

// findMarker looks for a marker that a listing lacks.
func (b *bucket) findMarker(ctx context.Context) (found bool, _ error) {
	marker, _, _, err := b.s3.GetObject(ctx, b.name, b.prefix+markerName, minio.GetObjectOptions{})
	switch {
	case err == nil:
		marker.Close()
		return true, nil
	case says(err, minio.NoSuchKey):
		return false, nil
	case !says(err, minio.AccessDenied):
		return false, b.failed("get", markerName, err)
	}
	// A server that refuses the keys for a while refuses this too.
	for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, StartAfter: b.prefix + markerName[:1]}) {
		if object.Err != nil || object.Key == b.prefix+markerName {
			return true, b.failed("list", "", object.Err)
		}
	}
	return false, ctx.Err()
}

// open returns fs.ErrNotExist only for a file that is absent.
func (b *bucket) open(ctx context.Context, name string) (io.ReadCloser, minio.ObjectInfo, error) {
	for times := 1; ; times++ {
		body, info, _, err := b.s3.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if !says(err, minio.NoSuchKey) && !says(err, minio.AccessDenied) {
			return body, info, b.failed("get", name, err)
		}
		refusal := err
		listed, err := b.List(ctx, name)
		switch stays := len(listed) > 0 && listed[0].Name == name; {
		case err != nil:
			return nil, info, err
		case stays && says(refusal, minio.AccessDenied):
			return nil, info, b.failed("get", name, refusal)
		case times == evidenceNeeded && stays:
			return nil, info, b.failed("get", name, errors.New("the storage lists it, and says that it has no such file; if that lasts, delete it there"))
		case times == evidenceNeeded:
			return nil, info, b.about("get", name, fs.ErrNotExist)
		case !sleep.For(ctx, evidencePause):
			return nil, info, ctx.Err()
		}
	}
}

// settle says what has become of an upload whose last request has failed. Its own earlier try may have got the name.
func (u *upload) settle(refusal error) error {
	there, err := u.to.s3.StatObject(u.ctx, u.to.name, u.key, minio.StatObjectOptions{})
	switch {
	case err == nil && there.UserMetadata[writerKey] == u.writer:
		return nil
	case !says(refusal, minio.PreconditionFailed):
		return u.to.failed("put", u.name, refusal)
	case err != nil:
		return u.to.failed("put", u.name, fmt.Errorf("cannot tell whose file it is: %w", err))
	}
	u.writer = there.UserMetadata[writerKey]
	return u.to.about("put", u.name, fs.ErrExist)
}

// mark makes the marker if there is none, and returns the id of its writer. It fails on a server that ignores If-None-Match,
// where two writers would overwrite each other.
func (b *bucket) mark(ctx context.Context) (id string, _ error) {
	for stored, refused := 0, 0; refused < evidenceNeeded; {
		u := b.newUpload(ctx, markerName)
		switch err := u.finish(); {
		case errors.Is(err, fs.ErrExist):
			id, refused = u.writer, refused+1
		case err != nil:
			return "", err
		case stored > 0:
			return "", fmt.Errorf("the storage at %s ignores If-None-Match, so two writers could overwrite each other; upgrade it, or use a folder", b)
		default:
			stored++
		}
	}
	return id, nil
}
