package process

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestALogThatCannotBeWrittenHoldsNobodyUpAndSaysWhatItDropped(t *testing.T) {
	written, hung := io.Pipe()
	log, err := OpenLog(hung, "text", slog.LevelInfo)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for range 2 * maxUnwrittenLines {
		log.Info("peer is down")
	}

	kept := 0
	for lines := bufio.NewScanner(written); lines.Scan() && !strings.Contains(lines.Text(), "lines_dropped"); {
		kept++
	}
	if kept < maxUnwrittenLines {
		t.Errorf("only %d lines were kept", kept)
	}
}
