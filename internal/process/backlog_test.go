package process

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestASystemThatShowsNoBacklogOfAPipeIsFoundOut(t *testing.T) {
	reader, pipe, noPipe := os.Pipe()
	file, noFile := os.Create(filepath.Join(t.TempDir(), "lines"))
	if err := errors.Join(noPipe, noFile); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer pipe.Close()
	defer file.Close()
	blind := func(io.Writer) (int64, bool) { return 0, false }
	if !hidesBacklog(pipe, blind) || hidesBacklog(file, blind) {
		t.Errorf("without a gauge, a pipe hides its backlog: %v, and a file: %v", hidesBacklog(pipe, blind), hidesBacklog(file, blind))
	}
	if runtime.GOOS == "linux" && HidesBacklog(pipe) {
		t.Error("Linux shows a pipe's backlog")
	}
}
