package main

import (
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

// meter shows progress: as a bar on a terminal, and otherwise as a line now and then.
type meter struct {
	cmd     *cobra.Command
	bar     *progressbar.ProgressBar // nil if not on a terminal
	printed time.Time
}

func newMeter(cmd *cobra.Command) *meter {
	m := &meter{cmd: cmd, printed: time.Now()} // what ends quickly shows no line
	if out := cmd.ErrOrStderr(); isTerminal(out) {
		m.bar = progressbar.NewOptions(1, progressbar.OptionSetWriter(out), progressbar.OptionSetWidth(20), progressbar.OptionSetPredictTime(false))
	}
	return m
}

func (m *meter) set(done, total int64, line string) {
	if m.bar != nil {
		m.bar.ChangeMax64(total)
		m.bar.Describe(line)
		m.bar.Set64(done)
	} else if time.Since(m.printed) > 5*time.Second {
		m.cmd.PrintErrln(line)
		m.printed = time.Now()
	}
}

// clear makes room for other output.
func (m *meter) clear() {
	if m.bar != nil {
		m.bar.Clear()
	}
}
