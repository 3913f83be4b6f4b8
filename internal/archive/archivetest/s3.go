// Package archivetest starts a real S3 server for tests, behind a proxy that makes requests fail.
package archivetest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// Bucket exists on every Server.
const Bucket = "backups"

const accessKey, secretKey = "test-id", "test-secret"

// Fault is what befalls one request.
type Fault int

// The faults.
const (
	None        Fault = iota
	Refuse            // 503, and the server does not see the request
	CutRequest        // the connection breaks after half of the request's body
	CutAnswer         // it breaks after half of the answer's body
	LoseAnswer        // the server acts, and then the connection breaks
	Slow              // the request waits for 200 ms
	Hang              // nothing happens until the caller gives up
	IgnoreGuard       // a write to a name that is taken is confirmed, as by a server that knows no If-None-Match
	NoRoute           // a gateway's own 404
	NoSuchKey         // the 404 of S3, whatever the server has
	Overlap           // 409, as for a request that overlaps another
	ListNothing       // a listing is empty, as while SeaweedFS stops
	Chunked           // the answer has no Content-Length
	HideAbsence       // 403 in place of a 404, as for keys that may list only under a prefix
	Deny              // 403, whatever the server has
)

// Server is SeaweedFS on loopback.
type Server struct {
	url    string
	faults atomic.Pointer[func(*http.Request) Fault]
}

// S3 starts a Server for the length of a test, which is skipped if SeaweedFS's program `weed` is not on the PATH.
func S3(t testing.TB) *Server {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("VERDICT_NEEDS_S3") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	direct := startSeaweed(t, program)
	s := &Server{}
	s.Inject(func(*http.Request) Fault { return None })
	proxy := httptest.NewServer(s.proxy(&url.URL{Scheme: "http", Host: direct}))
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	s.url = proxy.URL
	return s
}

// Inject has choose pick the fault of each later request. It is called from many goroutines.
func (s *Server) Inject(choose func(*http.Request) Fault) { s.faults.Store(&choose) }

// Env returns the variables that lead a command here, each as NAME=VALUE.
func (s *Server) Env() []string {
	return []string{"AWS_ENDPOINT_URL_S3=", "AWS_ENDPOINT_URL=" + s.url, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN="}
}

// Getenv looks a name up in Env.
func (s *Server) Getenv(name string) string {
	for _, pair := range s.Env() {
		if value, ok := strings.CutPrefix(pair, name+"="); ok {
			return value
		}
	}
	return ""
}

// Open returns the archive under a prefix of Bucket.
func (s *Server) Open(t testing.TB, prefix string) archive.Archive {
	t.Helper()
	a, err := archive.InBucket("s3://"+Bucket+"/"+prefix, s.Getenv)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func (s *Server) proxy(to *url.URL) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		pass := httputil.ReverseProxy{
			Rewrite:       func(p *httputil.ProxyRequest) { p.Out.URL.Scheme, p.Out.URL.Host = to.Scheme, to.Host }, // Host is signed, and stays
			FlushInterval: -1,
			ErrorLog:      log.New(io.Discard, "", 0),
			ErrorHandler:  func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		}
		switch (*s.faults.Load())(r) {
		case None:
		case Refuse:
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		case NoRoute:
			http.NotFound(w, r)
			return
		case NoSuchKey:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return
		case Deny:
			http.Error(w, accessDenied, http.StatusForbidden)
			return
		case HideAbsence:
			pass.ModifyResponse = func(a *http.Response) error {
				if a.StatusCode != http.StatusNotFound {
					return nil
				}
				a.Header.Del("Content-Length")
				defer a.Body.Close()
				a.StatusCode, a.Body = http.StatusForbidden, io.NopCloser(strings.NewReader(accessDenied))
				return nil
			}
		case Overlap:
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
			return
		case ListNothing:
			if r.URL.Query().Has("list-type") {
				fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
				return
			}
		case Chunked:
			pass.ModifyResponse = func(a *http.Response) error {
				a.Header.Del("Content-Length")
				return nil
			}
		case CutRequest:
			r.Body = &cut{r.Body, r.ContentLength / 2}
		case CutAnswer:
			pass.ModifyResponse = func(a *http.Response) error {
				a.Body = &cut{a.Body, a.ContentLength / 2}
				return nil
			}
		case LoseAnswer:
			pass.ModifyResponse = func(*http.Response) error { return errCut }
		case Slow:
			time.Sleep(200 * time.Millisecond)
		case Hang:
			_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice that the caller has left
			<-r.Context().Done()
			return
		case IgnoreGuard:
			pass.ModifyResponse = func(a *http.Response) error {
				if a.StatusCode == http.StatusPreconditionFailed {
					a.StatusCode = http.StatusOK
				}
				return nil
			}
		}
		pass.ServeHTTP(w, r)
	}
}

const accessDenied = "<Error><Code>AccessDenied</Code></Error>"

var errCut = errors.New("cut")

// cut is a body that fails after so many bytes.
type cut struct {
	io.ReadCloser
	left int64
}

func (c *cut) Read(p []byte) (int, error) {
	if c.left <= 0 {
		return 0, errCut
	}
	n, err := c.ReadCloser.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	return n, err
}

// startSeaweed returns the address of a server that has stored an object.
func startSeaweed(t testing.TB, program string) string {
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports, err := local.Reserve(len(portFlags))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	dir := t.TempDir()
	config := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, accessKey, secretKey)
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(program, "server", "-dir=.", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=64",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	for i, flag := range portFlags {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s=%d", flag, ports.First+i))
	}
	var said strings.Builder
	cmd.Dir, cmd.Env, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, &said
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	stop := func() { _, _ = cmd.Process.Kill(), cmd.Wait() } // it ends with an error, since it is killed
	t.Cleanup(stop)

	s3, err := minio.New(ports.Addr(), &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_ = s3.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // the object shows whether it exists
		if _, err = s3.PutObject(ctx, Bucket, ".ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			return ports.Addr()
		}
	}
	stop()
	t.Fatalf("SeaweedFS stored nothing: %v\n%s", err, said.String())
	return ""
}
