package upgrade

import (
	"archive/zip"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// unpack lays a recorded cluster out for the binary under test, and starts nothing.
func unpack(t *testing.T, fixture string) *cluster {
	c := newCluster(t, localtest.Binary(t))
	files, err := zip.OpenReader(fixture)
	c.check(err)
	defer func() { _ = files.Close() }()
	c.check(os.CopyFS(c.dir, files))
	text, err := fs.ReadFile(files, "history.json")
	c.check(err)
	c.check(json.Unmarshal(text, &c.history))

	text, err = fs.ReadFile(files, "cluster.yaml")
	c.check(err)
	for _, name := range "abcd" {
		text = regexp.MustCompile(`(name: "`+string(name)+`", address: ")[^"]*`).ReplaceAll(text, []byte("${1}"+c.address(name)))
	}
	c.check(os.WriteFile(c.path("cluster.yaml"), text, 0o600))

	// The files pass for the originals after a chown, which leaves Pebble's format marker changed later than it was written.
	c.check(filepath.WalkDir(c.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), "marker.format-version.") {
			err = os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
		}
		if err != nil {
			return err
		}
		return os.Chmod(path, 0o700)
	}))
	return c
}

// expectWhole starts every node, gives no operator's command, and checks every answer of the history at each member.
func (c *cluster) expectWhole() {
	c.t.Helper()
	c.start(c.Members)
	if c.Members == "abcd" {
		c.until("the move has ended", func() bool {
			_, file := c.ask('b', "GET", "/v1/cluster", answer{})
			return strings.Contains(file, `removed: ["a"]`)
		})
		c.end(syscall.SIGKILL, "a")
		c.Members = "bcd"
	}
	c.awaitReady(c.Members)
	// Rivals go first, or a winner's retry would decide a lost slot again and hide the loss.
	slices.SortStableFunc(c.Answers, func(a, b answer) int { return cmp.Compare(a.Status, b.Status) })
	for _, name := range c.Members {
		for _, want := range c.Answers {
			c.expect(name, want)
		}
		// A node that had misread its data could have copied the others'.
		if aside, _ := filepath.Glob(c.path(string(name) + "/data/damaged-*/*.sst")); len(aside) > 0 {
			c.t.Errorf("node %c took its data for damaged", name)
		}
	}
}

// expectUpgrade checks the old answers, and then old and new ones together, after a kill and the loss of one disk.
func (c *cluster) expectUpgrade() {
	c.t.Helper()
	c.expectWhole()
	c.decide(c.Answers[0].Identity, "upgraded/", 12)
	c.end(syscall.SIGKILL, c.Members)
	c.check(os.RemoveAll(c.path("c/data")))
	c.expectWhole()
}

func TestTheRecordedDataOfEveryReleaseOpensWhole(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	fixtures, _ := filepath.Glob("testdata/*/*.zip")
	if len(fixtures) < 2*len(scenesOf(firstRelease))+len(scenesOf(release020))+len(scenesOf(release030))+len(scenesOf(release040)) {
		t.Fatalf("only these are recorded: %q", fixtures)
	}
	for _, fixture := range fixtures {
		t.Run(strings.TrimPrefix(fixture, "testdata/"), func(t *testing.T) {
			t.Parallel()
			unpack(t, fixture).expectUpgrade()
		})
	}
}

func TestAKeyThatMayBeAnIdentitysIsNotToldThatItLostOnceTLSIsOn(t *testing.T) {
	t.Parallel()
	c := unpack(t, "testdata/"+firstRelease+"/plain.zip")
	c.expectWhole()
	c.end(syscall.SIGTERM, "abc")
	c.useTLS()
	c.Answers = []answer{{"billing", "colon", "job:7", "v", http.StatusServiceUnavailable, ""}}
	c.expectWhole()
}

// The key job:7 won without TLS, and no later release has run the cluster without. Its other keys show that it once did.
func TestAnIdentityDoesNotInheritAWinOfTheFirstReleaseWithoutTLS(t *testing.T) {
	t.Parallel()
	c := unpack(t, "testdata/"+firstRelease+"/plain-then-tls.zip")
	c.Answers = append(c.Answers,
		answer{"job", "colon", "7", "v", http.StatusServiceUnavailable, ""},
		answer{"billing", "colon", "job:7", "v", http.StatusServiceUnavailable, ""},
		answer{"job", "colon", "rival", "v", http.StatusOK, "v"})
	c.expectUpgrade()
}

func TestABackupOfTheFirstReleaseIsTakenForAnOldDisk(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux does a node tell copies")
	}
	t.Parallel()
	c := unpack(t, "testdata/"+firstRelease+"/plain.zip")
	for _, name := range c.Members {
		data := c.path(string(name) + "/data")
		c.check(cmp.Or(os.Rename(data, data+".original"), os.CopyFS(data, os.DirFS(data+".original"))))
	}
	c.start(c.Members)
	for _, name := range c.Members {
		c.until("the node serves", func() bool { status, _ := c.ask(name, "GET", "/livez", answer{}); return status == http.StatusOK })
		c.until("the node has seen the copy", func() bool { return strings.Contains(c.log(name), "it is a copy") })
		c.expect(name, answer{"", "colon", "rival", "w", http.StatusServiceUnavailable, ""})
	}
}

func TestOldDataThatIsUnpackedBesideItsConversionIsSetAside(t *testing.T) {
	t.Parallel()
	c := unpack(t, "testdata/d01b7dfa/plain.zip")
	old, _ := filepath.Glob(c.path("b/data/store-v4-*"))
	c.check(os.CopyFS(c.path("backup"), os.DirFS(old[0])))
	c.expectWhole()
	c.end(syscall.SIGTERM, "c")
	c.win("", "later", "k", "v")
	c.end(syscall.SIGTERM, "ab")
	c.check(os.Rename(c.path("backup"), old[0]))
	c.start("bc")
	c.awaitReady("bc")
	c.expect('c', answer{"", "later", "rival", "w", http.StatusOK, "v"})
}

// A hello of protocol 4, whose body is never read.
func TestAPeerOfTheLastProtocolIsRefusedWithAReason(t *testing.T) {
	t.Parallel()
	c := unpack(t, "testdata/d01b7dfa/plain.zip")
	c.start("a")
	var conn net.Conn
	c.until("a listens", func() bool { conn, _ = net.Dial("tcp", fmt.Sprint("127.0.0.1:", c.port+1)); return conn != nil })
	defer conn.Close()
	hello := []byte("VERDICT\x00\x04\x00\x00\x00")
	_, err := conn.Write(binary.LittleEndian.AppendUint32(hello, crc32.Checksum(hello, crc32.MakeTable(crc32.Castagnoli))))
	c.check(cmp.Or(err, conn.SetDeadline(time.Now().Add(time.Minute))))
	_, err = io.ReadAll(conn) // until the node hangs up
	c.check(err)
	c.until("a says why", func() bool { return strings.Contains(c.log('a'), "speaks peer protocol 4 and this one") })
}
