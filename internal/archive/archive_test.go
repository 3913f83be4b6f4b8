package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/archive/archivetest"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// sizes take one request, and several.
var sizes = []int{0, 1000, archive.PartBytes + 1000}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func put(ctx context.Context, a archive.Archive, name string, data []byte) error {
	return a.Put(ctx, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

func mustPut(t *testing.T, a archive.Archive, name string, data []byte) {
	t.Helper()
	if err := put(t.Context(), a, name, data); err != nil {
		t.Fatal(err)
	}
}

func mustHold(t *testing.T, a archive.Archive, name string, want []byte) {
	t.Helper()
	file, err := a.Get(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if got, err := io.ReadAll(file); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s: read %d bytes that are not the %d that were put: %v", name, len(got), len(want), err)
	}
}

func mustLack(t *testing.T, a archive.Archive, name string) {
	t.Helper()
	if _, err := a.Get(t.Context(), name); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s should be absent: %v", name, err)
	}
}

// keepsItsPromises tests any kind of archive. Writers race with files of the sizes in races. Each call of open gives another writer's view of a place.
func keepsItsPromises(t *testing.T, races []int, open func(place string) archive.Archive) {
	t.Run("lists only its own files, in order", func(t *testing.T) {
		a := open("list")
		for _, name := range []string{"b-2", "a", "b-1"} {
			mustPut(t, a, name, []byte(name))
		}
		mustPut(t, open("list/below"), "b-3", nil)
		mustPut(t, open("list2"), "b-4", nil)
		if err := errors.Join(a.Delete(t.Context(), "b-2"), a.Delete(t.Context(), "never")); err != nil {
			t.Fatal(err)
		}
		mustLack(t, a, "b-2")
		same := func(got, want archive.Object) bool {
			return got.Name == want.Name && got.Size == want.Size && time.Since(got.Modified).Abs() < time.Hour
		}
		for prefix, want := range map[string][]archive.Object{"": {{Name: "a", Size: 1}, {Name: "b-1", Size: 3}}, "b": {{Name: "b-1", Size: 3}}, "c": nil} {
			if got, err := a.List(t.Context(), prefix); err != nil || !slices.EqualFunc(got, want, same) {
				t.Errorf("under %q: %v, %v", prefix, got, err)
			}
		}
		for _, name := range []string{"", "../a", ".draft-0"} {
			if put(t.Context(), a, name, nil) == nil {
				t.Errorf("took the name %q", name)
			}
		}
	})
	t.Run("stores nothing of a file whose source fails", func(t *testing.T) {
		a, failure := open("failing"), errors.New("the source failed")
		for _, size := range sizes {
			err := a.Put(t.Context(), "f", func(w io.Writer) error {
				_, err := w.Write(noise(1, size))
				mustLack(t, a, "f")
				return errors.Join(err, failure)
			})
			if !errors.Is(err, failure) {
				t.Fatal(err)
			}
			mustLack(t, a, "f")
		}
	})
	t.Run("one of two writers wins a name", func(t *testing.T) {
		for round, size := range races {
			name, errs := fmt.Sprint("f", round), make([]error, 2)
			var written, ended sync.WaitGroup
			written.Add(len(errs))
			for i := range errs {
				a := open("race")
				ended.Go(func() {
					errs[i] = a.Put(t.Context(), name, func(w io.Writer) error {
						_, err := w.Write(noise(byte(i), size))
						written.Done()
						written.Wait()
						return err
					})
				})
			}
			ended.Wait()
			winner := slices.Index(errs, nil)
			for i, err := range errs {
				if i != winner && (winner < 0 || !errors.Is(err, fs.ErrExist)) {
					t.Fatalf("%d bytes: %v", size, errs)
				}
			}
			mustHold(t, open("race"), name, noise(byte(winner), size))
		}
	})
}

func TestFolder(t *testing.T) {
	root := t.TempDir()
	keepsItsPromises(t, slices.Repeat([]int{1000}, 100), func(place string) archive.Archive { return archive.InFolder(vfs.Default, filepath.Join(root, place)) })
}

func TestAFileInAFolderOutlastsALossOfPower(t *testing.T) {
	disk := pebblefs.NewCrashableMem()
	mustPut(t, archive.InFolder(disk, "/new/backup"), "f", noise(1, 1000))
	mustHold(t, archive.InFolder(disk.CrashClone(pebblefs.Crash{}), "/new/backup"), "f", noise(1, 1000))
}

func TestBucket(t *testing.T) {
	server := archivetest.S3(t)
	keepsItsPromises(t, sizes, func(place string) archive.Archive { return server.Open(t, place) })
	with := func(t *testing.T, choose func(*http.Request) archivetest.Fault) {
		server.Inject(choose)
		t.Cleanup(func() { server.Inject(func(*http.Request) archivetest.Fault { return archivetest.None }) })
	}

	for name, fault := range map[string]archivetest.Fault{
		"refused": archivetest.Refuse, "cut request": archivetest.CutRequest, "cut answer": archivetest.CutAnswer, "lost answer": archivetest.LoseAnswer, "slow": archivetest.Slow,
	} {
		t.Run("every other request: "+name, func(t *testing.T) {
			var requests atomic.Int32
			with(t, func(*http.Request) archivetest.Fault { return fault * archivetest.Fault(requests.Add(1)%2) })
			a := server.Open(t, name)
			for _, size := range sizes {
				name := fmt.Sprint(size)
				mustPut(t, a, name, noise(1, size))
				if err := put(t.Context(), a, name, noise(2, size)); !errors.Is(err, fs.ErrExist) {
					t.Fatalf("a second file of %d bytes: %v", size, err)
				}
				for range 2 {
					requests.Store(0)
					mustHold(t, a, name, noise(1, size))
				}
			}
			requests.Store(0)
			if all, err := a.List(t.Context(), ""); err != nil || len(all) != len(sizes) {
				t.Fatal(all, err)
			}
		})
	}
	t.Run("only the storage's repeated word shows that a file is absent", func(t *testing.T) {
		mustPut(t, server.Open(t, "doubted"), "f", nil)
		for _, fault := range []archivetest.Fault{archivetest.NoRoute, archivetest.NoSuchKey} {
			with(t, func(r *http.Request) archivetest.Fault {
				if strings.HasSuffix(r.URL.Path, "/f") {
					return fault
				}
				return archivetest.None
			})
			if _, err := server.Open(t, "doubted").Get(t.Context(), "f"); !errors.As(err, new(archive.PassingError)) || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("fault %d: %v", fault, err)
			}
		}
		with(t, func(*http.Request) archivetest.Fault { return archivetest.ListNothing })
		reader, writer := server.Open(t, "doubted"), server.Open(t, "doubted")
		mustPut(t, writer, "g", nil)
		for _, a := range []archive.Archive{reader, writer} {
			if all, err := a.List(t.Context(), ""); !errors.As(err, new(archive.PassingError)) {
				t.Error("an empty listing was believed: ", all, err)
			}
		}
	})
	t.Run("keys may be denied a file that is absent", func(t *testing.T) {
		writer := server.Open(t, "hidden")
		mustPut(t, writer, "f", nil)
		mustPut(t, server.Open(t, "marked"), "f", nil)
		if err := archive.DeleteMarker(t.Context(), writer); err != nil {
			t.Fatal(err)
		}
		with(t, func(*http.Request) archivetest.Fault { return archivetest.HideAbsence })
		mustLack(t, server.Open(t, "hidden"), "g")
		if all, err := server.Open(t, "hidden").List(t.Context(), ""); err != nil || len(all) != 1 {
			t.Error(all, err)
		}
		with(t, func(r *http.Request) archivetest.Fault {
			if !r.URL.Query().Has("list-type") {
				return archivetest.Deny
			} else if query := r.URL.Query(); query.Get("prefix") == "marked/" && query.Get("start-after") == "" {
				return archivetest.ListNothing
			}
			return archivetest.None
		})
		if _, err := server.Open(t, "hidden").Get(t.Context(), "f"); !errors.As(err, new(archive.PassingError)) || errors.Is(err, fs.ErrNotExist) {
			t.Error("a file that is listed and denied: ", err)
		}
		if all, err := server.Open(t, "marked").List(t.Context(), ""); !errors.As(err, new(archive.PassingError)) {
			t.Error("an empty listing was believed: ", all, err)
		}
	})
	t.Run("a write that overlaps another is repeated, and proves nothing", func(t *testing.T) {
		mustPut(t, server.Open(t, "overlap"), "f", nil)
		var writes atomic.Int32
		for _, otherwise := range []archivetest.Fault{archivetest.None, archivetest.IgnoreGuard} {
			writes.Store(0)
			with(t, func(r *http.Request) archivetest.Fault {
				if r.Method == http.MethodPut && writes.Add(1)%2 == 1 {
					return archivetest.Overlap
				}
				return otherwise
			})
			err := put(t.Context(), server.Open(t, "overlap"), fmt.Sprint(otherwise), nil)
			if otherwise == archivetest.None && err != nil || otherwise != archivetest.None && !strings.Contains(fmt.Sprint(err), "ignores If-None-Match") {
				t.Errorf("beside fault %d: %v", otherwise, err)
			}
		}
	})
	t.Run("an answer may come in chunks", func(t *testing.T) {
		a := server.Open(t, "chunked")
		mustPut(t, a, "f", noise(1, 100_000))
		with(t, func(*http.Request) archivetest.Fault { return archivetest.Chunked })
		mustHold(t, a, "f", noise(1, 100_000))
	})
	t.Run("a request that hangs is sent again", func(t *testing.T) {
		defer func(limit time.Duration) { *archive.StallLimit = limit }(*archive.StallLimit)
		*archive.StallLimit = 2 * time.Second
		var first sync.Once
		with(t, func(*http.Request) (fault archivetest.Fault) {
			first.Do(func() { fault = archivetest.Hang })
			return fault
		})
		a := server.Open(t, "hanging")
		mustPut(t, a, "f", noise(1, 1000))
		mustHold(t, a, "f", noise(1, 1000))
	})
	t.Run("an upload whose part never arrives stores nothing, though its source ignores the error", func(t *testing.T) {
		with(t, func(r *http.Request) archivetest.Fault {
			if r.URL.Query().Get("partNumber") == "1" {
				return archivetest.Refuse
			}
			return archivetest.None
		})
		a := server.Open(t, "failed")
		err := a.Put(t.Context(), "f", func(w io.Writer) error {
			_, _ = w.Write(noise(1, archive.PartBytes+1))
			return nil
		})
		if err == nil || errors.Is(err, fs.ErrExist) {
			t.Fatal(err)
		}
		mustLack(t, a, "f")
	})
	t.Run("a server that lets writers overwrite each other is refused", func(t *testing.T) {
		with(t, func(*http.Request) archivetest.Fault { return archivetest.IgnoreGuard })
		old := server.Open(t, "old")
		if err := put(t.Context(), old, "f", nil); err == nil || !strings.Contains(err.Error(), "ignores If-None-Match") {
			t.Fatal(err)
		}
	})
	t.Run("a wrong key or bucket is not taken for an empty archive", func(t *testing.T) {
		wrongKey := func(name string) string { return strings.Replace(server.Getenv(name), "secret", "wrong", 1) }
		for location, getenv := range map[string]func(string) string{"s3://" + archivetest.Bucket: wrongKey, "s3://no-such-bucket": server.Getenv} {
			a, err := archive.InBucket(location, getenv)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := a.List(t.Context(), ""); err == nil {
				t.Errorf("listed %s", location)
			}
			if _, err := a.Get(t.Context(), "f"); err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s: %v", location, err)
			}
		}
	})
}

func TestAWrongLocationIsExplainedAndShowsNoSecret(t *testing.T) {
	for _, c := range []struct{ location, endpoint, key, want string }{
		{"s3://", "http://127.0.0.1:1", "hush", "s3://BUCKET/PREFIX"},
		{"s3://id:hush@bucket/x", "http://127.0.0.1:1", "hush", "s3://BUCKET/PREFIX"},
		{"s3://bucket/a/../b", "http://127.0.0.1:1", "hush", "dot segment"},
		{"s3://bucket", "", "hush", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "127.0.0.1:1", "hush", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "http://id:hush@127.0.0.1:1", "hush", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "http://127.0.0.1:1/bucket", "hush", "no path"},
		{"s3://bucket", "http://127.0.0.1:1", "", "AWS_SECRET_ACCESS_KEY"},
	} {
		env := map[string]string{"AWS_ENDPOINT_URL": c.endpoint, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": c.key}
		_, err := archive.InBucket(c.location, func(name string) string { return env[name] })
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%v: %v", c, err)
		}
	}
}
