package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// watchTwo runs "verdict watch" on a feed of two decisions, and returns the cursor that it has saved.
func watchTwo(t *testing.T, out io.Writer, file string, flags ...string) (string, error) {
	id := strings.Repeat("ab", 16)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(access.ClusterHeader, id)
		io.WriteString(w, `{"cursor":"before"}
{"slot":"a/1","value":"x"}
{"slot":"a/2","value":"x"}
{"cursor":"after","complete":"2027-01-01T00:00:00Z"}
`)
	}))
	defer node.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := newRootCommand()
	cmd.SetOut(out)
	cmd.SetArgs(append([]string{"watch", "a/", "--until-complete", "--cursor-file", file, "--cluster-id", id, "--endpoints", node.Listener.Addr().String()}, flags...))
	err := cmd.ExecuteContext(ctx)
	saved, _ := os.ReadFile(file)
	return string(bytes.TrimSpace(saved)), err
}

func TestWatchSavesNoCursorPastLinesThatWereLeftInAPipe(t *testing.T) {
	for _, readsAll := range []bool{false, true} {
		from, to, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		watchBesideReader(t, from, to, readsAll)
	}
}

// watchBesideReader has a reader that leaves after one byte, or reads all.
func watchBesideReader(t *testing.T, from, to *os.File, readsAll bool) {
	go func() {
		defer from.Close()
		if _, _ = from.Read(make([]byte, 1)); readsAll {
			_, _ = io.Copy(io.Discard, from)
		}
	}()
	saved, err := watchTwo(t, to, filepath.Join(t.TempDir(), "cursor"))
	if to.Close(); (saved == "after") != readsAll || (err == nil) != readsAll {
		t.Errorf("with all lines read being %v, it has saved %q and returned %v", readsAll, saved, err)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestWatchFromNowSavesItsPlaceBeforeItPrints(t *testing.T) {
	watchNeedingCursor(t, "--from-now")
}

// watchNeedingCursor has an output that fails unless the cursor file exists.
func watchNeedingCursor(t *testing.T, flags ...string) {
	file := filepath.Join(t.TempDir(), "cursor")
	needsCursor := writerFunc(func(b []byte) (int, error) {
		_, err := os.Stat(file)
		return len(b), err
	})
	if saved, err := watchTwo(t, needsCursor, file, flags...); saved != "after" || err != nil {
		t.Errorf("it has saved %q and returned %v", saved, err)
	}
}

// connectOutput returns the two ends of a pipe or of a Unix socket.
func connectOutput(t *testing.T, kind string) (from, to *os.File) {
	var ends [2]int
	var err error
	if kind == "pipe" {
		err = syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
	} else {
		ends, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	from, to = os.NewFile(uintptr(ends[0]), kind), os.NewFile(uintptr(ends[1]), kind)
	t.Cleanup(func() { from.Close(); to.Close() })
	return from, to
}

func cursorFileWith(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "cursor")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestWatchSavesNoCursorPastLinesThatWereLeftInASocket(t *testing.T) {
	for _, readsAll := range []bool{false, true} {
		from, to := connectOutput(t, "socket")
		watchBesideReader(t, from, to, readsAll)
	}
}

func TestWatchGivesEveryDecisionWholeAfterATornLine(t *testing.T) {
	for _, kind := range []string{"pipe", "socket", "file", "file that cannot be opened again"} {
		for _, left := range []string{"", `{"slot":"a/2","val`} {
			var from, to *os.File
			if strings.HasPrefix(kind, "file") {
				name := filepath.Join(t.TempDir(), "out")
				to, _ = os.Create(name)
				if from, _ = os.Open(name); kind != "file" {
					os.Remove(name)
				}
			} else {
				from, to = connectOutput(t, kind)
			}
			if _, err := to.WriteString(left); err != nil {
				t.Fatal(err)
			}
			var text bytes.Buffer
			var reader sync.WaitGroup
			reader.Go(func() { _, _ = text.ReadFrom(from) })
			_, err := watchTwo(t, to, cursorFileWith(t, "before\n"))
			to.Close()
			reader.Wait()
			_, _ = text.ReadFrom(from) // the rest of a file
			from.Close()
			whole := map[string]bool{}
			for line := range strings.Lines(text.String()) {
				var event struct{ Slot string }
				if json.Unmarshal([]byte(line), &event) != nil && (left == "" || !strings.HasPrefix(line, left)) {
					t.Errorf("%s: the line %q is no JSON", kind, line)
				}
				whole[event.Slot] = true
			}
			if err != nil || !whole["a/1"] || !whole["a/2"] {
				t.Errorf("%s: it has returned %v, and the reader has %q", kind, err, &text)
			}
		}
	}
}

// A run that finds no cursor file takes its output for untorn.
func TestWatchFromTheBeginningSavesItsPlaceBeforeItPrints(t *testing.T) {
	watchNeedingCursor(t)
}

func TestWatchFromNowRefusesACursorFileThatHasLostItsCursor(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink("gone", link); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{cursorFileWith(t, ""), cursorFileWith(t, "\ufeff\r\n"), link} {
		if saved, err := watchTwo(t, io.Discard, file, "--from-now"); err == nil || !strings.Contains(err.Error(), file) || saved == "after" {
			t.Errorf("it has saved %q and returned %v", saved, err)
		}
		if saved, err := watchTwo(t, io.Discard, file); err != nil || saved != "after" {
			t.Errorf("from the beginning, it has saved %q and returned %v", saved, err)
		}
	}
}

func TestWatchSavesItsCursorWhereALinkLeads(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, "link")
	if err := os.Symlink("target", link); err != nil {
		t.Fatal(err)
	}
	for range 2 { // before the target exists, and after
		_, err := watchTwo(t, io.Discard, link)
		if saved, _ := os.ReadFile(filepath.Join(dir, "target")); err != nil || string(saved) != "after\n" {
			t.Errorf("the target holds %q: %v", saved, err)
		}
		if _, err := os.Readlink(link); err != nil {
			t.Error(err)
		}
	}
}
