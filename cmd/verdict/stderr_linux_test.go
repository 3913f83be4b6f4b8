package main

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestNoCommandWaitsForABlockedStandardError(t *testing.T) {
	heavy.Skip(t)
	c := localtest.Start(t, local.Config{Nodes: 3, Groups: 1})
	unread, full, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	defer full.Close()
	room, err := unix.FcntlInt(full.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = full.Write(make([]byte, room))
	}
	if err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]int{"backup --until-complete folder": exitOK, "export": exitOK, "import missing": exitError} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		cmd := exec.CommandContext(ctx, localtest.Binary(t), append(strings.Fields(line), "--endpoints", c.Endpoints()[0], "--cluster-id", c.ID())...)
		cmd.Dir, cmd.Stderr = t.TempDir(), full
		err := cmd.Run()
		if cancel(); cmd.ProcessState.ExitCode() != want {
			t.Fatalf("verdict %s: %v", line, err)
		}
	}
}
