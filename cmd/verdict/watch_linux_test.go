package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestWatchFromNowSavesItsPlaceBeforeItPrints(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cursor")
	needsCursor := writerFunc(func(b []byte) (int, error) {
		_, err := os.Stat(file)
		return len(b), err
	})
	if saved, err := watchTwo(t, needsCursor, file, "--from-now"); saved != "after" || err != nil {
		t.Errorf("it has saved %q and returned %v", saved, err)
	}
}
