package process

import (
	"bufio"
	"io"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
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

// disk takes so many more bytes.
type disk struct {
	strings.Builder
	room atomic.Int64
}

func (d *disk) Write(b []byte) (int, error) {
	n, _ := d.Builder.Write(b[:min(int64(len(b)), d.room.Load())])
	if d.room.Add(int64(-n)); n < len(b) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestLinesThatAFullDiskRefusesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full, before := new(disk), DroppedLines()
		full.room.Store(4)
		log, _ := OpenLog(full, "text", slog.LevelError)
		for range 3 {
			log.Error("retired")
		}
		if time.Sleep(time.Minute); DroppedLines() != before+3 {
			t.Errorf("%d of 3 lines are counted", DroppedLines()-before)
		}
		synctest.Wait()
		full.room.Store(1000)
		log.Close()
		if !regexp.MustCompile("^time\ntime=.* lines_dropped=3\n$").MatchString(full.String()) {
			t.Errorf("the log has %q", full.String())
		}
	})
}
