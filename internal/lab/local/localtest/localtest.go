// Package localtest gives tests a local cluster of the verdict binary, built
// from the source under test. A package that uses it has
//
//	func TestMain(m *testing.M) { localtest.Main(m) }
package localtest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

const mainPackage = "github.com/verdict-project/verdict/cmd/verdict"

// readyPatience is generous because tests share their machine.
const readyPatience = time.Minute

// buildDir holds the binary while Main runs.
var buildDir string

// parallel is how many tests run at once. That can be more than the cores, since most wait for a node's timers.
func parallel() int {
	cores, enough := runtime.GOMAXPROCS(0), 12
	if heavy.On {
		enough = 6
	}
	return max(cores, min(3*cores, enough))
}

// Main runs a package's tests, and removes the binary afterwards.
func Main(m *testing.M) {
	err := flag.Set("test.parallel", strconv.Itoa(parallel())) // a default: the flags are parsed later
	if err != nil {
		panic(err)
	}
	if buildDir, err = os.MkdirTemp("", "verdict-binary-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDir) }()
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	binary := filepath.Join(buildDir, "verdict")
	// "go run" keeps the linked program in Go's cache. "go build" would link it again for each package, in three seconds.
	cmd := exec.Command("go", "run", "-tags=baddisk", "-buildvcs=false", "-exec=cp", mainPackage, binary)
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building verdict: %w\n%s", err, output)
	}
	return binary, openSources()
})

// openSources tells go test that the result depends on the binary's source. Its
// cache knows only what a test imports or opens, so it would go on reporting a
// pass after the server had been broken.
func openSources() error {
	dirs, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", mainPackage).Output()
	if err != nil {
		return fmt.Errorf("go list: %w", err)
	}
	for dir := range strings.Lines(string(dirs)) {
		if _, err := os.ReadDir(strings.TrimSuffix(dir, "\n")); err != nil {
			return err
		}
	}
	return nil
}

// Binary returns the path of the verdict binary, which it builds once.
func Binary(t testing.TB) string {
	t.Helper()
	if buildDir == "" {
		t.Fatal("call localtest.Main from this package's TestMain")
	}
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// New lays out a cluster that ends with the test, and starts nothing. It fills
// in cfg's Binary and Dir if they are empty. A failed test shows the nodes' logs.
func New(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	c, err := local.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		if t.Failed() {
			for _, n := range c.Nodes {
				t.Log("node " + n.Name + n.LogTail())
			}
		}
	})
	return c
}

// Start is New, and then StartAll.
func Start(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	c := New(t, cfg)
	StartAll(t, c)
	return c
}

// StartAll starts the nodes that are down, and waits until all are ready.
func StartAll(t testing.TB, c *local.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), readyPatience)
	defer cancel()
	if err := c.Start(ctx); err != nil {
		t.Fatal(err)
	}
}

// Apply does a fault to some nodes, or fails the test.
func Apply(t testing.TB, c *local.Cluster, fault string, nodes ...int) {
	t.Helper()
	if err := c.Apply(fault, nodes...); err != nil {
		t.Fatal(err)
	}
}
