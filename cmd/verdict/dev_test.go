package main

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/vfs"
)

// devRig runs "verdict dev" again and again on one directory.
type devRig struct {
	*testing.T
	binary, dir string
	port        int
}

func newDevRig(t *testing.T) *devRig {
	t.Parallel()
	ports, err := local.Reserve(10)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return &devRig{t, localtest.Binary(t), t.TempDir(), ports.First}
}

// start runs dev through launcher, and returns what it has printed once it is ready.
func (r *devRig) start(launcher ...string) (*exec.Cmd, string) {
	cmd := exec.Command(launcher[0], append(launcher[1:], "dev", "--data", r.dir, "--port", strconv.Itoa(r.port))...)
	stdout, _ := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	var printed strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(stdout, &printed)); lines.Scan(); {
		if strings.Contains(lines.Text(), "Ctrl-C") {
			return cmd, printed.String()
		}
	}
	r.Fatalf("dev ended before it was ready:\n%s", &printed)
	return nil, ""
}

// expect runs a line of shell, and checks its exit code and output.
func (r *devRig) expect(line string, code int, output string) {
	r.Helper()
	cmd := exec.Command("/bin/sh", "-c", line)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(r.binary)+":"+os.Getenv("PATH"))
	got, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(got), output) {
		r.Errorf("%s: %v with %q, want exit %d with %q", line, cmd.ProcessState, got, code, output)
	}
}

func (r *devRig) listening() bool {
	for port := r.port; port < r.port+10; port++ {
		if conn, err := net.Dial("tcp", loopback(port)); err == nil {
			conn.Close()
			return true
		}
	}
	return false
}

func TestDevKeepsDecisionsAndLeavesNothingRunning(t *testing.T) {
	r := newDevRig(t)
	dev, welcome := r.start(r.binary)
	_, suggestion, _ := strings.Cut(welcome, "verdict propose")
	suggestion, _, _ = strings.Cut("verdict propose"+suggestion, "\n")
	r.expect(suggestion, exitOK, "bob")
	r.expect("verdict dev --data "+r.dir, exitError, "running already")

	if err := errors.Join(dev.Process.Signal(os.Interrupt), dev.Wait()); err != nil || r.listening() {
		t.Fatalf("after Ctrl-C, dev ended with %v; nodes listening: %v", err, r.listening())
	}
	r.expect("verdict dev --nodes 3 --data "+r.dir, exitError, "made with --nodes 5, not 3")
	r.start(r.binary)
	r.expect(suggestion, exitNo, "bob")
}

func TestDevDoesNotFoundItsClusterAgainIfOnlyTheClusterFileIsLeft(t *testing.T) {
	heavy.Skip(t)
	r := newDevRig(t)
	dev, _ := r.start(r.binary)
	err := errors.Join(dev.Process.Signal(os.Interrupt), dev.Wait())
	kept, _ := filepath.Glob(filepath.Join(r.dir, "*"))
	for _, path := range kept {
		if filepath.Base(path) != "cluster.yaml" {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	r.expect("verdict dev --data "+r.dir, exitError, "start afresh, delete")
}

// storesOpen reports whether some node holds its data directory, as it does for a moment after closing its ports.
func (r *devRig) storesOpen() bool {
	paths, _ := filepath.Glob(filepath.Join(r.dir, "*", "verdict.lock"))
	for _, path := range paths {
		lock, err := vfs.Default.Lock(path)
		if err != nil {
			return true
		}
		lock.Close()
	}
	return false
}

func TestNodesDoNotOutliveADevThatIsKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the children of a killed process")
	}
	r := newDevRig(t)
	// With the flags of localtest.Binary, "go run" need not link the program again.
	for _, launcher := range [][]string{{r.binary}, {"go", "run", "-tags=baddisk", "-buildvcs=false", "."}} {
		dev, _ := r.start(launcher...)
		dev.Process.Kill()
		for deadline := time.Now().Add(patience); r.listening() || r.storesOpen(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("nodes still run after %s was killed", launcher)
			}
		}
	}
}
